# Results

A wait runs from the scheduled send to the final receipt, under open-loop load, with three replicas, fsync and TLS. Unless a row says otherwise, every receipt was compared with plain go-ethereum, and none differed.
R is the rate at which go-ethereum replays the same transactions on one core, with state in memory. A workload *holds* a rate if p99 stays within 100 ms. [bench.md](../docs/bench.md) has the commands, and [workloads.md](../docs/workloads.md) the traffic.

Figures are of `83ddbd3` unless they name another commit. That was before the fixes of [the numbered bugs](bugs.md#numbered-bugs), and those of 400 groups were not repeated. `3e7bb84` is the version before lanes. The journal has [its results](second-core-last-results.md),
with those of history, reads and senders, and [the first of lanes](lanes-first-results.md).

## What the fixes cost

One machine with 32 cores, `--rtt 2ms`, two gateways and a lane. Runs alternated with `5f19178`, which is before the fixes, and each cell has all three. No transaction failed, and no answer was wrong.

| | `5f19178` | `72e0aef`, with the fixes |
|---|---|---|
| **8 groups, 15 s from a cold start** | | |
| `hot-pool`, 10,000 tx/s: p99 | 67, 47, 134 ms | 35, 77, 63 ms |
| `market`, 4,000 tx/s: p99 | 47, 45, 44 ms | 42, 42, 45 ms |
| **4 groups and history, under `hot-pool`** | | |
| The token's group pauses for 8 s at 5,000 tx/s: the others' worst p99 meanwhile | 20, 20, 20 ms | 27, 21, 32 ms |
| The same, afterwards | 113, 121, 146 ms | 225, 139, 166 ms |
| The backlog is gone in | 1.7, 1.5, 1.6 s | 1.7, 1.5, 1.5 s |
| A host with 0.3 GB is rebuilt at 2,000 tx/s, in | 0.8, 0.8, 0.9 s | 0.9, 0.9, 1.0 s |
| The p99 of that run | 27, 26, 27 ms | 30, 31, 31 ms |
| 35 s at 5,000 tx/s with a retention of 10 s: p99 | 26, 27, 26 ms | 27, 27, 27 ms |
| CPU time of all the above, with their setup and check | 1,789, 1,770, 1,747 s | 1,801, 1,746, 1,840 s |

While a group is paused the others' worst p99 is about 6 ms higher, and afterwards about a third higher. A rebuild takes 0.1 s longer, and the p99 around it is 4 ms higher.
The medians of CPU time differ by 2%; three such pairs of runs at `5335368`, with fewer of the fixes, had 5%. The other differences are no larger than those between runs.
These runs are short and below the ceiling, and the copy fits in memory, so they say nothing of the highest rate or of a 20 GB rebuild. Each bug's page has its cost in availability and formats.

Two of those cases were run in the same way for the later fixes, up to bug 317. No difference is larger than those between runs. The first fix of bug 304 lies between the two tables, and is in neither comparison, nor are the fixes of bugs 316, 318 and 319.

| `hot-pool` | `2ae37aa` | `27c595e` |
|---|---|---|
| 8 groups, 10,000 tx/s: p99 | 187, 59, 45 ms | 79, 71, 81 ms |
| The token's group pauses for 8 s: the others' worst p99 meanwhile | 24, 31, 23 ms | 28, 25, 24 ms |
| The same, afterwards | 172, 202, 209 ms | 176, 239, 177 ms |
| The backlog is gone in | 1.7, 1.7, 1.6 s | 1.6, 1.6, 1.5 s |
| CPU time of both | 971, 959, 907 s | 941, 939, 927 s |

## 400 groups

37 virtual machines with 296 cores, 2 or 3 ms apart: 3 sequencers, a lane and a spare, 8 gateways, 4 relays, and 20 machines for 1,200 hosts. History is on, and there are a million senders.
Each run is on a new network, and 25,000 tx/s are offered. It has 1,000 contracts unless the row says 60,000, and only then were the gateways and the lane restarted just before the load. `weft verify` was not run.

**The machines decide much of this.** In every run, several lost a fifth to a half of their CPU time to neighbours. None was replaced. These are all the runs on this set of machines, and none had a failure or a refusal unless it says so.

### Without faults

| Workload | Commit | For | Stolen: lane; median | Carried | p50, ms | p99, ms | Each second's p99 |
|---|---|---|---|---|---|---|---|
| `hot-pool`, 60,000 | | **10 min** | 14%; 10% | 24,995 | 26 | 186 | Within 100 in 466 of the 600. After the first two, 20 were over 250, and the worst had 505 |
| `market`, 60,000 | | 60 s | 4%; 10% | 24,985 | 26 | 928 | 2,450 at worst in the first twelve, while it caught up. Then 63 to 219 |
| `hot-pool` | | 15 s | 2%; 6% | 24,982 | 19 | **90** | 128, then 33 to 93 |
| `hot-pool` † | `3e7bb84` | 15 s | | 15,281 | 149 | 14,331 | 10,086 and more; 11,868 resends |
| `hot-pool` | | 15 s | 9%; 10% | 24,921 | 52 | 350 | 87 to 434. Six gateways lost 18 to 49% |
| `hot-pool` | `3e7bb84` | 15 s | | 16,183 | 139 | 16,511 | 8,087 and more; 952 resends |

† Its check did not end. The last four runs alternated, and `3e7bb84` had gateways on the two lanes' machines too.

Over all roles, `hot-pool` takes 1,990 µs of CPU a transaction, and `market` 2,304: 574 in gateways, 114 in the lane, 213 in sequencers, 181 in relays, 1,159 in hosts and 63 in history.

### Faults, under `hot-pool`

"The others" are the transactions that neither touch the paused group nor wait for a nonce that does. Those that wait for such a nonce had a p99 of about 10 s.

| Event | Lane's stolen time | The others' worst second, ms | The backlog was gone in | Carried meanwhile |
|---|---|---|---|---|
| The pool's group pauses for 10 s | 8% | 122 | 11.2 s | 40,608 |
| | 4%; one gateway lost 55% | **445** | 10.7 s | 41,107 |
| The busiest token's group pauses for 10 s | 28% | 151 | **17.1 s, but the load had stopped after 14** | 30,770 |
| | 9% | 238 | 12.7 s | 39,219 |

| Event | Each second's p99, ms |
|---|---|
| The lane's, the leader's and a gateway's processes are killed, 7 s apart | 432, 657, 470 and 223 around the lane's end; 213 and 300 around the leader's; at most 64 after the gateway's. 125 were sent again |
| The same three are paused for 4 s, 8 s apart. The spare took over, and lost 25% of its time | 821, 742, 613 and 364 from the lane's pause; 828, 673, 408 and 161 from the leader's, and 644 and 970 when it woke. From just before the gateway's pause, 5,900 at worst, which counts its own clients and the nonces behind theirs. That backlog outlasted the load |

### Earlier builds, on other machines

These runs led to the last changes. The machines grew noisier during them, and the first four had 6 gateways.

| Run | Stolen, lane | Result |
|---|---|---|
| `hot-pool`, 60,000, for 25 s | 20% | p99 105 ms |
| The pool's pause; the token's | 0%; 5% | The others had 224 and 201 ms, and the backlogs were gone in 7.7 and 11.4 s. The first's state was not read back |
| `market`, 60,000, five runs of 20 or 25 s, two of them at 27,000 tx/s | 2 to 23% | None held. They carried about 21,000 to 27,000 during the load, with waits of 3 to 10 s. Three checks did not end |
| The three kills | 1% | 498 ms in the second of the lane's end, and at most 164 in all others. In another run our script killed two sequencers of three, and the network stopped |
| The three pauses | 16% | It began with a backlog, and had caught up four seconds after the lane's pause. 509 ms at the leader's, and 4,348 at the gateway's |

### Overload

No row here is at the last commit. Clients send again after 5 s, to any gateway, and also whatever is refused. None of these runs was checked.

| Where | Offered, for | Ceiling | Carried | Afterwards |
|---|---|---|---|---|
| 400 groups, `hot-pool`, with [a lane that we did not keep](running-ahead.md#a-batch-beside-the-loop) | 90,000, 30 s | about 45,000 | 15,000 to 40,000, and 6,700 at one point | 19,000 to 48,000. We stopped it with 1.6 million in flight |
| 18 cores, `hot-pool` | 40,000, 15 s | about 20,000 | 15,400 and 16,200 in two runs, where 20 s of it had given 8,300 | It drained in 38 s, after the load |
| 12 cores, `steady` | 32,000, 20 s | about 16,000 | 16,000, falling to 5,500 at worst | 13,900 while it drained, in 43 s. 262,000 were refused once or more |
| 12 cores, `nft-drops` | 16,000, 20 s | about 7,500 | 5,300 to 8,900 | 7,300 while it drained, in 39 s. None was refused |

So the rate no longer collapses, but resends take up to half of it. [The journal](overload.md) has the causes.

## Rebuilding a replica

At `9285c12`, on 20 machines with **32 groups** and 1,000 contracts, under `hot-pool` at 25,000 tx/s. Each run wiped another replica of one group with 20.7 GB. The seeds were computed to put the pool there. Nothing failed, and the digests were equal.

| Ready after | p99 of the run, ms | The worst second of the rebuild | Seconds of it over 100 ms | Direct answers checked; declined; wrong | Stolen: median; worst |
|---|---|---|---|---|---|
| 152 s, which was after the load | 161 | 325 | 24 of 135 | 628; 15,224; 0 | 9%; 22% |
| 85 s | 123 | 274 | 18 of 92 | 9,470; 8,404; 0 | 9%; 37% |
| 88 s | 105 | 153 | 11 of 98 | 9,720; 8,923; 0 | 7%; 19% |

The 15 s before each wipe were no better than the rebuild.

## Real contracts on one machine

These are of `6e87db7`. After it only [a review's findings](review.md#the-last-changes-to-credit-and-nonces) were mended.
One machine with 32 cores (AMD EPYC) that ran nothing else, a fresh one for each of the three series: 8 groups of 3, 3 sequencers, 2 gateways, no separate lane.
The two commits ran in turn, three times each, and each cell has the three runs in order. No run was dropped or repeated.
In all three series every receipt was checked, and there was no mismatch. A sample of 1,000 values was read back; the replay from genesis (`weft verify`) was left out.

```
weft bench --start weft --rtt 2ms --workload W --rate N --duration 6s --seed 1 --old-slots 100000 --state-checks 1000 --patience 10s --verify=false --json
```

No transaction failed. "Later" seconds are all but the cold first one. *Stolen* is the share of all cores' time over the whole command, with its setup and check, from `/proc/stat`.
Only `6e87db7` reports the share during the load itself, which is in brackets and is about four times as high. Compare the commits by the first figure.

| Workload | Offered | Commit | Carried, tx/s | p50, ms | p99, ms | Worst later second's p99 | Void, % | R | Stolen, % (during the load) |
|---|---|---|---|---|---|---|---|---|---|
| `uniswap-v3` | 4,700 | `3e7bb84` | 4,696; 4,694; 4,697 | 28; 26; 26 | 130; 151; 139 | 52; 49; 49 | 0.16; 0.13; 0.17 | 5,723; 6,092; 5,924 | 0.4; 0.6; 0.2 |
| | | `6e87db7` | 4,699; 4,703; 4,701 | 29; 20; 21 | **149; 161; 169** | 109; 44; 47 | 0.03; 0.05; 0.08 | 5,161; 6,211; 5,749 | 2.8; 0; 0 (12; 0; 0.1) |
| `order-books` | 10,000 | `3e7bb84` | 9,919; 9,910; 9,908 | 38; 37; 44 | 150; 204; 245 | 118; 221; 112 | 0.05; 0.14; 0.10 | 13,878; 13,910; 13,594 | 0.1; 0.1; 1.2 |
| | | `6e87db7` | 9,891; 9,919; 9,920 | 42; 34; 31 | 195; 210; 115 | **177; 219; 103** | **1.2; 0.71; 0.57** | 13,526; 13,605; 12,981 | 3.4; 0.2; 0.1 (12; 0.7; 0.3) |
| `nft-drops` | 6,800 | `3e7bb84` | 6,647; 6,667; 6,123 | 34; 42; 42 | 123; 255; 1,280 | 117; 343; 1,318 | 0.34; 0.70; 0.13 | 7,251; 9,520; 9,612 | 0.1; 0.1; 0.1 |
| | | `6e87db7` | 6,720; 6,724; 6,721 | 31; 28; 29 | 115; 90; 82 | 113; 108; 101 | **0.34; 1.3; 1.3** | 7,482; 9,649; 9,316 | 0.8; 0; 0.1 (3.0; 0; 0.2) |
| `arbitrage-bots` | 6,200 | `3e7bb84` | 6,160; 6,160; 6,160 | 23; 24; 24 | 517; 437; 533 | 199; 176; 224 | 3.8; 2.6; 2.5 | 8,832; 8,040; 8,495 | 0.1; 0; 0.1 |
| | | `6e87db7` | 6,160; 6,166; 6,157 | 18; 16; 17 | 241; 127; 137 | 52; 59; 59 | 1.2; 0.57; 0.45 | 8,470; 8,566; 8,335 | 0.6; 0; 0 (0.9; 0; 0.1) |
| `aave-v3` | 4,600 | `3e7bb84` | 4,653; 4,651; 4,653 | 25; 25; 26 | 125; 117; 130 | 50; 47; 58 | 0.03; 0.08; 0.05 | 6,403; 6,177; 4,978 | 0; 0; 0.2 |
| | | `6e87db7` | 4,653; 4,652; 4,656 | 22; 20; 21 | 165; 123; 133 | 51; 39; 49 | 0.01; 0.02; 0.01 | 6,059; 6,044; 5,680 | 0.1; 0; 0.1 (0.5; 0.1; 0.6) |
| `exchange-safes` | 8,300 | `3e7bb84` | 8,251; 8,264; 8,251 | 34; 38; 41 | 186; 569; 159 | 110; 479; 187 | 0; 0; 0.02 | 10,395; 10,114; 9,741 | 0.2; 0.6; 1.1 |
| | | `6e87db7` | 8,275; 8,254; 8,247 | 26; 30; 30 | 68; 79; 88 | 75; 79; 118 | 0; 0.01; 0.01 | 10,254; 9,704; 9,494 | 0; 1.2; 1.5 (0.1; 4.5; 6.3) |
| `entry-point` | 2,500 | `3e7bb84` | 2,094; 2,465; 2,290 | 561; 32; 238 | 1,449; 310; 1,128 | 1,466; 431; 1,239 | 0; 0; 0 | 3,364; 3,504; 3,263 | 1.5; 0; 0.3 |
| | | `6e87db7` | 2,461; 2,465; 2,294 | **263; 266; 525** | 477; 456; 698 | 494; 468; 709 | 0; 0; 0.03 | 3,014; 2,913; 3,179 | 0; 0; 1.0 (0.1; 0.1; 4.0) |
| `vaults` | 8,800 | `3e7bb84` | 8,678; 8,687; 8,680 | 29; 24; 25 | 165; 109; 159 | 153; 46; 52 | 0.31; 0.15; 0.33 | 11,499; 12,568; 12,342 | 1.6; 0; 0.2 |
| | | `6e87db7` | 8,697; 8,686; 8,692 | 19; 19; 19 | 79; 110; 124 | 36; 45; 39 | 0.01; 0.02; 0.01 | 11,397; 12,316; 12,586 | 0.4; 0.4; 0.3 (1.3; 1.5; 1.1) |

By the median run, `6e87db7` is better on `arbitrage-bots`, `exchange-safes`, `vaults` and the waits of `nft-drops`, level on `aave-v3` (p99 6% higher, p50 lower), and has a p50 that is 11 to 31% lower on all but `entry-point`.
It is more than 10% worse in `uniswap-v3`'s p99 (161 against 139 ms, from the cold first second), in the voids of `order-books` (0.71 against 0.10%) and `nft-drops` (1.3 against 0.34%), and, within the old commit's range, in `order-books`' worst later second (177 against 118 ms) and `entry-point`'s p50 (266 against 238 ms, though its p99 is less than half).
Neither commit holds `entry-point` at this rate, and only `exchange-safes` at `6e87db7` has a p99 within 100 ms in all three runs.

A pass over the eight took 179 to 191 s, in which the 32 virtual CPUs together waited for the host's for 31, 12 and 25 s (`3e7bb84`) and 62, 14 and 25 s (`6e87db7`).
A pass used 1,483, 1,423 and 1,487 CPU seconds against 1,312, 1,265 and 1,336, with the setup, the generator and the check.

### At saturation, with 10 ms

The same command with `--duration 4s --rtt 10ms`. The first rate counts the receipts that came in those 4 s. The second counts the transactions that did not fail, up to the last receipt.
A failed transaction is infinitely slow (∞). Every failure was the refusal "too many transactions of … are waiting", out of 35,891 sent.

| Workload | Offered | Commit | Carried during the load, tx/s | Up to the last receipt | p50, ms | p99, ms | Worst later second's p99 | Void, % | Failed | R | Stolen, % (during the load) |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `busy-sender` | 9,000 | `3e7bb84` | 2,183; 4,569; 3,638 | 378; 772; 411 | ∞; 2,231; ∞ | ∞; ∞; ∞ | ∞; ∞; ∞ | 1.7; 0.30; 0.90 | 21,982; 14,663; 20,854 | 7,692; 8,090; 7,197 | 1.8; 0.1; 0.1 |
| | | `6e87db7` | 7,406; 8,773; 8,245 | 7,688; 8,784; 8,380 | 773; 234; 542 | 865; 453; 687 | 876; 390; 697 | 0.48; 0.27; 2.0 | 0; 0; 0 | 5,895; 7,621; 7,090 | 1.0; 0.1; 0.6 (5.2; 0.5; 3.8) |
| `entry-point` | 4,000 | `3e7bb84` | 1,451; 1,778; 1,410 | 1,454; 1,863; 1,388 | 3,163; 2,607; 3,462 | 6,530; 4,501; 7,243 | 6,791; 4,542; 7,368 | 0; 0; 0 | 0; 0; 0 | 2,866; 3,202; 3,143 | 0.3; 0.9; 0.3 |
| | | `6e87db7` | **957; 1,001; 1,362** | 1,839; 1,689; 1,870 | **3,853; 4,340; 3,140** | 4,634; 5,404; 4,509 | 4,645; 5,413; 4,519 | 0; 0; 0.02 | 0; 0; 0 | 3,040; 3,390; 3,169 | 0.2; 0.4; 0.2 (0.4; 1.3; 0.6) |

On `busy-sender`, `6e87db7` carries 2.3 times as much during the load and fails nothing, where `3e7bb84` refuses 41 to 61% (that commit did better in [an earlier series](lanes-first-results.md#above-the-ceiling), with 4,815 to 5,215 tx/s and 2 to 38% failed).
**On `entry-point` it carries 31% less during the 4 s, and each of its runs is below all three of `3e7bb84`; its median p50 is 22% higher.**
It then drains faster, so that up to the last receipt its median rate is 26% higher and its p99 29% lower, both within the old commit's range.

### Against `754e492`, with no added round trip

`754e492` has no `--start`, `--rtt` or `--old-slots`, so **both commits ran on plain loopback, which hides the cost of round trips**, each load on a new network whose gateways were not restarted after the setup.
These figures can't be compared with those above. Each commit used its own generator, so the same seed gave slightly different loads (35,536 against 35,705 transactions, and 23,949 against 23,874).
`6e87db7` also runs a history node. `754e492` does not report R, and its voids are its gateways' counter over the transactions sent. No transaction failed.

```
weft dev --dir D --groups 8 --gateways 2
weft bench --dir D --workload W --rate N --duration 6s --seed 1 --senders 10000 --contracts 1000 --state-checks 1000 --patience 10s --verify=false --json
```

| Workload | Offered | Commit | Carried, tx/s | p50, ms | p99, ms | Worst later second's p99 | Void, % | R | Stolen, % |
|---|---|---|---|---|---|---|---|---|---|
| `steady` | 6,000 | `754e492` | 5,913; 5,912; 5,917 | 11.1; 8.8; 6.8 | 32; 28; 21 | 36; 25; 15 | 0.32; 0.17; 0.14 | | 6.0; 4.8; 1.0 |
| | | `6e87db7` | 5,944; 5,944; 5,946 | 7.3; 6.4; 6.0 | 30; 16; 15 | 25; 17; 14 | 0.07; 0.07; 0.05 | 22,977; 27,743; 29,911 | 0.2; 0; 0 |
| `hot-pool` | 4,000 | `754e492` | 3,987; 3,986; 3,985 | 7.1; 6.7; 6.6 | 19; 17; 18 | 20; 16; 18 | 6.0; 5.8; 5.3 | | 2.4; 1.2; 1.6 |
| | | `6e87db7` | 3,976; 3,975; 3,976 | 6.3; 6.0; 6.0 | 17; 16; 16 | 15; 14; 14 | 0.10; 0.16; 0.13 | 18,069; 22,358; 22,335 | 0; 0; 0 |

Both carry what is offered, and `6e87db7` is nowhere more than 10% worse: it has far fewer voids on `hot-pool` (0.13 against 5.8%), and a pass used half the CPU time (176, 168 and 161 s against 336, 337 and 342).
Its waits are lower too, but more CPU time was stolen in every run of `754e492`, so that difference is not established.

## The targets

| Target | Measured | |
|---|---|---|
| `hot-pool` holds 25,000 tx/s for ten minutes, from a cold start | All 15 million were carried and checked, where `3e7bb84` carries 16,000. But p99 was 186 ms, and 20 seconds were over 250. It held in one run of 15 s, on quiet machines | **missed** |
| `market` likewise | Carried for a minute. It took twelve seconds to catch up, and then had about 120 ms | **missed** |
| A ceiling of 32,000 | 39,000 to 41,000 while a backlog drained; 30,800 when the lane lost 28% of its time | met |
| The pool's pause: others within 250 ms, nothing refused, gone in 20 s | All three in one run of two. In the other, the others had 445 ms | in part |
| The token's pause | All three in one run of two. In the other, the load ended before the backlog | in part |
| A replica with 20 GB is rebuilt | In 85 to 152 s, with no stale answer, at 32 groups. p99 was 105 to 161 ms | in part |
| A lane, leader or gateway fails: 250 ms from the second second | Kills took up to three seconds to get there, and pauses up to four. A paused gateway holds up its senders' later nonces everywhere | **missed** |
| Twice the ceiling: 90% of it is carried, on four workloads | About 95% of `nft-drops`, 80% of `hot-pool` and `steady`, and half at 400 groups. None recovered within the load. `market`, and overload at one pool, were not run | **missed** |
| Each protocol holds 80% of R, and none is 10% worse than `3e7bb84` | In runs of 6 s, seven of eight carry it, but only `exchange-safes` is always within 100 ms with the cold second. `uniswap-v3`'s p99 is 16% worse, and `order-books` and `nft-drops` have more voids | in part |
| With 10 ms, 90% of what is carried with 2 ms | `busy-sender`: 8,200 against about 8,800 on another machine. `entry-point`: a third in its first 4 s. `exchange-safes`: 91% in one pair of runs of an earlier build | in part |
| `market` at 50,000 tx/s; a lane for each market; moving sets | There is one lane, and [its loop is the limit](running-ahead.md#what-limits-market), at an estimated 30,000 | not built |
| 2,300 µs of CPU a transaction on `market` | 2,304, with 60,000 contracts, in one run | just missed |
| 20,000 subscriptions cost at most 10% of p99 | On one machine, after the first 3 s: 21.1 to 21.9 ms against 20.6 for `steady` at 6,000 tx/s, and 29.0 to 30.9 against 28.4 for `uniswap-v3` at 3,000. Those are the runs with under 1% stolen, against the best without subscribers; with the cold start, one of the six is 26% higher. Events took at most 125 ms at p99, and none was lost. [The journal](subscriptions.md#measured) has every run | met |
| A core clearly smaller than 7,400 lines and 126 constants | About 8,300 lines. The largest package has 2,800, where it had 6,400 | **missed** |
| What a client sees is tested as strictly as before | Answers are. [Several bounds on waits are weaker](review.md#the-tests-that-changed-when-lanes-replaced-locks), and two tests skip | **missed** |
| Promises, checked independently | [Kept](review.md#on-the-last-commit). A second reviewer found a halt and two losses, which are mended | met |
| 200 chaos seeds; 10,000 simulated seeds; each planted bug is caught | 200 passed; 9,999 passed; one planted bug needs 1,805 seeds, and its test tries 500. [The details](review.md#on-the-last-commit) | in part |
| Alternating runs against `754e492` | Nowhere worse, with half the CPU time | met |
