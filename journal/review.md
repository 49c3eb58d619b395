# An independent review of the promises

`lab/review` is a client and a checker written by people who wrote neither the network nor `weft-lab chaos`. It takes contracts and
workloads from the laboratory, but records and judges with its own code.
The client speaks only JSON-RPC, half of it over WebSocket, and records every call; the checker replays the record on plain go-ethereum.
A second and wider check, `lab/promises`, has [its runs at the end of this page](#the-check-of-every-promise).

```sh
scripts/review.sh build && scripts/review.sh loopback                 # the scripted run below, on one machine, in under three minutes
weft-lab review load run.gz --rpc http://a:8545,http://b:8545 --rate 1000 --duration 90s   # break things, then mend them
weft-lab review check run.gz --down 2:1799078400.5:1799078410.5                            # when group 2 alone was down
go test ./lab/review                                                  # mutates a real record: each check must notice
```

The load has calls across groups, reentrant cycles with caught reverts, a hot contract, a mint counter, a factory, native value,
contracts that differ only in an immutable, one sender's nonces spread over the gateways, duplicates to every gateway, rivals for one nonce,
nonce gaps, invalid and unfunded transactions, overdrafts, and senders that walk away. One receipt in eight is followed at once by a read
through another gateway. What is told to try again does so three times in four. A refused transaction's nonce is left open, so that nothing else keeps it from running.

| Flag | |
|---|---|
| `load --market 1000` | So many more transactions a second of [`market`](../docs/workloads.md), or of `--workload`, on 1,000 contracts. One in twenty goes to every gateway, and three in twenty are left to the network once it calls them saved |
| `load --hostile KEY` | A team sends four of the heaviest transactions a second, some of which end in the busiest contract, and as many requests that are costly, malformed or never finished |
| `load --noisy KEY`, `check --noisy-gas N` | A team sends about 10 million gas a second against its quota, and sends again what anybody has had saved |
| `check --retention 20s` | The network's, so that old state may have been pruned, and old receipts come from history |

To fill the gateways, put `"limits": {"waiting": 300}` in the cluster file before the nodes start. Then use these:

| Flag | |
|---|---|
| `load --flood 1000` | In the middle half of the run, so many more transactions a second, of all the kinds above. 15 in 16 call one contract that bears about 200 a second. Watch `weft_gateway_backlog` and `weft_gateway_waiting` grow |
| `load --hashes 40000` | The work of each such call: 6,000 by default. At 40,000 a call takes 25 ms, and the gateways' cores are the limit |
| `check --flooded FROM:TO` | When the flood was all that was wrong. The run fails unless some of it was turned away then |
| `check --full GROUP:FROM:TO` | Like `--down`, and the run fails unless some were turned away for the group. That takes about 5 s at `--rate 400`. Either may overlap the flood |

## What is promised

From [promises.md](../docs/promises.md), the [README](../README.md), [the architecture](../docs/architecture.md), and the guides for [developers](../docs/developers.md) and on [differences](../docs/differences.md),
[history](../docs/history.md), [teams](../docs/teams.md) and [upgrades](../docs/upgrades.md).

| | Promise | What the record must show |
|---|---|---|
| P1 | What is saved runs, and its outcome never changes. A receipt is final. A block never changes once served | Every receipt of a transaction is the same, and never goes missing. What was called saved runs without being sent again. Positions are distinct and agree with real time. Blocks repeat exactly |
| P2 | All or nothing, as serial execution in log order. Gas is metered as on Ethereum, and free. Funds that lack only in order make a failure | Status, gas and logs equal the replay's |
| P3 | A read at N reflects exactly the positions up to N. `latest` sees every receipt returned by any gateway. A log poller or subscriber misses nothing | Slots, balances, nonces and calls, also of several groups at once, equal the replay at N, or at some position that the read overlapped. A position that one gateway has told is known to all. Blocks, logs and subscriptions hold exactly what the receipts do. A subscription whose socket lasts does not fall silent |
| P4 | Never twice. Refused means never. A time-out is no refusal. A duplicate gets the first answer. Nonces take effect in order | Each nonce runs once, in order. What was only refused has no receipt. A duplicate is not refused if it is sent after the original was called saved, or after that position or a later one was told |
| P5 | A group that is down delays only what touches it. A failure costs only time | A transaction or read that avoids the group, and is sent 2 s or more before it returns, finishes before it returns. It is not refused, unless its sender still waits for an earlier nonce. The same holds beside a flood. Who is told to try again is told which group is down, and needs it. Once all is mended, everything finishes in 45 s |
| P6 | A cycle across groups behaves as on one machine | P2, for calls from A to B to A with A and B in different groups |
| P7 | A node with an old or empty disk catches up before it votes or answers | P1 to P3 while disks forget. Each host's digest at a position equals its replicas', and every host has the last one |
| Ending | Every saved transaction ends, even if its client and its lane die | What was called saved and never sent again has a receipt. What is sent again gets a receipt or a refusal |
| History | A receipt never becomes null. State is kept for the retention | No lookup after a receipt gives null. At the end every receipt is asked for again, and is the same byte for byte. A read is told *pruned* only if it is older than the retention |
| Blocks | A block's hash is its header's, and each header names its parent | That, for every block of the run. A hash finds its block, and `BLOCKHASH` gives the hashes that were served |
| Quotas | A quota's refusal is final, never meets a duplicate, and changes no outcome. A team's average holds | P2 and P4 for the noisy team. No other team is refused for a quota. Its gas is at most a quarter over, which allows for gateways that die |
| Upgrades | Two releases run together, and the switch changes no answer | All of the above, while every node restarts on the next release and the log changes its rules |
| Updates | The leader's updates affect only speed. None is a witness, or changes one | P1 to P3 while gateways write the same keys, leaders change, and a gateway can't hear the sequencers |
| Offers | A transaction that goes to the lane, with its keys and witnesses, still runs once and on true values | P2 and P4 while lanes die with work in flight, and a gateway is cut off from the others |
| Chains | Runs that follow each other on one core are predictions like any other | P2 for the busiest contracts and the mints |
| Claim of gas | An attempt that needs more gas than it claimed is void, and has no effect. The transaction still has all the gas that it signed for | Status and gas equal the replay's, which knows no claims. Ending, also for the hostile team |
| Lanes | Which node is the lane affects only speed. Another takes over from a silent one | Ending, while lanes are killed, paused and cut off. Every sequencer, also one with an old or empty disk, goes on with the same log |
| Shares | One client can't take a gateway's cores, memory or busy keys from the others | P5 and Ending beside the hostile team and the noisy one |

## On separate machines

Fifteen machines with 76 cores, about 3 ms apart: 5 sequencers, two of them with a further relay, 3 gateways, 6 that hold 8 groups of 3 hosts and 3 history nodes, and the client.
Both runs last 100 s and have `market`, the review's own load, the hostile team and the noisy one. The links are tunnels, so the times are no benchmark.

**Scripted** is `scripts/review.sh`, with a retention of 20 s. A group is paused for 8 s, and another killed. The named lane is killed, then paused,
then killed with the leader. A sequencer, a history node and two hosts return with empty disks; as many others and a relay with disks 52 s old. The leader is paused. Each machine restarts on the next
release, and the log switches its rules. A host and a history node return with disks from before that, while the lane is killed again. Then every node is killed at once.

**Cuts**, with a retention of an hour: a gateway cut off from all; one losing power; one cut off from the other gateways; one that can't hear the sequencers; a partition through every role;
all hosts losing power; all sequencers; 5% packet loss with delay; a gateway paused; all fourteen machines losing power within 2 s.

| | Scripted, at `907e5c4` | Cuts, at `672eb3a` | Verdict |
|---|---|---|---|
| Load, in tx/s: `market`; the review's own | 1,500; 400 | 2,000; 500 | |
| Calls; transactions that ran; sends that ended unknown | 572,944; 196,142; 46,429 | 745,154; 255,306; 83,190 | |
| A gateway as it failed: leases; transactions in progress | 92 to 154; 227 to 1,183 | 176 to 236; 405 to 1,661. In two of the six such faults it held no lease | |
| Transactions forwarded, at least | 68,000 | 93,000 | |
| Wait for a receipt: p50; p99; longest | 30 ms; 6.9 s; 9.4 s | 54 ms; 7.1 s; 9.1 s | |
| P1: receipts compared | 426,938 | 552,707 | kept |
| P2: receipts replayed | 196,142 | 255,306; `weft verify` found all 24 hosts right, with 1,591 voids | kept |
| P3: reads of state; ranges of logs; subscriptions | 37,592; 1,258; 128 | 43,556; 1,051; 129 | kept |
| P4: only refused; duplicates | 9,986; 12,200 | 10,368; 12,574 | kept |
| P5: transactions and reads beside an outage; the slowest | 6,377 and 1,798; 194 ms | not judged | kept |
| P6: cycles | 5,210 | 6,444 | kept |
| P7: digests, with all 24 hosts caught up | 3,969 | 4,333 | kept |
| Ending: told only "saved" by some send; all had finished, of the 45 s allowed | 1,477; in 17 s | 1,060; in 29 s | kept |
| History: lookups after a receipt; receipts older than twice the retention | 201,555; 194,632 | 261,778; nothing was pruned | kept |
| Blocks: headers linked | 3,401 | 3,075 | kept |
| Quotas: refusals; duplicates that the team sent; its gas, of the quota | 28,507; 4,810; 72% | 28,996; 4,473; 65% | kept |
| Upgrades: the new rules began at position | 155,897 | none | kept |

The rows from Updates to Shares have no checks of their own, since a client can't see those things. They hold as far as the checks that they name do.

Cuts also passed at `907e5c4`, where all had finished in 27 s. The only change to the nodes since is the fix below, to how a call waits for code. Scripted was repeated after it only on one machine, where it passed with 76,291 transactions.
Earlier runs passed at `22bb9c1`, `0cced0f` and `404fe06`. At the last, Cuts had finished in 19 s; the machines and the exact times of the faults were others.

**The other checks,** at `672eb3a`:

| Check | Result |
|---|---|
| `weft-lab chaos` | Seeds 1 to 200 passed, on a machine with up to four times as much work as cores |
| `weft-lab sim --seeds 10000` | **9,998 passed, and seeds 5857 and 6000 fail:** a light call has no receipt within a second. Both cases are [tests that pass](../docs/testing.md#the-simulation) now. No answer was wrong |
| `WEFT_PLANTED=1 go test ./lab/chaos ./lab/sim` | Every planted bug was caught |

**What it found.** At `907e5c4`, three of the first 57 seeds of `weft-lab chaos` failed, on a machine with nearly three times as much work as cores. A call that needed much code got an error, because a group had
missed a ping. That is fixed. The very first rehearsal failed too, because 2,843 transactions were still waiting 45 s after the load. They were behind nonce gaps, which a healthy network refused only after a
minute. Both are in [bugs.md](bugs.md). Three things from those rehearsals remain, and cost only time:

- After partitions, a transaction behind a nonce gap can get "unknown" several times before it is refused. In two rehearsals the last took 35 and 40 s.
  Part of that is meant: a gateway waits until nothing has been held up for 5 s, and may not refuse a submission that it lost track of, so the next one waits 5 s more.
  The rest may have been [a bug](bugs.md), by which each resend began the wait anew. That is fixed, but the rehearsals have not been repeated.
- On a machine with four times as much work as cores, the backlog of two outages drained so slowly that some waited 55 s.
- A quota that is lowered just after a burst turns the burst into a debt. In the run below, that stopped the noisy team for 15 s.

**The guides** were followed at `22bb9c1` on seven of the machines, with `weft up`, 32 groups and no dev accounts. Beside the noisy neighbour, another team's 500 tx/s had a p99 of 56 ms.
While all 109 nodes were upgraded, they had 24 ms and at most 437, and none failed. The machines had no systemd.

## Attacks on the gateway's second core

A reviewer who wrote none of it read the pool, the sequencer's rules, the hosts' scheduler and the compiled traces, and attacked `weft dev --groups 4 --gateways 2 --rtt 2ms`
from one address and with no funds. Other clients sent small writes meanwhile. The machine was shared and very busy, and each run was made once, so compare the figures only within a row.
Nothing gave a wrong answer, crashed a node or stopped the log. Each fix has its test in [bugs.md](bugs.md).

| Attack | Others' p99, or what else it cost | With the fix |
|---|---|---|
| Mints that are void on purpose: each follows a slot that one gateway has cached and the other has set | 5 s for other mints, an eighth of which timed out; 25,000 voids | 120 ms, beside 45 ms for other contracts |
| A few calls that are cheap as predicted and burn 15M gas on the real value, and 6,000 chained to them | 4.4 s for everybody at that gateway | 270 ms |
| 4,000 rivals a second for one nonce | 1.4 s | 33 ms |
| Calls that read a busy key and burn 700,000 gas, among cheap ones that keep their client out of the slow class | 670 ms for its writers, beside 160 ms for other contracts | 280 ms, beside 100 ms |
| One call that walks through 300 contracts, and reads the block's number and a busy key | Its writers stopped for 0.8 to 2.8 s, on the tests' scripted network | Under 200 ms there |
| Calls that return 230 KB, behind a missing nonce | 2.7 GB in 4 s | 1 GB |
| Calls that burn gas and are then cut short at another gateway's key | 150 ms: their work was not charged | Only tested |
| `eth_simulateV1` with 2 MB of overridden code | A core for 14 s | 0.16 s |

These failed:

- Random programs that call each other, create and destroy contracts, send value, and choose slots by state and block, raced through both gateways with duplicates and rivals.
  `weft verify` found no mismatch in five runs, with 56,000 of their receipts. Those were the same when asked for again, and each tracer took the blocks that it was given.
  In two runs groups, a gateway and the leader were paused or killed. In one of those, three sends ended with an unknown outcome, 419 were refused for a nonce gap, and the longest wait was 25 s. The cause was not recorded.
- 40,000 nonces of one sender in falling order; 40,000 senders with a gap, each of which takes a lease; reverts of 230 KB. Others' p99 stayed below 130 ms.
- Overrides at the ends of their ranges, and traces of huge memory, endless loops and megabyte inputs.

The review left four attacks open, which have since been [closed](fair-shares.md) as follows.

| Attack | Before | Now |
|---|---|---|
| 300 of the baited calls above, which burn 15M gas | Another client's long call to that group waited for 7.7 s | An attempt claims its gas, and is void beyond that. Only tested |
| Two addresses together fill a gateway's overlay | Everybody else there waited | Each client has an equal share. Tested with 2 and 20 |
| Waiting calls that have each read many new slots | Their keys were not counted, so nothing bounded their memory | They count in their client's bytes. Only tested |
| 200,000 transactions in one second, in batches | Others' p99 in the worst second was 4.9 and 6.5 s | 0.7 and 0.4 s |

### Updates, forwarding and chains

A later review, also independent of the authors, aimed at the feed of updates, forwarded keys and witnesses, chains, the claim of gas and the fair shares.
It found no wrong answer, but one crash and several ways to hold up others. "Scripted" is the network of the pool's tests, whose clock is its own.
The other figures are of single runs of `weft dev --rtt 2ms`, on a very busy machine. Each fix has its test in [bugs.md](bugs.md).

| Attack | What it cost others | With the fix |
|---|---|---|
| 50 calls a second that read 200 balances, whose keys share a bucket of the cache | p99 of 305 ms, from 14 | Only tested |
| Writes through another gateway, in turn, to each of the 100 keys that a call reads | The call waited until they stopped, even if it was saved | Under 200 ms, scripted |
| 512 unfinished attempts on a key of one's own, and then a call that also reads a busy key | That key's writers stopped | Under 50 ms, scripted |
| A rival for a nonce that is refused while 64 later nonces are queued | **The gateway crashed** | Only tested |
| 500 mints a second behind a nonce gap | p99 of 55 to 68 ms for other mints; scripted, at 2,000 a second, up to 503 | 31 to 37 ms; under 50 |
| 370 mints a second, each through code that the log lacks | Three in five of the other mints timed out after 5 s | p99 of 35 to 42 ms |
| Mints that then follow a list from where the counter points, in a contract too large to load | Other mints waited for up to 1.4 s, scripted | Under 100 ms |
| Calls of 2 ms on 8 or 200 keys of one's own, forwarded by three gateways | Everybody at the holder waited until they stopped, scripted | 17 and 69 ms |
| A flood on a key whose other client has just made a few slow calls | That client got no turn until it stopped, scripted | It gets its turns |
| Forwarded calls that read 500 slots, behind a missing nonce | Each took 70 KB at the holder, and counted as 2 | Only tested |

These failed:

- A search of the code for a way from an update or a prediction to a witness, a settlement or a receipt, and for a refusal of something that a holder may still submit. The path of reads was not read again.
  One hazard was closed without a test: had a compiled trace ever differed from the interpreter, a forwarded witness could have gone with the wrong key.
- 300 simulated seeds with only 64 tags for all keys, so that most updates hit the wrong one. No answer was wrong. Three seeds were too slow for the checks of progress.
- 80,000 sends with rivals, gaps and nonces near 2^64, to contracts whose keys follow their state, through three gateways, while leaders and gateways were killed and paused.
  None of the 31,000 refused ones ran, no receipt changed, and `weft verify` found no mismatch. One of the two runs was under the race detector, which reported nothing.
- Mints that read the block's number, that are wrong guesses on purpose, whose nonce a rival takes elsewhere, or whose senders are fast and spread over gateways. Others' p99 stayed below 60 ms.
- 34,000 leases of senders, which fill a gateway's table. The sequencers still lease a key that gateways race for. Less busy keys were not tried.

### Still open

- Mints that each read 600 or 5,000 new slots gave other mints a p99 of about 100 ms. In most runs the holder also stopped for up to 1.3 s, probably while its table
  of guesses grew. That table [now grows](bugs.md) a bucket at a time, and two runs with such a table had no stop. The 100 ms remain.
- A client whose calls each keep a busy key's lock for one or two fetches is held back only by that key's line. Others then wait for up to 32 of its turns: 0.1 s, scripted.
- **Gas is not time.** Within its claim, an entry can still take its hosts a hundred times as long as its prediction took, if that lost its gas in a failed frame or spent it on memory.
  That is at most about 40 ms for an entry of the fast class, but a client may have thousands of those. Hosts don't know clients, and run entries as they come.
- 2,800 calls a second that each read 60 new slots still take a gateway to about 0.9 GB, and others' p99 to over 100 ms. Those calls finish, so it is the cache that holds their keys.
  That is bounded, but not shared by client, and neither is the time that the pool's goroutine spends on them.
- Shares are by client. As many addresses as the backlog's window has places, which is 64 at its least, can still hold up others' backlog.

## The tests that changed when lanes replaced locks

An independent review of the changed tests found that every check of a *right answer* is as strict as at `3e7bb84`, or stricter,
but that several checks of *how long others wait* are weaker. It read each change to the tests of the pool, `submit`, `fair`, the sequencer's feed and rules,
the host's engine, `lab/chaos` and `lab/sim`, and ran the old scenarios on the new code. [The journal's table](testing-the-pool.md#tests-whose-assertion-bound-or-scenario-changed)
is true of the tests that it lists. Those that it does not list are marked below.

### Weaker than before

| Test | At `3e7bb84` | Now |
|---|---|---|
| `ClientsTakeTurnsAtTheIntake` (not listed) | A client's request did not wait behind another's burst to reach the pool. Just after a burst of 60,000, another client's transaction took 6 to 17 ms | It had been deleted with its mechanism, and the same transaction took 136 to 211 ms, in four alternating runs on a busy machine. **Both are back since the review,** on the fair queue. The reviewer has not seen that |
| `ABacklogDoesNotSwampTheHosts` | A new call usually waits for at most 300 ms | **It skips:** 2.0 s. It fails only above 2.5 s |
| `SlowWritersOfABusyKeyGoLast` | A mint usually waits for at most 13 ms | **It skips:** 27 ms. It fails only above 35 ms |
| `AFloodLeavesCores…` | A flood's own new calls of the same contract take at most 50 ms | Not demanded, since a flow is first come, first served. They take 266 ms |
| `AClientHasFewBytes…`, `AttemptsThatHostsAreSlowToFinish…` | A client has at most 8 MiB, and 4,500 entries, that hosts have yet to finish | The bound is 16 MiB, and is on what the lane has yet to finish. Nothing bounds a client's light entries at slow hosts but the age of witnesses: the old scenario, with more calls, left them all of its 93 MiB |
| `UnfinishedAttemptsAreBounded` | 512 on a key, and the same client's calls of other keys stay prompt | About 6,000 for a client. Once it has that many, its calls of other keys wait too |
| `AChainThatBreaksLosesNoJob` | No void in 200 mints, of which 18 are heavy | Up to 18 are allowed, and up to 4 were seen |
| `MintsThatFetch…TakeTurnsWithOthers` | At most 6,500 and 8,500 runs | That many at the gateway and as many in the lane. Together they made 9,200 and 10,900. No client sees this |
| All of the scripted network (not listed) | Predictions used compiled traces | They are interpreted, so that runs repeat exactly. One run with traces passed |
| The chaos script `lone-entry` (not listed) | Its lone entry is light, and the group goes down 30 ms after the cross-call | The entry is heavy, and the time is 150 ms. That keeps the hard case, as a gateway now settles a light entry itself, but the script no longer has a light one. The old script passed once on the new code |

### Brought back

- A client that fills a gateway with waiting transactions is told so, and another is served. No test demanded those words any more.
- With 1,536 unfinished calls on one key, the same client's call of another is prompt.
- Racing chains behind an unsettled write, and a light writer whose group answers only pings (not listed). Both scenarios had been changed, and now run both ways.
- A chain that breaks has its invariants checked at every step, and a run that is cut short may use compiled traces.
- The 16 MiB is written in its tests, which had taken it from the pool. The two tests that skip could not fail at any wait, and now can.
- The simulation must report a prediction that passes for a witness as a wrong witness, and not as just any broken promise.

### Fault tests

No limit of time, rate or number of rounds was loosened in `lab/chaos` or `lab/sim`, and no seed was taken out of either `TestSeeds`. But a seed no longer gives the run that it did:
networks now have up to two lane nodes, the faults of leases became faults of lanes, and the simulation has other accounts.
So seeds 5857 and 6000 are now scripted cases, with the same limit of a second.

Chaos is stricter. Each run must have a void in the log while a fault strikes, where any void used to do. An ambush that never springs now fails the run, and so does a settlement that differs.
The simulation also compares settlements, and allows no time-out in a run without faults or heavy calls.

All 13 of the simulation's planted bugs were caught. So were the three of chaos whose edits had changed; its others were not run again.
The twelve hostile clients and livelocks that once broke `43fd3cd` all passed, each on a fresh `weft dev` with two gateways.

## Gateways and lanes, on one machine

This check of the new transaction path stopped at its first finding, which [has been fixed](#after-the-fix). It ran at `9441c04`, on a machine with two to four times as much work as cores.
The network had 5 sequencers, 3 gateways, 4 groups of 3 hosts and a history node, 2 ms apart. The promises are those of the table above, and those of [events](../docs/events.md).

The client was `lab/review`, with the hostile team and the noisy one. It sends again after 8 s, and listens for 3 s at a time, which could hide a lost transaction or a late gap.
So it got these additions, which are not in the repository:

- About 65 senders a second send once, and must have an answer within 30 s. Six more send chains of up to 80 nonces, some in reverse and some over all gateways. Half of all those call the hot contract or mint.
- Each gateway has subscriptions to all logs, to 17 contracts and to headers for the whole run, and three filters are polled through any gateway. They must hear what the receipts have, without a gap.
- At the end no gateway or lane may hold a transaction, one node is the lane, and `weft verify` must pass.

Each run lasted 110 s. A group was paused for 6 s, and then came 20 faults, each while the lane had attempts under way. The lane was killed, restarted at once, paused, paused again and again,
and paused with its successor. It was cut off from all, from the log both ways and one way, from the hosts, from the gateways one way, and in a minority with the leader and a gateway.
It was killed or paused with the leader, and killed beside a gateway that was killed or paused. It was killed, paused and cut off just after a group's pause had left a backlog of 1,200 to 6,600.
It was killed as three hosts returned with empty disks, and two hosts and a sequencer with old ones. Once every node lost power. In each run, two nodes were seen six times to believe that they were the lane.

| | `market`, two lane nodes | `hot-pool`, no lane node |
|---|---|---|
| Transactions that ran; mismatches of `weft verify` | 87,793; 0 | 80,392; 0 |
| P1: receipts equal to the first | all 190,353 | all 174,815 |
| P2: receipts equal to the replay | 87,760. The other 33 log the hash of a block that came after the client had fetched its last | all |
| P3: reads of state; events heard without a gap | 25,390; 683,161, until the listeners left | 22,358; 627,357 |
| P4: only refused, and never ran; duplicates not refused | 10,727; 7,832 | 9,089; 7,470 |
| P5: transactions and reads beside the outage | 423 and 334, kept | 393 and 343, kept |
| P6: cycles; P7: digests | 3,405; 1,887, kept | 2,796; 1,427, kept |
| Ending: everything finishes in 45 s | **broken:** it took over 66 s | kept, in 7 s |
| A send has its answer in 30 s | **broken** for 1,033 of 21,150 | **broken** for 20 of 14,475 |

**What it found.** A lane that distrusts a client holds for each of its transactions, and so serves it about 100 a second while its core is idle. A hundred good outcomes make up for one lapse, and while
a client is distrusted, each of its voids and attempts turned down is a lapse even if it spoils nobody's. So a client with duplicates and rivals never got out. That needs no fault: in a run of 40 s without any,
the client without a key was distrusted after 2 s, and the p99 was 53 s. In one run with distrust taken out it was 0.5 s. The review's client without the additions did not bring it about, in one run of 30 s.

`weft-lab chaos` passed seeds 1 to 12 at `0739172`, with only the faults of lanes, kills, pauses, cuts and old or empty disks, and without its hostile client.
Not checked: separate machines, an upgrade, the workload `busy-sender`, gaps in history, `weft recover`, quarantine, pruning, and the accounts of quotas beyond the noisy team's average.

### After the fix

Time now makes up for a client's lapses too. The same run without faults then had a p99 of 97 ms. The reviewer's whole check was repeated, unchanged, by the fix's author: `market`, `hot-pool` and `busy-sender` under the 20 faults,
and `market` without any. All four runs kept every promise, just after the fix, at `14a2d44`, and on the final core of `0067b4d`, and `weft verify` found no mismatch.

An outsider, given only the repository, explained a hot swap, a pause and an overload, and gave one team twice the share of others, with a test. They found that a client with many flows
took others' share of the lane, which is [fixed](bugs.md), and twelve places that misled them. Eleven are mended; a test still has the name of a rule that is gone.

At `14a2d44`, 9,999 of 10,000 simulated seeds passed. In seed 9728 a gateway's wait for another's write timed out, during a backlog and without a fault. No answer was wrong. The cause is not known.

## Gateways and lanes, on separate machines

This check ran at `664a8a7`, by a reviewer who wrote none of the code, and found no broken promise. It was [repeated](#on-the-last-commit) after the later changes to the lane.
It used the client of the section above, with its additions, the hostile team and the noisy one, and judged the promises that [are listed above](#what-is-promised) and those of [events](../docs/events.md).
Twelve machines of 4 cores, about 3 ms apart, held 5 sequencers, 3 gateways, 2 lane nodes, a relay, 3 history nodes, 6 groups of 3 hosts and the client. The retention was 60 s.

Each workload ran once, for 305 s, at 500 tx/s beside about 600 of the client's own. Both met the same faults, in this order:

1. One group was paused for 8 s, and another killed.
2. The lane was killed, paused, and paused again and again, with attempts under way. It was killed and paused while it worked off the backlog of a group's pause, which had reached 1,100 to 2,000.
   It was killed and paused with the leader. Both lane nodes were killed, and then the gateway that stood in.
3. The lane was cut off from the sequencers' machines, from the gateways one way, in a minority with two sequencers and a gateway, and from all after a group's pause.
   In three of these cuts, and after pauses, both lane nodes reported at once that they were the lane.
4. The lane's machine lost power, and then a gateway's. Two machines with a sequencer and three hosts each lost power: one returned with a disk 170 s old, and one with an empty disk. The lane was killed again.
   The machines of all five sequencers lost power. Then 5% of all packets were lost for 6 s.
5. All 32 nodes restarted on the next release, one at a time as [the guide](../docs/upgrades.md) says, and the log switched its rules. A sequencer, a host, a history node and the relay then returned with disks from before the switch, as the lane was killed.
6. Every machine but the client's lost power, and the lane was killed once more.

| | `market` | `hot-pool` |
|---|---|---|
| Calls; transactions that ran; sends that ended unknown | 978,552; 309,155; 25,587 | 984,532; 312,194; 24,661 |
| Wait for a receipt: p50; p99; longest | 26 ms; 5.2 s; 9.1 s | 23 ms; 5.4 s; 9.1 s |
| P1: receipts equal to the first; told only "saved", and ran | 675,801; 614 | 683,686; 625 |
| P2: receipts equal to the replay | all | all |
| P3: reads of state; events that listeners heard without a gap | 86,426; 2,201,840 | 86,724; 2,449,336 |
| P4: only refused, and never ran; duplicates not refused | 33,695; 24,732 | 33,556; 25,358 |
| P5: transactions and reads beside an outage; the slowest | 1,622 and 1,260; 124 ms | 1,287 and 1,356; 109 ms |
| P6: cycles; P7: digests, with all 18 hosts caught up | 12,438; 8,206 | 12,499; 8,118 |
| Ending: all had finished, of the 45 s allowed | in 14 s | in 8 s |
| History: receipts given again after twice the retention | 244,621 | 239,105 |
| Quotas: the noisy team's gas, of its quota | 80% | 82% |
| Upgrades: the new rules began at position | 231,237 | 236,867 |
| `weft verify`, from history: voids; mismatches | 4,991; 0 | 4,682; 0 |

No node crashed, and nothing was left in a gateway or lane. `weft verify` compared the hosts' state, but hardly any outcomes, which had been pruned by then.
In each run two filters gave events again, 1,064 and 884 in all. Each time the poll had gone to the gateway in the minority, which [the promise](../docs/events.md#filters) allows. None was skipped.

**The checker can fail.** On one machine, ten single answers of a record that had passed were falsified, four of them to listeners, and ten checks failed. Nodes built so that a read sees the next position and a time-out is a refusal broke P3 and P4.
Two bugs were also planted on the separate machines. With a log that is acknowledged before it is synced, a loss of power lost saved transactions, and the sequencers refused to go on: so that fault does drop unsynced writes.
With wrong predictions taken as final, both lanes and two gateways were put in quarantine, and most hosts stopped. Neither run finished in the time allowed, and both were stopped before the checker had a record.

Not checked here: high rates and overload, a gateway's drain on SIGTERM, going back to the old release, the promises for wallets, and what [the last section](#not-checked) lists, except filters and `newHeads`.

## The last changes to credit and nonces

A reviewer read the changes up to `9285c12`, and found no wrong answer, loss or data race. They proved three faults, which are mended, each with a test in `txpool/backlog_test.go`:
one client's holds closed another's window of credit; nonces behind a gap took all their client's cores; and any client could make everybody's "nonce too high" take a minute.

They also judged two changed tests weaker, and both changes were taken back. One had exempted simulated seeds with wrong predictions from the check for time-outs, after seed 24 had kept an offer in the lane for over 2 s.
That seed now passes, but it runs differently, and **nothing shows that such a wait is gone.** The turn for arrivals that grows with the loop's steps has no test.

## On the last commit

These ran at `83ddbd3`. The reviewers' checks were repeated from their scripts, unchanged, by the code's author.

| Check | Result |
|---|---|
| The promises on one machine: `market`, `hot-pool` and `busy-sender` under faults, and `market` without | All four passed |
| The promises on separate machines, with the upgrade: `market` only | Passed, with 312,309 transactions. No node crashed. Filters repeated events only at the gateway in the minority |
| 200 chaos seeds | All passed |
| 10,000 simulated seeds | **Seed 144 fails:** a light call waits a second for its receipt. Other clients' runs of 130 ms, which read their block's number, are repeated in the lane ahead of it. No answer is wrong |
| Planted bugs | All of chaos's are caught, and all but one of the simulation's. **"An unanswered submission is forgotten" is first caught by seed 1,805, and the test tries 500, so it fails.** Two of the pool's own tests catch it |

## Attacks on reads and on the operator's procedures

A second reviewer, who wrote none of the code, read the finisher, the lane, quotas and sponsors, filters, subscriptions, draining, archive hosts and backups.
The attacks ran on one busy machine, with six cores for all the nodes, on networks from `weft init`. Most came from one address without a key, within its rate of 1,000 calls a second.
Each was run once or twice. **They found one halt and two ways to lose data, and no wrong answer.** The reviewer made the fixes, and nobody else has reviewed those. Each is in [bugs.md](bugs.md).

| Found | What it did | Now |
|---|---|---|
| `eth_getLogs` that matches nothing, for 5 s | **No transaction finished for 208 s** | Others' p99 is 17 to 19 ms. A search is [charged by its time](../docs/reads.md#reads-that-cost-other-nodes) |
| Polls of a large filter; lookups and duplicates of a large transaction; a long `eth_feeHistory`; subscribing and leaving | Others' transactions or events waited for 1.4 to 5 s | Mostly under 0.1 s. [The journal](costly-reads.md) has each figure |
| `weft node replace` of the only history node, while that is paused | **It succeeded, and said that the old folder was no longer needed.** The new node had none of the past | It is refused |
| Replacing history nodes or sequencers beside `weft backup` | The backup copied nothing until its next snapshots | It follows within 20 s |

These failed. The first three ran beside `weft-lab review`, and beside a reader that polled a filter and recorded calls, traces and receipts, to ask for them again later.

- Within about a minute: three moves of large ranges, a new group, an archive host for each group, the replacement of every sequencer, history node, relay and lane and of an archive host, and the removal of all of one group's hosts but its archive host.
  P1 to P4, P6 and P7 were kept, the filter gave each of 16,962 events once, and 5,264 old answers were the same. The checker called P5 broken, because the reviewer's script had left a gateway stopped.
- Then every node was killed during a move, every disk was wiped, and the network was recovered from its backup. The move went on. Once the archive hosts had been built again, all 5,278 old answers were the same.
- SIGTERM to twelve nodes in turn, of every role but a separate relay, with a sequencer and a group on the list that had never started. The only complaints of the checker were that this group gave no digest.
- 4,000 sponsored mints, each sent three times through two gateways, half of them by a client that hung up within 10 ms. The sponsor was charged for exactly those that ran.
- A search of the code for a way from a prediction to a receipt, and for a client's way to have a gateway put in quarantine.

Not tried: an upgrade, a bucket, revoking a key, and any new attack on the lane's share. The lane was only read.

### What only a quota or a revoked key answers

| A client can | The operator can |
|---|---|
| Use many addresses. Each has its own core for costly reads: eight of them took others' p99 to 0.8 s on six cores. They also have many shares of filters, of subscriptions and of a shared quota | Block them at the proxy, or require keys |
| Hold thousands of subscriptions that match the same events. Matching is not charged until an event is delivered: 19,000 held up others' events at that gateway for up to 1.5 s. Since [bug 156](bug-156-many-subscriptions-hold-up-others.md) that spares each client's first 32 | Lower its `--calls`, or `limits.subscriptions` |
| Send a transaction with a huge receipt again and again, if its calls are unlimited. | Give it a rate of calls, or revoke its key |
| Emit events faster than the rate of those who subscribe to them, which closes their connections | Lower its `--gas` |

## The tests that moved onto one harness

A tester who did not make that change read every changed line of `34a63ed`, and the nine old harnesses beside `lab/testnet`. There are 1,107 tests before and after. Their limits, time-outs, cuts and assertions are the same.
A crash fails a test wherever it did, and now also in the tests of reads. Three things had changed, and were put back:

- The hosts' tests waited for a node in a way that passes over one that has stopped.
- The transactions in the tests of reads had three million gas in place of one, and so could count as heavy.
- Six tests that cut no link had lost the proxy on each link, and with it some of their timing.

These differences remain: keys come from a counter, some legacy transactions are now of EIP-1559, a network has two minutes to start, the hosts' tests launch theirs without `weft dev`, and a cut buffers fewer bytes in the pool's tests.
The moved tests were not run again on the code from before their fixes.

**Bug 48's test with a small log** has the steps and limits of the large one, which is unchanged. Under the race detector it passed three times of three, and failed three of three with the old dropping of records put back.
It does not show the bound on bytes in flight, so the large one is still needed.

## A changed check of a slow leader

`fda5821` changed the last check of `TestALeaderWhoseLinksAloneBecomeSlowIsReplaced`. A tester who did not make that change found it **not as strict**, and put the old check back.
The old one fails if the slow sequencer leads after the third transaction. The new one failed only if it led after three in a row, so it passed a sequencer that got the lead back and lost it again.
That was meant for a stall of the machine, but nothing checked that there had been one. With the old check the test passed 18 times of 18, three at a time on four cores, some of them beside 60 busy loops.
A long stall in its last moments could still fail it. That has only been reasoned, and not seen.

The test also passes with the counting of bug 211 put back, three times of three, since a slow leader can now hand over by itself. `TestRecordsThatDeposeNobodyExcuseNoLaterLeader` still fails then.

## The tests that changed with the lineage

The fix of [bug 209](bug-209-another-recoverys-segments.md) removed a store's directory `ends`, and the tests that wrote to it. A tester who did not make that change compared them case by case. **The new ones are as strict.**

| Was | Is | Verdict |
|---|---|---|
| `ends_test.go`: objects beyond a log's end | The same name, in `catalog/lineage_test.go` | The same demands, and one more foreign index |
| `foreign_test.go`: nine mixtures, one expected to fail | Ten, in `lineage_test.go` | Each mixture of segments is there, one of them with a longer past. No gap is allowed any more, and a running catalog may give only one answer in place of two |
| `ends_test.go`: a copy, a copy of that, and a store lost under its catalog get the ends | `operator/merged_stores_test.go`, and `TestALogsPastGoesWhereverItsNameDoes` | There is nothing left to copy. The new tests demand what the ends were for, on real processes. They restart the node whose store is lost, so the tester ran [that case](bug-190-a-store-refilled-under-its-node.md) without a restart |
| `links_test.go`: `store/ends` | `store/network` | No recovery reads `ends` any more. The error must still name that very link |
| `label_test.go`, and `catalogOf` in `survivors_test.go` | They mark a log as ended, and open the store, in the new way | No assertion changed |

The tester also broke the code in five ways: other logs count, an earlier log has no end, a node learns no lineage, a new backup has none, and a history node does not use its own. `merged_stores_test.go` failed for each, though four times by a wait that never ended.
The catalog's tests failed for the first two, and the roster's for the third.

## The tests that changed with bugs 196, 216, 217 and 221

A tester who made none of these changes read them, and took each fix out again. **No check was loosened.**

| Change | Verdict |
|---|---|
| `8995e55`: `TestOnlyTheFloodWaitsAfterAGroupHasReturned` became `TestAFloodOfSlowRunsLeavesGapsInALaneThatIsShortOfCores` | Stricter about the bug, but narrower. The old one was expected to fail, so it could fail no run. The new one fails without either half of the fix. It bounds only the median wait, where the old one judged every promise of `overload` with seed 5. That scenario and its limits are unchanged, but no test now runs that seed |
| `8cefdef`: `jsonrpc/resends_test.go` | As strict. Only the way to tell of an outcome changed, and one bound was added. Two of its tests fail if the server forgets an ended hash |
| `02a699f` and `a03050e`: the golden files | As strict. The records have new fields, but `rules-1.txt`, with the hashes of the batches and replies, is the same to the byte. The list of messages gained only those fields. No golden record is crowded, so only other tests hold that rule |
| `6b3bd1f`: the golden files again | The batches' hashes are the same. Those of the replies, which name the lane, changed |
| `a03050e`: the simulation | The system was fixed. The check still allows no time-out, and the commit only adds a test there. Seed 9888 fails again without the extra wait. `02a699f` added a check and a fault |

## A test that now waits for its gateway

Since `e125523`, `TestARecoveredDevNetworkOutlivesTheOldFolder` waits for its gateway to be ready, and not only for history, before it asks for receipts. A tester who did not make that change found it **as strict**.
Each receipt is still asked for once, and must be the same to the byte. An error fails the test as before, and so does a gateway that never gets ready. It no longer asks a gateway that says it is not ready, which is not what it is about.
With the move of the store taken out, the test still fails.

## The tests that changed with bug 260

`0717ddb` changed two tests. A tester who did not make that change found both **as strict**.

| Change | Verdict |
|---|---|
| `TestALostCertificateIsRevokedWhateverTheClockSays` became `TestALostCertificateIsRevokedHoweverItWasMade` | The old one handed the command a wrong clock, and the command now takes none. The new one demands the same refusal, in five cases for three, and also that each certificate worked before. It fails if the command takes one step, or goes by a clock that is an hour behind, with or without the log's number as a floor. A clock that was ahead has its own test, which must now pass |
| `TestAStolenAuthorityCanBeShutOut`, for bug 174 | The thief now picks the highest number, since one from the clock would be revoked and the test would pass for the wrong reason. The check is the same, and it still fails because the thief adds a team |

## Not checked

By this client: backup and restore, moves, changes of nodes, full or hanging disks, clock jumps and history in a bucket, most of which `weft-lab chaos` has;
the bound of nine attempts, which the simulation has; filters, `newHeads`, the limit on code, traces, gas estimates, quotas of state and calls, revoked keys, and every figure for speed.
The answers to the hostile team's requests are not judged, only its receipts and everybody else's answers. P5's "others carry on" is judged for
the review's own contracts and `market`'s plain transfers, whose groups are known on any state. A client can't see a vote, so P7 for
sequencers shows only as nothing being lost. The next release differs in one rule of the log, and in no message or layout; nobody goes back to the old one, as [the rehearsal](../lab/upgrade/upgrade_test.go) does.

[The journal](first-review.md) has the review of the first design.

## The check of every promise

[`lab/promises`](../lab/promises/README.md) breaks networks of real processes on one machine, and judges them against [its own list](../lab/promises/promises.md), whose IDs are used below.
These are the runs of 6 January 2027 by three reviewers who wrote none of the fixes, the failed ones too. All had `-strict`. The machine has 32 cores, and others were building and testing on it.

### At `5aeccfc`

The first reviewer had four cores, and at times ran two networks or other tests on them. The machine's load average was not recorded.

| Scenarios | Seed | Verdict | Cause |
|---|---|---|---|
| `calm`, `move`, `power`, `storm`, `hanging-disks`, `gone-back`, `restore`, `hostile`, `quotas`, `overload`, `clocks`, `replace`, `upgrade`, `each-disk`, `carry-on`, `gateways`, `outage-and-more`, `links` | 5 | passed | |
| `pairs` | 5 | **E3**: a filter gave one block twice | Bug 126, then a part of bug 86. A gateway's links were cut 3 ms before it finished a poll |
| `events`; `growth` | 5 | **R6**, 6.3 s; **L1** and **O4**, 5.02 s | Bug 116. Polls waited for the lease of a gateway that had been killed |
| `three-sequencers` | 5 | **L1** | Bug 49 |
| `history` | 5 | **R6**: ten long ranges of logs took up to 10.8 s. **L11**: a wiped history node logged a gap, which it later filled | The cores were overloaded; the cause of the waits was not proved. The gap is bug 125 |
| `disks`; `lanes`; `outage` | 5 | **L5**, 11.1 s; **L3** and **O4**, 6.5 s; **P5**, **L2** and **L5**, 10.3 s. Each then passed alone | The cores were overloaded |
| `flip-replace` | 5 | Void (H3, L11, K5), and then passed | The reviewer deleted the first run's disks by mistake |
| `leader-apart` | 1, 2 | **L1**, **O4** and **L5** in both, up to 45 s. The control, `follower-apart`, passed with seed 2 | Bug 82 |
| `links` | 1 | **L11**, **L6**, **K5**; **L1**, **O4** and **L5**, 14.3 s | Bug 95, a host's panic; the cores were overloaded too |
| `ranges` | 1 | **L5**, 10.8 s; **L6**: a group replayed history for over 45 s | The cores were overloaded. Bug 111 is of this kind |
| `ranges`, at half the load | 2 | **L11**, **L6**, **K5** | Bug 95 |
| `ranges`, with the race detector and a tenth of the load | 3 | **L11**; and **L5**, **L6**, **S4**, **S5**, **E5**, **P7**, **O1** and **O2** for calls and events that never came | Bug 83's race. The build was too slow to finish |
| `ranges`, at 0.4 of the load | 4, 5 | passed, with about 300 moves each | |

The authors of the fixes also ran `history` with seed 2, on four cores and at later commits. It failed three times in seven: twice by waits of up to 9.1 s after the group had returned (P5, L5), and once by a poll's "try again", which was mended with bug 84.
In a run that was measured, the returning group's backlog filled all four cores for 9 s. At half the load the longest wait was 1.2 s.

### At `be6e328`

The second reviewer had four cores, with one network at a time. The machine's load average was 20 to 53.

| Scenarios | Seed | Verdict | Cause |
|---|---|---|---|
| `pairs` | 5 | **E3**: a filter gave one block twice | Bug 126 again, in another poll. The moment that it needed lasted from a lease's claim to its end, which is a round of Raft |
| `events`, `growth`, `history` | 5 | passed | Bug 116 was not fixed yet. It needs a kill within a poll |
| `history` | 2 | passed | |
| `lone-history`, which was written to explain the gap above | 5 | **H3**, so **O1**, **O2** and **P7**: 79 reads were told that their blocks were no longer in history. **L11**: the gap | Bug 125. A wiped history node answered while the two whole ones were paused |
| `leader-apart`, `follower-apart`, `links`, `ranges` | 5 | passed | Bug 82 was fixed. The load average rose to over 100 during these |

### At `1a71eb8` and `8460f1d`

| Commit | Cores; load average | Scenarios | Seed | Verdict |
|---|---|---|---|---|
| `1a71eb8` | 4; 38 to 107 | `three-sequencers`, `storm`, `hostile`, `gone-back`, `quotas`, `upgrade`, `restore` | 7 | passed |
| `8460f1d` | 8; 31 to 37 | `history` | 2 | passed. The longest waits were 1.1 s (P5) and 1.4 s (L5) |
| `8460f1d` | 8, for two networks; 28 to 51 | `pairs`, `gateways`, `events`, `outage`, `lanes`, `overload` | 23 | passed |

**The judge changed twice.** Since `1a71eb8` it excuses a poll's wait while a gateway that was answering a poll of the same filter is paused or cut off. That is looser than before: it is the price of bug 126's fix,
without which such a poll could repeat events. That excuse has since been [narrowed](bug-155-a-filter-waits-for-a-silent-gateway.md#what-the-check-of-the-promises-excuses). And a repeat now counts as documented only if its gateway died, and a lost filter never does; under `-strict` both failed before, too.

### The whole check, at `c8af626`

All 31 scenarios ran with seeds 5 and 23, five at a time on 20 cores, with a load average of 26 to 189. **60 of the 62 runs passed, and none gave a wrong answer or lost anything.**
They had about 800,000 transactions, 1.9 million calls and 760 faults. No wait was set aside for a busy machine, and no poll that would have failed needed the new excuse.

| Scenarios | Seed | Verdict | Cause |
|---|---|---|---|
| All 31 | 5 | passed | |
| 29 | 23 | passed | |
| `lone-history` | 23 | **L5**: 51 reads waited, for up to 9.2 s | Bug 135. A client was charged for the time that its reads had waited for a paused history node |
| `growth` | 23 | **L1** and **O4**: one range of logs took 6.6 s | Bug 138. By reading, each question about a pruned block waits for sequencers that are alive but behind. It was not run again |

At `04d1ab0`, which has the fix of bug 135, `lone-history` passed with seed 23, alone on the 20 cores and with a load average of 10. That is one run, and the bug did not show with every seed.
**No other scenario ran then on the changes after `c8af626`,** which include those for bugs 122, 131 to 134, 136 and 139. One of them opened bug 49 again, so `three-sequencers` should now fail with `-strict`, as it did at first. At `8460f1d` the judge still noticed every lie of `TestTheJudgeNoticesEveryLie`.

### What three testers tried beside it

They worked at `5aeccfc`, on unchanged programs as separate processes. [bugs.md](bugs.md) links each bug's page.

| | Tried | Found | Not reached |
|---|---|---|---|
| The core | The runs above. Moves of over a million slots. 208 files of five roles deleted, cut short or overwritten: all recovered, but a history node without its store's label waits for an operator. An idle network with kills and wipes | 82, 93, 95 | The promises that the check gives no verdict on. Leads from reading: an adopter of void transactions that can't reach the hosts; a gateway with a hanging or full disk while the list of nodes changes; moves at long round trips |
| Clients | 46 kinds of transaction and 16 calls against a real go-ethereum node, with five small differences that were not filed. viem and ethers behind a load balancer for 300 s of faults, with no wrong, missed or repeated answer. 2,887 random searches of logs. 16,800 aborted connections. Ponder and Subsquid | 90, 91, 92, 98, 99, 100 | Foundry and Hardhat under faults, filters while gateways are replaced, blocks and traces over 48 MiB, real clients under `weft init`'s rate limits |
| The operator's tools | 59 runs of random procedures, killed and repeated amid faults: changes of nodes, moves, backups, restores, and 150 recoveries of a whole network. 57 passed, and none gave a wrong answer | 89, which lost history; 101, 102, 104; 112 and 113 by reading | `weft upgrade`, TLS at gateways, systemd, a real bucket, partitions, power loss, high rates and large state. Only six runs recovered with unfinished transactions |

### The whole check again, at `4299421` and `9c6b264`

A third reviewer, who wrote none of the fixes, ran all 39 scenarios with seed 5, 32 of them with seed 31, and `torrents` with seed 3. Each network had four cores of its own, with up to five at a time and a load average of 44 to 129.
**69 of the 72 runs passed, and none gave a wrong answer or lost anything.** They had about a million transactions, 3.2 million calls and 2,078 faults.
In all, 2.7 s were set aside for a busy machine. 49 polls, in `sleepers` with seed 31, needed the excuse of bug 155.

| Commit | Scenarios | Seed | Verdict | Cause |
|---|---|---|---|---|
| `4299421` | `calm`, `outage`, `outage-and-more`, `carry-on`, `lanes`, `gateways`, `events`, `disks`, `power`, `history`, `three-sequencers`, `growth`, `lone-history`, `churn`, `sleepers`, `shuttle`, `slow-disks`, `standstill`, `torrents`, `thin` | 5 | passed | |
| `4299421` | `narrow` | 5 | **L1** and **O4**: one poll of a filter took 5.18 s at a healthy gateway | Bug 212. Another gateway had a slow link. By reading, the poll waited for that one's lease, and then for its copy of the filter |
| `4299421` | `overload` | 5 | **L4**: 16 sends of ten transactions got "unknown" or "try again", though they needed neither the paused group nor the flooded contract | Bug 213. The group had just returned. By reading, their client's room to wait was full, and they were turned away while a copy was at the lane |
| `4299421` | `torrents` | 3 | passed | This seed had broken L5 before and after the fix of bug 185, on a busy machine. One pass does not show that it can't again |
| `9c6b264` | The other 17 | 5 | passed | |
| `9c6b264` | `overload` | 31 | **L4**: two sends of one transaction were refused | Bug 213 |
| `9c6b264` | 31, `narrow` among them | 31 | passed | Bug 212 was not fixed. It does not pass the bound in every run |

One more run asked whether the latest fixes had caused bug 213. They had not: at `fafcb1b`, `overload` with seed 5 broke **L4** in the same way, with two sends.

There was no time for seed 31 of `hanging-disks`, `restore`, `hostile`, `quotas`, `upgrade`, `leader-apart` and `follower-apart`. No run had `-rovers`, so S7 and R5 got no verdict.
**None of these runs has the changes after `9c6b264`,** which include those for bugs 207 to 209, 211, 213 and 214.

Afterwards a tester ran `overload` twice at `f5023b3`, which has the fix of bug 213, on four cores each and at a load average of up to about 90. These two are not in the counts above. Neither gave a wrong answer or lost anything.

| Commit | Scenarios | Seed | Verdict | Cause |
|---|---|---|---|---|
| `f5023b3` | `overload` | 31 | passed | |
| `f5023b3` | `overload` | 5 | **L4**: 35 sends got their receipts only after 5.1 to 11.0 s | Bug 216. They began 6 to 15 s after the group returned, and none was refused as in bug 213 |

To see whether that fix was the cause, a developer then made that run three times with it and three times without. [Bug 216](bug-216-waits-beside-a-flood-after-an-outage.md) has them: the longest waits were alike, and under 5 s.

A developer followed up the waits that were left, with busy loops beside the network on its four cores.

| Scenario | Loops | Verdict | Cause |
|---|---|---|---|
| `overload`, seed 5 | 0; 10 | passed | |
| The same | 28 | **L4**, 7.9 s. **L5**: the flood's backlog took over 45 s | Bug 216. With its fix L4 was kept, and the backlog took as long |
| `torrents`, seed 3 | 0; 14 | passed | With the loops its backlog took 21 s of the 45 that L5 allows |
| A lane that is paused again and again | 0; 4 | passed; **L1**, 7.4 s | Bug 244. The second run had shorter breaks |

### What three testers tried at `fafcb1b`

They too worked on unchanged programs as separate processes, with four cores each. This is from their reports.

| | Tried | Found | Not reached |
|---|---|---|---|
| The core | About 35 runs of the check, nine without history, which replayed over 300,000 transactions with no wrong receipt or read. They added `-rovers` and eight scenarios. K2, K3, K7, K10, K11, X1, X2, X6 and X4's part on backups held in one scripted pass | 152, 153, 180, 185, 186. Without a number: one wait of 5.2 s (L1) under a lane that was paused again and again; and backlogs with `-rovers` that broke P5, L2, L5, R6 and L9, and were not told apart from a lack of cores | H4, H7, K8, K9, X5, T3 to T5 |
| Clients | Random bytecode against go-ethereum, mostly under faults: 3,200 transactions, 30,000 traces, 5,900 simulated calls and 1,700 estimates, with one small difference that was not filed. Three runs with 91 faults and 461 moves, in which a million events were right; a fourth ran out of time and has no verdict. 73 runs of `forge script` and 15 of Ignition under 46 faults. 37,052 mutated requests | 151, 163, 166, 167, 176, 179. Leads became 187 and 199 to 201 | Cuts of the network, viem's and ethers' own providers, indexers, blocks over 48 MiB |
| The operator's tools | 18 runs with 358 random procedures and 64 recoveries, of which 17 passed. 46 more recoveries. Disk errors, full disks and kills in 17 cycles of recovery and restore, and in 62 rounds of backup. TLS with a hostile client across a recovery. A recovery amid a move of 60,000 keys | 169 and 170, which gave wrong state; 178, which gave null receipts; 151, 160, 164, 181. Leads became 182 and 183 | `weft upgrade`, `give-up`, systemd, renewal of certificates, real partitions, power loss, a real bucket, gigabytes of state |

### The whole check, from `ec0cdc6` to `0717ddb`

A fourth reviewer, who wrote none of the fixes, added five scenarios: `unsealed` for bug 233, `few-clocks` for 240, `stutter` for 244, `zones` for 248 and `move-apart` for 249. Some calls now have `from: null`, for bug 239.
All 44 ran with `-strict`, with seed 5 and with seed 47, and 18 of them with seed 68. Seed 47 had `-rovers -scale 0.3`, so S7 and R5 were judged too, at less than a third of the usual load.
Each network had four cores, with up to four at a time and a load average of 27 to 92.

**106 of the 108 runs passed, and none gave a client a wrong answer or lost anything.** The two that failed showed known bugs, and each was run once more after its bug's fix.
They had about 1,110,000 transactions, 2.9 million calls and 3,044 faults. In all, 0.8 s were set aside for a busy machine, and no polls needed the excuse of bug 155.

| Commit | Scenarios | Seed | Verdict |
|---|---|---|---|
| `ec0cdc6` | `zones` | 5 | **O2**: a host that restarted beside a cut-off relay said that it was ready. Bug 248, whose fix came later |
| `ec0cdc6` | `narrow`, `unsealed` | 5 | passed |
| `a4dac3a` | `move-apart` | 5 | **L9**: the move had not ended after 45 s. Bug 249, whose fix came later |
| `a4dac3a` | `few-clocks`, `stutter`, `overload` | 5 | passed |
| `a6c0479` | `zones`, `events`, `history`, `disks`, `storm` | 5 | passed |
| `61d3da6` | `gateways`, `lanes`, `carry-on`, `outage` | 5 | passed |
| `899fc87` | `three-sequencers`, `clocks`, `replace`, `growth`, `gone-back`, `each-disk`, `quotas`, `restore` | 5 | passed |
| `bb61ec2` | `hostile`, `pairs` | 5 | passed |
| `bb61ec2` | `zones`, `unsealed` | 47 | passed |
| `aca4af9` | `power`, `move`, `flip-replace` | 5 | passed |
| `aca4af9` | `few-clocks`, `narrow`, `overload` | 47 | passed |
| `fee35ba` | `lone-history`, `leader-apart`, `hanging-disks`, `sleepers`, `links`, `churn`, `standstill`, `torrents`, `shuttle`, `slow-disks`, `upgrade`, `ranges`, `thin`, `outage-and-more`, `follower-apart`, `calm` | 5 | passed |
| `fee35ba` | `events`, `history`, `disks`, `storm`, `gateways`, `lanes`, `carry-on`, `outage`, `three-sequencers`, `replace`, `clocks`, `growth`, `gone-back`, `each-disk`, `restore`, `quotas`, `hostile`, `pairs` | 47 | passed |
| `b0a10a2` | `power`, `move`, `flip-replace`, `lone-history`, `leader-apart`, `sleepers`, `hanging-disks`, `links`, `standstill` | 47 | passed |
| `82f26fc` | `move-apart` | 5 | passed |
| `82f26fc` | `churn`, `torrents`, `shuttle`, `upgrade`, `slow-disks`, `ranges`, `calm`, `thin`, `follower-apart`, `move-apart`, `outage-and-more`, `stutter` | 47 | passed |
| `82f26fc` | `storm`, `narrow`, `pairs`, `overload` | 68 | passed |
| `ba62875` | `events`, `disks`, `gateways`, `history`, `zones`, `growth` | 68 | passed |
| `0717ddb` | `churn`, `shuttle`, `sleepers`, `each-disk`, `power`, `lanes`, `gone-back`, `restore` | 68 | passed |

**Fixes landed meanwhile, and a run has only those up to its commit.** None has those of bugs 268 to 270. The new scenarios were laid over the commits before `ba62875`, except in the first run of `narrow`.
`unsealed`, `few-clocks` and `stutter` never ran without their bugs' fixes, so it is not shown that they would catch them.
The check still lacks what is behind most other bugs from 217 on: the operator's commands and recoveries, forks, polls that a client gives up, very large blocks and traces, and a bare majority on slow links.
`scripts/review.sh loopback` was not part of these runs.

**Other checks of that work.** 10,000 simulated seeds passed at `82f26fc`. `weft-lab chaos` passed seeds 1 to 27 at `7040305`, and was then stopped for lack of time.
The first full CI, at `5335368`, failed under the race detector: a test that copies 64 MiB stalled two others of `platform/rpc` past their time to connect. It now runs alone.
Somebody who did not write that change has read it: no limit, size or check differs.

### The whole check, at `ae94d7a`

A fifth reviewer, who wrote none of the fixes, added `stragglers` for bug 271. It breaks O2 at `714f2f6`, before that fix, where a relay and a sequencer said that they were ready.
All runs had `-strict`. **None gave a client a wrong answer or lost anything, but 12 of 124 broke a promise of progress, and none of those failures was fixed.**

- **While fixes landed,** 23 scenarios ran with seed 5, at `820a53e`, `9c61cad`, `2faa0d1`, `df3925c` and `64d4cc7`, and 20 passed. Other work shared their cores, and 29 s were set aside for a busy machine.
- **At `ae94d7a`,** 101 runs were made, and 92 passed: all 45 scenarios with seeds 5 and 83, and 11 with seed 101 and `-rovers -scale 0.3`. There was no time for the rest.
  They had about 1,340,000 transactions, 4 million calls and 2,000 faults, and 4.8 s were set aside. 11 polls needed the excuse of bug 155. Each network had four cores, with up to eight at a time and a load average of 45 to 203.
  Simulations at idle priority, builds and other tests ran on the same cores.

| Commit | Scenario | Seed | Broken | Cause |
|---|---|---|---|---|
| `820a53e` | `overload` | 5 | **L5**, **L4** (37 s), **S4**, **S5**, **K5** | Bug 288, and too few cores ([bug 302](bug-302-waits-on-too-few-cores.md)) |
| `9c61cad` | `three-sequencers`; `disks` | 5 | **L1** and **O4**: 5.6 s; 12.9 s | Bug 302. Both passed at `ae94d7a` |
| `ae94d7a` | `overload` | 5 | **L5**: a flood took over 45 s to drain | Bug 288. A control at `714f2f6`, which is not counted, broke L5, L4 and S5 |
| `ae94d7a` | `overload` | 83 | **L5** likewise. **L4**: 6.3 s, as the lane was killed | Bug 288. L4 was not traced (302) |
| `ae94d7a` | `torrents` | 5 | **L5**: its backlog took just over 45 s | Many voids, as after the fix of bug 185 (302) |
| `ae94d7a` | `stutter` | 5; 83 | **L1** and **O4**: 6.9 s; 9.6 s, with pauses of 100 ms | What is left of bug 244 |
| `ae94d7a` | `events` | 5 | **L1** and **O4**: one filter's polls failed for 7 s | A new case of bug 155: a gateway was killed in a poll while it was cut off from the other gateways |
| `ae94d7a` | `outage-and-more` | 83 | **L2**: one send took 1.02 s | Not traced (302) |
| `ae94d7a` | `standstill` | 83 | **L5**: 6.6 s, in the backlog after 25 s without gateways | Not traced (302) |
| `ae94d7a` | `lanes` | 83 | **L3** and **O4**: five waits of up to 4.5 s, with the lane cut off from the hosts | Not traced (302) |

The failures that were not traced may come from the full machine. At `2ae37aa`, on a quiet one with four cores for each, `outage-and-more`, `standstill`, `lanes` and `overload` passed with seed 83, and `torrents` with seed 5, in one run each.
There `three-sequencers` with seed 5 passed on two cores, and broke L1, O4, L5 and S5 on one.
The check still lacks recoveries, forks, certificates, buckets, a machine's restart (which loses a sequencer's proof), saturated WebSockets, and very large blocks and traces. `stragglers` does not watch history nodes.

### Three testers at `714f2f6`, and other checks of that work

The testers worked on unchanged programs as separate processes, with four cores each. None saw a loss or a wrong receipt beyond the known issues. This is from their reports.

| | Tried | Found | Not reached |
|---|---|---|---|
| The core | 14 runs with a load and a judge of their own: about 90,000 transactions, moves, cuts, wipes, 34 recoveries and 146 damaged files. 23 scenarios of the check, of which `overload` failed. A verdict on each promise but K8 and K9 | 277, 288. Leads became 299 and 301 | A node that computes wrongly |
| Clients | 62,000 calls under faults, with viem, Subsquid and Ponder behind HAProxy. 8,400 comparisons with go-ethereum, in which receipts, traces and calls agreed; 76 of 450 access lists and 6 estimates differed, which was looked into later | 272, 274, 276. Leads became 293, 305 and 306 | Cuts of the network, high rates, web3.py |
| The operator's tools | About 830 random steps with 115 recoveries, on folders and buckets, with commands and leaders killed midway. Damaged backups and full disks | 278, 279, 281, 287. Leads became 291, 292, 294 and 295 | A real upgrade, systemd |

Other testers then attacked each fix, and found bugs 289, 290, 296 to 298, 300 and 303, and what is left of 304. Bug 297 lost saved transactions.

| Check | Commit | Result |
|---|---|---|
| `weft-lab chaos` | `90afac5` | Eight seeds passed, and 28, 30 and 31 failed, on a machine far too busy: [bug 283](bug-283-chaos-timed-its-own-judge.md), in the test itself |
| | `f2594c7`, `820a53e`, `f03633f` | Seeds 1 to 99 and 170 to 179, each at one of these. **108 passed, and 174 broke P5:** bug 304. It passed with that fix, on a quieter machine. The other 91 of the first 200 were not run |
| `weft-lab sim` | `ae94d7a` | 10,000 seeds passed |
| Planted bugs | `f03633f` | The simulation caught all of its own. Those of `lab/chaos` were not run again |
| The reproducers of bugs 1 to 77 | `714f2f6`, `ae94d7a` | Of the 67 that have one, only bug 49 still shows, in one of its five cases |
| `scripts/review.sh loopback` | `ae94d7a` | Passed |

### The whole check, at `2ae37aa`

A tester ran all 45 scenarios with seed 211 and `-strict -scale 0.5`, before the changes of the next section: 351,062 transactions, a million calls and 944 faults.
**None gave a client a wrong answer or lost anything, but nine broke bounds on waits.** Three to five networks shared four cores, and 39 s were set aside for a busy machine. 39 polls, all in `gateways`, needed the excuse of bug 155.

| Scenario | Broken | Longest wait |
|---|---|---|
| `events` | **L1** and **O4**: sends waited, and polls showed bug 155 | 5.8 s |
| `history` | **L5**, **S4** | 8.4 s |
| `replace` | **L1** and **O4**; **S5** | 5.04 s; 18 s |
| `hostile` | **L10** | 10.9 s |
| `flip-replace` | **L1** and **O4** | 7.6 s |
| `overload` | **L4**; **L5** | 5.3 s; 9.7 s |
| `zones` | **L1** and **O4** | 10.4 s |
| `move` | **P5**; **L2**; **L9** | 4.5 s; 2.6 s; 15 s |
| `outage-and-more` | **L2** | 1.75 s |

Apart from those polls, the waits were not traced ([bug 302](bug-302-waits-on-too-few-cores.md)). Each of the nine passed when it was run again alone, with the same seed. That does not show what caused them.

Ten more runs had `-rovers`, and eight of them were of three scenarios of the tester's own, which are not in the check. **Seven passed, and in three a node crashed.** None gave a wrong answer. An eleventh, of `ranges`, was stopped and has no verdict.

| What fails | Seeds | Verdict |
|---|---|---|
| Whole groups for longer than a retention of 2 s, amid moves, in odd shapes | 1, 2, 7 | passed |
| Disks that mix old and new files, or lack some | 1, 2, 7 | Seed 1 broke **L11**, **L6** and **K5**: a host panicked in Pebble and did not come back. Seed 7 broke **L11**: a relay and a sequencer crashed. These led to bugs 310 and 316 |
| Limits on open files and on a file's size | 1, 2 | Seed 1 broke **L11**: a host panicked in Pebble while no file could exceed 60 kB. It came back at a restart. That is not mended, and is on [the page of bug 316](bug-316-a-flipped-bit-in-a-relays-code.md) |
| `shuttle`, `storm` | 7 | passed |

### 41 of the 45 scenarios, at `bc5c964`

A sixth reviewer, who wrote none of the fixes, ran them once each with seed 5 and `-strict`, at the full load: 576,904 transactions, 1.5 million calls and 1,106 faults.
**40 passed, and none gave a client a wrong answer or lost anything.** Three networks at a time shared twelve cores, and the machine's load average was 35 to 87. 0.9 s were set aside for a busy machine, and no polls needed the excuse of bug 155.

| Scenarios | Verdict |
|---|---|
| `stutter` | **L1** and **O4**: one send took 5.06 s, while the lane was paused for 100 ms at a time. That is the fault and the symptom of what is left of bug 244. The logs show no other cause, and it was not run again |
| `clocks`, `few-clocks` | Stopped midway for lack of time, with no verdict |
| `follower-apart`, `calm` | Not run |
| The other 40 | passed |

No run had `-rovers`, so S7 and R5 were not judged. **Later changes were in none of these runs:** the fixes of bugs 316, 318 and 319, further changes for bugs 313 and 315, and the undoing of a change for bug 298.
