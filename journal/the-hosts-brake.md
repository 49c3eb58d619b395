# The hosts' brake

## The problem
On 400 groups [the brake ended the rate](where-the-time-goes.md): one slow machine or group turned every gateway to stop-and-go, with the machines half idle.
Each client had [a window](one-kind-of-admission.md) at each group, of run time, which went by whichever replica was asked. [A steadier window](hosts-cpu.md#a-runner-on-a-sick-machine) had been tried, and had not helped.

## Three causes
1. **A window stops.** When the hosts slow down, it stays shut until nearly all that is in flight has been run. Then it is forgotten, and a new one lets the backlog through.
2. **One replica spoke for the group.**
3. **Hosts hid their lag.** This mattered most on real processes, and the scripted network could not show it.
   - A host reported the first entry that *waited for a core*. A chain has only one ready link at a time, so a host that was far behind on a hot pool said that it had begun everything (by reading).
   - A replica that takes its runner's results repeated the runner's word, however far it trailed. In a trace, one said that it had begun everything, and in its next answer that it was 5,588 entries behind.

## What was built
`gateway/brake` replaces the windows at groups. Each shard of a gateway has a `Brake` for each group and kind of entry, and one fair queue behind it.

- **The rate is the speed at which the group has lately run this shard's own entries,** times a correction for the lag. Those speeds add up to the group's, so gateways need not talk. It counts gas, which is the same in each run of a transaction, and run time is not.
- A term that grows with the root of the speed makes the shards' shares equal. A constant one would have to suit both a group that runs 80 entries a second and one that runs 80,000.
- The gateway asks each replica of a busy or lagging group, and takes the middle answer. A quiet group still gets one question, at most every 1.2 s or 2 million gas.
- A host now stops at its oldest *running* light entry, and a replica that trails its runner says so.

The shared window stays for the lane. We did not try it again here: it has no rate, which is the first cause.

## The scripted network
Four gateways send to hosts that run 1,000 entries a second, so 250 in a quarter of a second. The tests are in `txpool/lag_test.go`.

| Entries in a quarter of a second, unless it says otherwise | Windows | The rate |
|---|---|---|
| 1,500 a second are offered: seconds 4 to 8 | 227 to 278 | 242 to 261 |
| The same: the worst lag at first; and later | 0.43; 0.28 s | 0.63; 0.31 s |
| 800 a second, and the hosts slow down to 62 in a quarter: the fewest | 0, for 0.75 s | 31 |
| The same: the worst lag | 1.17 s | 1.59 s |
| Clients offer 1,200, 600 and 100: the fewest at the start | 11 | 108 |
| The same: what the first two get in 3 s; the third's longest wait | 1,405 and 1,298; 45 ms | 1,345 and 1,359; 27 ms |
| 800 a second, and the preferred replica runs 500: the longest wait | 6.3 s | 7 ms |
| The same with two slow replicas, which run 125 | 104 to 169 | 122 to 126 |

**The price is a higher first peak of lag,** since the brake comes on later, and does not stop. With honest reports the windows were fairly steady too.

## Real processes
`hot-pool` at 2,500 tx/s for 30 s, on 3 groups and 2 gateways, with `--split token --event slow --for 20s`: all three hosts of the token's group are frozen for 90 ms of every 100.
All shared four cores with other tests, so the hosts' speed differs from run to run. Every receipt was right. Each row is one run, and the counts are of seconds 7 to 24.

| | Receipts a second that touch the group: mean ± deviation; fewest | Their p99, s | Others' worst second: p99, s |
|---|---|---|---|
| Windows | 1,403 ± 1,014; 0 | 9.2 | 0.71 |
| Windows | 1,593 ± 1,288; 0 | 7.9 | 0.48 |
| Windows | 1,277 ± 1,079; 0 | 10.0 | 0.66 |
| The rate, with the hosts' old reports | 1,400 ± 1,021; 0 | 8.8 | 0.63 |
| With honest reports, and first transactions in a flow | 1,131 ± 643; 17 | 10.8 | 2.16 |
| The same, but a replica that has all that it was offered repeats its runner | 1,381 ± 649; 106 | 7.5 | 2.01 |
| The same | 1,972 ± 821; 218 | 3.3 | 0.19 |
| **As built:** first transactions are mostly not held | 1,669 ± 870; 147 | 4.3 | 0.94 |
| As built | 1,412 ± 913; 0 | 9.0 | 1.15 |

**So under this fault it is only a little steadier, and misses its aim.** Of five runs with honest reports, one had an empty second, as each run with windows had. But dips to a tenth of the mean remain, and **the others' worst second is worse than before,** which we did not trace.
In a trace of one dip the hosts themselves stood still:
each gave up the role of runner for being slow, and a replica that fell seconds behind stopped following the log to copy a peer. Under an overload of all three, both only add work.
A fetch that takes 250 ms also still makes the group suspected, which parks its load for a moment. Those are the next things to mend.

| Other faults, one run each | Windows | The rate |
|---|---|---|
| All three are frozen for 18 ms of every 20, which they almost keep up with | 1,832 ± 327; 992 | 1,878 ± 288; 1,256 |
| One is frozen for 90 ms of every 100: p99 of the worst second | 309 ms | 375 ms |

So one frozen replica caused no stop-and-go before either, and it still costs the slowest percent something, which we did not trace. Only the scripted network shows a gain from the middle replica.
Both runs of the rate may have been made before the last changes to it.

**A full machine,** with 7,000 tx/s offered for 12 s and no fault, in three alternating pairs: the windows carried 5,299, 3,648 and 2,946 tx/s, and the rate 4,660, 3,404 and 3,250.
The other tests' load changed too much for that to show a cost, or to rule one out. In the last two pairs the brake held back about 2% of the transactions, and the windows none. Time this on a quiet machine.

The scenario `slow-hosts` starves one replica, and then all three. It passed its one run, but its own clients are too few to bring the brake on: that needs `-workload` and `-rate`, which we did not try.
In the simulation, only `TestGatewaysBrakeForSlowHosts` reaches it.

## What failed
- **The rate alone,** with the hosts' old reports, changed nothing on real processes: 0 to 3,935 receipts a second, against 0 to 3,697. The brake hardly came on. Gateways learned of the lag only when witnesses stopped, parked everything, and then let it all go.
  So part of what looks like the brake's stop-and-go is parking's.
- **A target of 100 ms.** Honest replicas that keep up trail by 20 to 100 ms on a full machine. After the fault the brake stayed on, and the backlog drained at about 2,200 a second. With 200 ms it drained at 3,500 to 4,100.
- **Never less than half of the group's speed.** After two stalls under a flood, a lag of a minute would take two to work off. The least rate now falls once the lag passes 2 s.
- **Forgetting whom to hold as soon as the lag was short.** With progress in jumps of 4 s, the flood then passed for a newcomer behind an outage.
- **Holding all that the group has to run.** First transactions whose only tie to it was their sender's account waited behind its load, and the others' worst second had a p99 of 8.3 s. A flow of their own gave 2.0 and 2.2 s, since the rate itself is small at times.
  They are now held only while they are most of the group's backlog, and [more than a trickle](bug-580-first-transactions-at-the-brake.md).

Before shared runs, the aim that a slow group causes no stop-and-go was met on the scripted network, and not on real processes.

## With shared runs
Replicas now [share the runs](shared-runs.md), so nobody yields a role. Four more causes of stalls went:
- **A host copies no peer that lags itself,** and none that is less than half a second ahead. A peer 200 results ahead had been enough.
- **A gateway waits up to 1.5 s for a group that gives other witnesses,** in place of suspecting it after 250 ms. The lane does not, since its chain waits behind a fetch.
- **A host that rests with nothing to do reports no lag.** It rests the longer the fewer entries come, so a brake that had cut the rate saw more lag, and could not raise it (by reading).
- **A witness of a hot key** no longer costs more the further a host lags.

These were measured only together. With all three hosts of the token's group frozen for 90 ms of every 100, `hot-pool` at 6,000 tx/s on 20 shared cores was carried whole, in one run:
4,400 receipts a second touched the group, the fewest were 3,633, and the others' worst second had a p99 of 51 ms. So the hosts nearly kept up.
At 9,000, on a machine that was overloaded even without the fault, one run carried 6,900 tx/s and one of `612f6442` 4,900. **Dips to a tenth of the mean remained** in both. A true overload of the hosts has not been timed on a quiet machine.

## By the fastest replica
On [400 groups](forerunners-on-separate-machines.md) the brake came on for everybody because of a few machines that lost half their time. The middle replica was meant to keep one to spare. But two *dead* replicas held nothing back, so two slow ones were worse than two dead.
Nothing needs the brake there: a host's backlog is bounded, the rest waits at the relays, and a host that is seconds behind copies results. So the brake now goes by the fastest replica.

- On the scripted network, with two replicas that run 500 of 800 entries a second, the group carried 500. Now it carries all, and no call is held. `TestTwoSlowReplicasHoldWorkBack` demanded the old way; its bounds now apply to three slow replicas.
- While the fastest keeps up, only it is asked. That takes a busy group's questions from 30 a second for each shard to 10.
- **The price:** if that replica dies, the group waits until another has caught up. [That took up to 2.8 s](#what-bounds-the-slower-replicas) at a low rate.

`hot-pool` at 9,000 tx/s for 15 s on 20 shared cores, with hosts of the token's group frozen for 97 ms of every 100, for 12 s. One run each, and every receipt right. "Before" is `133483e2`, so other changes lie between.

| Frozen | Build | Held back | p50; p99, ms | `eth_call`: p99 | Others: p99; their worst second's |
|---|---|---|---|---|---|
| Two | Before | 32,412 | 52; 3,445 | 1,055 | |
| | After | 0 | 22; 119 | 336 | |
| All three | Before | 40,599 | 5,119; 11,087 | 3,056 | 94; 178 |
| | After | 41,767 | 5,097; 10,458 | 1,976 | 81; **6,546** |

So the brake still comes on when it must. In both of those runs a few of the others waited for 7 s, and more of them afterwards. That was [bug 580](bug-580-first-transactions-at-the-brake.md).

### What bounds the slower replicas
By reading, none of these bounds has rested on the brake:

| What | Bound |
|---|---|
| Memory | A host takes 50,000 entries or 64 MiB ahead. The rest waits at the relays |
| Its way back | After 1 to 17 looks, a second apart, it takes the results of a peer that keeps up. Beyond the retention it needs that peer, history, or what relays keep for an absent host |
| Who is told | `weft status` names it at 0.8 s of lag. At 5 s it is not ready, and after a minute with one ready host `WeftLastHost` fires |

**Nothing bounds the lag of a host that is too slow even to store results.** It is then as good as dead, and is reported so. One that is ready now and then starts the alert's minute again; we did not see that.

`hot-pool` at 1,200 tx/s, on four crowded cores, with two hosts of the token's group frozen for 24 s. The third was killed once they had thawed. Each row is one run, and every receipt was right.

| Frozen | Killed after the thaw | Looks of `weft status` that named both | Longest wait that touched the group; of the others |
|---|---|---|---|
| 495 ms of every 500 | Within about 0.5 s | 8 of 8 | 1.1 s; 0.49 s |
| 99.7 ms of every 100 | Within about 0.9 s | All 8 from 2.6 s on | 62 ms; 60 ms |
| The same, on busier cores | At once | All 7 from 3.3 s on | 2.8 s; 1.5 s |

A look takes up to 2 s there. It called them down or catching up. At a higher rate the wait will be longer, which was not timed.

## What is left
- A sender's later nonces wait behind a held one. Nothing can run them sooner. They keep their rank, so they do not start again at the back.
- A shard that sends a group little asks it only every 1.2 s, so it is slow to brake. Under 500,000 gas in that time, it does not ask.
- A held transaction is run twice at its gateway.
- Shares are equal within a shard. A client that uses more gateways gets more.
- A group that stands still holds nothing back (P5), so [bug 504](bug-504-work-left-to-slow-hosts.md) stays open: its hosts finish nothing at all.
- The scenario `slow-hosts` has too little load to bring the brake on. `braked` adds a flood, and fails unless something is held.
  It has run only on four crowded cores. Seed 1 passed. **Seed 2 held 146 back, and broke L5:** the flood's backlog had not gone after 45 s. Soon afterwards no job waited for a brake, and hundreds for a core or the lane, as in known issue 302. Run it on cores of its own.
  With shared runs `slow-hosts` passed its one run on six cores of its own. On four cores of a swamped machine it broke L2 and L5 in both of two runs, one of them with the hosts' turns a second apart. We did not run the earlier build there.
