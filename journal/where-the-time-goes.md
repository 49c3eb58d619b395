# Where the time goes

## The question
The merged build has never run on separate machines, and the earlier runs saved no metrics, so they could not say what had stopped them.
At full size, where does a transaction's wait go below the ceiling, which stage ends first, and are the machines busy or waiting? One machine can't hold 1,200 hosts at that rate.

## The runs, of `5c315dbf`
`peak` on 400 groups of three, with 60,000 contracts and a million senders, fsync, TLS and history. 29 virtual machines with 232 cores (AMD EPYC), taken as they came, about 2 ms apart:
3 sequencers, 3 relays, 9 gateways, a lane, a history node, and 12 machines with 100 hosts each. Their traffic goes through tunnels, which use the same cores.
Each row is one run, and all 4.1 million receipts were right.

```sh
scripts/cluster.sh load --workload peak --senders 1000000 --contracts 60000 --seed 2 --after-setup 'sleep 20' --rates 15000,25000,32000,45000 --duration 20s --release
```

| Seed | Offered | Carried | p50; p99, ms | Through the lane | Held back by the hosts' brake | CPU, µs | Stolen on the median machine; the worst |
|---|---|---|---|---|---|---|---|
| 1 | 30,000 | all | 70; 3,345 | 58% | 157,459 times | 2,043 | 1%; 48% |
| 1 | 42,000 | 25,179, and 1% were refused once | 1,396; 23,376 | 68% | 333,499 | 2,013 | 1%; 28% |
| 2 | 15,000 | all | 27; 85 | 99% | 0 | 2,974 | 3%; 32% |
| 2 | 25,000 | all | 35; 149 | 99% | 0 | 2,124 | 3%; 42% |
| 2 | 32,000 | all | 42; 159 | 99% | 131 | 1,852 | 3%; 30% |
| 2 | 45,000 | 35,756 | 463; 9,731 | 69% | 219,850 | 1,848 | 2%; 24% |

Seed 1 ran for 25 s a rate, straight after its set-up. Seed 2 ran on the same network, beside a `weft status` of all nodes every three seconds, whose cost is in its figures.

## The table
At 32,000 tx/s, the highest rate that was carried, unless it says otherwise.

| | Measured | The limit | How the limit is counted |
|---|---|---|---|
| Rate | about 35,000 | about 320,000 | A fifth of `peak` is one pool's swaps, in series, and a bare swap takes 13 to 18 µs. The cores alone would allow a million |
| A typical wait | 42 ms | 7 | Three round trips (witnesses, submission, Raft), a sync, and the runs |
| The slowest 1% | 159 ms | 7 | The same: no transaction needs more |
| CPU for each | 1,852 µs | 215 | One signature, the runs that the design needs, and each byte handled once, reasoned from profiles |

So the rate is a ninth of the limit, and the typical wait six times it.

**Phases,** in ms, of the transactions that went through the lane. The percentiles are estimates from buckets that are a factor of two apart.

| Phase | Half | 90% | 99% | The same at 45,000 |
|---|---|---|---|---|
| At the gateway: earlier nonces, the brake, the first run and its witnesses | 6.0 | 14 | 44 | **427; 5,003; 13,496** |
| Credit, the way to the lane, and its prediction | 7.9 | 25 | **109** | 56; 384; 943 |
| Ordering | **17.6** | 31 | 60 | 54; 112; 127 |
| Finishing | 1.6 | 8 | 27 | 26; 112; 232 |
| All | 40 | 85 | 198 | 460; 3,903; 12,586 |

**Machines,** in percent of their cores' time: the mean, and in brackets the worst machine.

| Role | Computing | In the kernel: sending and waking | Waiting for a disk | Stolen | Idle | Its busiest loop |
|---|---|---|---|---|---|---|
| Gateways | 19 (20) | 15 (15) | 0 | 8 (22) | 58 (43) | |
| The lane | 47 | 22 | 0 | 2 | 30 | 47 |
| Sequencers | 13 (15) | 18 (20) | 4 | 10 (27) | 55 (36) | 23, the rules |
| Relays | 8 (11) | 16 (18) | 3 | 3 (4) | 70 (64) | |
| Hosts | 19 (42) | 19 (29) | 1 | 7 (30) | 55 (37) | 32 |
| History | 23 | 3 | 0 | 0 | 74 | 56 |

**The machines mostly wait, even past the ceiling:** at 45,000 every role but the lane was at least half idle, and the lane 23%. So the cure is in how they coordinate.

## Why the last ones were last
- **Past the ceiling, they wait for the hosts' brake.** The stablecoin's replicas fell a second behind (`weft status` named group 381), with 2.7 cores at the runner, on machines that they share with 99 others. The brake then stops every gateway, and lets all go at once.
  A sender whose nonce is held back holds its later ones too: 15,500 of one gateway's 17,172 transactions were waiting for a nonce.
- **One slow machine is enough.** With seed 1, a machine of hosts lost 48% of its time, and 30,000 tx/s went stop-and-go for twenty seconds. The last five had a p99 of 103 to 179 ms. The set-up's backlog may have had a part in that; we did not record the hosts' lag.
- **Below the ceiling, they wait for the lane.** Its phase has the longest tail. With seed 2, 99% of the load went through it, where a little over half is usual. That fits a key that every payment reads and none writes, and that stays hot for two minutes after one blame: the share fell in the fourth load, about two minutes after the set-up. We did not look the key up.
- **Ordering is the largest part of a typical wait,** at 12 to 18 ms against two round trips and a sync. The sequencers' machines spend more time in the kernel than in the program, and lost up to 27%.

A wrong guess: that this build would repeat [the earlier runs](final-runs.md), which had 30,000 tx/s at a p99 of 120 ms and 1,459 µs. Those machines were chosen from 39 by a probe, so the two can't be compared. On one machine [the merge](the-merge.md) kept most of the gain.

## What follows
In this order: the brake and the busiest group, since they end the rate; taking steady calls out of the lane, since it makes the tail; and then the wake-ups, since the kernel takes as much as the programs on all but the lane and history.

## With forerunners: `8d4c7753`
[The runs](forerunners-on-separate-machines.md) had 304 cores. At 60,000 tx/s, the highest rate that was carried:

| | Before, at 32,000 | Now | The limit |
|---|---|---|---|
| Rate | about 35,000 | 60,000 to 70,000 | about 320,000 |
| A typical wait | 42 ms | 44 | 7, and a trip for the second run |
| The slowest 1% | 159 ms | 248 | The same |
| CPU for each | 1,852 µs | 1,497 | 215 |

| Phase, ms: half; 90%; 99% | The 76% that skip the lanes | The rest |
|---|---|---|
| At the gateway | 6.5; 29; **113** | 7.7; 34; 121 |
| The lane's prediction | | 11; 103; **278** |
| Held in the lane | | 4.3; 29; 63 |
| Ordering | **14**; 28; 47 | 15; 29; 49 |
| Finishing, with the second run | **13**; 29; 97 | 14; 31; 103 |

| Role, mean percent | Computing | In the kernel | Waiting for a disk | Stolen | Idle |
|---|---|---|---|---|---|
| Gateways | 28 | 19 | 0 | 9 | 42 |
| Lanes | 22 | 16 | 0 | 10 | 50 |
| Forerunners | 30 | 14 | 0 | 8 | 47 |
| Sequencers | 19 | 22 | 4 | 8 | 46 |
| Relays | 11 | 18 | 3 | 15 | 52 |
| Hosts | 17 | 16 | 0 | 12 | 52 |
| History | 32 | 6 | 0 | 0 | 62 |

The machines still mostly wait. What follows, in this order:
1. **The forerunners' lag, which ends the rate** while five of their cores idle. We have not found which chain they wait for there.
2. **The lanes' tail.** On the scripted network it is [a maker's burst over many books](awkward-traffic.md).
3. **Slow machines that nobody leaves:** a relay, whose hosts copy a peer, and a gateway, which keeps its clients.
4. **The second run's way,** from a sequencer through a relay to a forerunner, which takes as long as ordering.

## With slow machines left, and nonces sent ahead: `a34de3a0`
[The runs](the-targets-runs.md#the-last-runs) had 304 cores. At 45,000 tx/s for 15 s, the highest rate with a p99 within 100 ms:

| Phase, ms: half; 90%; 99% | The 79% that skip the lanes | The rest | `8d4c7753` at 45,000, where noted |
|---|---|---|---|
| At the gateway | 6.5; 15; 31 | 6.8; 16; 38 | |
| The lane's prediction | | 6.3; 24; 62 | 99%: 210 to 280 |
| Ordering | **12.5**; 20; 31 | 12.5; 19; 31 | |
| Finishing, with the second run | 3.9; 7.6; 15 | 4.0; 7.8; 15 | |
| All, as clients saw it | 29 and 80 at half and 99%, of both | | 42; 197 |

The machines differ, so the last column is no measure of the changes. At 60,000, gateways computed for 34% of their time and spent 20% in the kernel; hosts 18 and 16, and sequencers 23 and 21.
At 75,000 the busiest loops were history's runs (85%), one lane (79%), the rules (57%) and the gateways' pools (53%).

What follows, in this order:
1. **The drain of a backlog,** which turns each stall into seconds, and an overload into a collapse.
2. **One lane's loop,** which ends the rate while another lane idles, since families that share senders stay together.
3. **History's run loop and the rules,** which would end near 90,000 and 130,000.
4. **Wake-ups:** the kernel still takes over half as much as the programs.
