# The second core's last results

These are of the gateway with locks and leases, which [lanes](lanes.md) have replaced.

A wait runs from the scheduled send to the final receipt, under open-loop load, with three replicas, fsync and TLS. Gateways start cold, on a million slots that they have not seen.
Unless a row says otherwise, every receipt was compared with plain go-ethereum, and none differed. R is the rate at which go-ethereum replays the same transactions on one core,
with state in memory. A workload *holds* a rate if p99 stays within 100 ms for a minute. Bold figures miss that. [bench.md](../docs/bench.md) has the commands, and [workloads.md](../docs/workloads.md) the traffic.

Figures are of `665465d`, or of `672eb3a`, which differs only in tests, comments and how a call waits for code. The journal has earlier ones: the [second core's first](second-core-results.md), and the first core's from
[one machine](first-core-results.md) and from [many](first-core-scale.md).

**Most figures are single runs on virtual machines, and those differ a great deal.** One set was 1 ms apart, and another 3 ms, with half the speed. R differed by up to 62% between two runs of a workload, so shares of it are rough.

## Real contracts, on one machine

26 cores for the network and the generator, 8 groups, 2 gateways, `--rtt 2ms`, a minute each. All runs are shown, and all had under 1% void.

| Workload | tx/s | Share of R | p50, ms | p99, ms | anvil at half that rate, for 5 s: p99 |
|---|---|---|---|---|---|
| `uniswap-v3` | 3,500 | 54% | 22 | 43 | 78 |
| `order-books` | 6,500 | 76% | 32 | 89 | **796** |
| `vaults` | 6,000 | 69% | 21 | 38 | 61 |
| `arbitrage-bots` | 5,000 | 54% | 20 | 71 | **118** |
| `market` | 8,000 | 77% | 22 | 91 | |
| `nft-drops` | 2,800; 5,000 | 45%; 92% | 21; 30 | 43; **186** | **1,298** at 1,400 |
| `exchange-safes` | 4,000; 6,000 | 35%; 77% | 20; 34 | 43; **123** | 99 at 2,000 |
| `aave-v3` | 2,300; 3,300 | 31%; 73% | 19; 24 | 92; **117** | 68 at 1,150 |
| `entry-point` | 1,250; 2,200 | 48%; 89% | 19; 79 | 32; **1,380** | |
| `balancer-v2` | 4,000 | 50% | 22 | **190** | **144** |
| `seaport` | 3,700 | 73% | 27 | **115** | |

`balancer-v2` and `seaport` were [held back](held-back-workloads.md): nothing was tuned for them.

## Real contracts, on separate machines

32 groups, on 3 machines each for sequencers, gateways and hosts, a minute each. These were slow machines, 3 ms apart. R was mostly measured while the generator ran the next load, which may have lowered it.

| Workload | tx/s | Share of R | p50, ms | p99, ms | Worst second's p99 | Void |
|---|---|---|---|---|---|---|
| `vaults` | 7,800; 10,000 | 83%; 102% | 31; 55 | 90; **503** | 158; 1,517 | 0.02%; 0.01% |
| `aave-v3` | 3,600 | 67% | 29 | 92 | 194 | 0.03% |
| `uniswap-v3` | 4,400; 7,500 † | 95%; 161% | 41; 104 | **107; 9,821** | 271; 17,818 | 0.01%; 0.4% |
| `exchange-safes` | 5,500 | 65% | 28 | **132** | 305 | none |
| `order-books` | 9,000 | 105% | 69 | **226** | 1,111 | 0.03% |
| `nft-drops` | 5,200 | 100% | 59 | **322** | 1,036 | 1.6% |
| `arbitrage-bots` | 7,000 | 111% | 32 | **543** | 1,329 | 0.6% |
| `entry-point` | 2,200 | 74% | 1,085 | **2,425** | 2,765 | none |
| `busy-sender` | 2,900 | 44% | 38 | **206** | 591 | 0.2% |
| `one-market` | 4,500 | 62% | 43 | **242** | 2,195 | 0.1% |
| `two-markets` | 8,100 | 139% | 318 | **9,102** | 12,264 | 1.0% |
| `balancer-v2` | 3,600 | 47% | 31 | **165** | 364 | none |
| `seaport` | 3,700 | 83% | 56 | **456** | 938 | 0.1% |

† Here and below: the machines were given up before this run's check had ended. Runs of `order-books` and `arbitrage-bots` at 10,000 were stopped half-way, when R showed that such rates were far above the target.

For `arbitrage-bots`, `busy-sender` and `one-market` it is the first one to three seconds that decide p99. `entry-point` and `two-markets` were at their ceilings.

The same shape did much better on fast machines, 1 ms apart. These runs are shorter, and of a build with tracing from just before `665465d`:

| Workload | tx/s | For, s | p50, ms | p99, ms | Worst second's p99 |
|---|---|---|---|---|---|
| `order-books` | 9,000 | 20 | 26 | 87 | 376 |
| `nft-drops` † | 7,000 | 20 | 29 | 95 | 131 |
| `busy-sender` | 2,900 | 15 | 14 | 79 | 95 |

## Many groups

400 groups are on 37 machines, 3 ms apart, half of which lost a fifth or more of their CPU time to neighbours.

| Workload | Groups; contracts | Offered, tx/s | For, s | Carried | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| `market` | 400; 60,000 | 15,000 | 600 | all 9 million | 18 | 65; the worst second had 432 |
| `market` | 400; 60,000 | 20,000 | 60 | all | 21 | **106**; 563 and 305 in the first two seconds |
| `market` † | 400; 60,000 | 25,000 | stopped at 70 | **about 21,000,** and falling | about 60 | **tens of seconds** |
| `market` †, on 16 faster machines, with tracing | 64; 1,000 | 25,000 | 20 | all | 18 | **492**; 38 to 94 from the fourth second |
| `hot-pool` | 400; 1,000 | 25,000 | 15 | **13,700** | 322 | **13,496** |
| the same at `43fd3cd` | | | | **15,400** | 530 | **15,074** |
| `hot-pool`, on 16 machines, shortly before `665465d` | 64; 1,000 | 25,000 | 10 | **23,400** | 69 | **2,283** |
| the same at `43fd3cd` † | | | | **19,100** | 359 | **7,595** |

The runs with 60,000 contracts have a million senders. When `market` fell behind, two of the six gateways held most leases, and had tens of thousands of transactions waiting for a core. The others forwarded to them without limit: see [the journal](holder.md).
`43fd3cd` once held `hot-pool` at 25,000 tx/s on better machines, warm. We have no such run of this version.

## Against earlier commits

An idle machine with 32 cores, 8 groups, 2 gateways, real Uniswap V2, and no added round trip. Commits ran alternately, for 10 s, and all runs are shown.

| p99, ms | tx/s | `754e492` | `43fd3cd` | `665465d` |
|---|---|---|---|---|
| `hot-pool` | 8,000 | **20,031; 12,918; 26,672** | 57; 23; 20 | 51; 43; 52, and beside the baseline 48; 34; 39 |
| `hot-pool` | 14,000 | | 61; 46; 37 | 80; 78; 52 |
| `steady` | 8,000 | | 17; 17; 17 | 32; 37; 34 |
| `steady` | 14,000 | | 23; 25; 25 | 40; 35; 42 |

**On these contracts the tail is about twice as long as at `43fd3cd`,** p50 is a tenth to a third longer, and the machine uses 12% more CPU. [The journal](updates.md#what-it-costs) has what we know of the cause.

## Faults and overload

32 groups on ten machines, 1 or 2 ms apart, and so at less than the 25,000 tx/s of the targets.

| Event | Load | Result |
|---|---|---|
| The holder of all leases is killed | `market`, 10,000 tx/s | p99 476 ms in that second, and at most 164 afterwards. None failed |
| Three floods from another machine, 100 requests a second for 5 s each: heavy transactions, BLAKE2F and heavy calls | `hot-pool`, 8,000, and 2,000 `eth_call`s a second | The worst second's p99 was 72 ms. The calls had 24.5 over the whole run |
| 20,000 more swaps a second at the pool, for 8 or 10 s | `hot-pool`, 8,000 | The pool carried about 10,000 a second, and 5,200 to 11,000 while it drained. The others' worst second had 461 ms in one run and 8.6 s in another. In a third, 3,100 of 440,000 failed. Those two had tracing on |

## Every target

| Target | Measured | |
|---|---|---|
| **Promises,** checked independently on separate machines | kept in both kinds of run at `907e5c4`. One bug was then fixed, and the run with partitions and power loss passed again at `672eb3a`: [the review](review.md) | met |
| 200 chaos seeds; planted bugs | all passed at `672eb3a`, and all were caught. Two weaker plants [are not](simulation.md) | met |
| 10,000 simulated seeds | 9,998 pass. In two, [a light call waits for over a second](review.md) at an overloaded gateway | **missed** |
| A reviewer tries to stop the network, get a wrong answer or starve others | no wrong answer; one crash of a gateway and about twenty ways to starve others are fixed, and [some are open](review.md) | in part |
| The reproducers; sizes, versions, time, removed nodes, health | they pass, and each has a test: [bugs](bugs.md) | met |
| A receipt by hash among 50 million, p99 50 ms | 1.9 ms from a folder, 6.9 from S3 on loopback; one contract's logs 167 and 221 ms; 350 to 690 bytes a transaction | met |
| History keeps up with 25,000 tx/s | it ran beside `market` for ten minutes at 15,000 tx/s, and for 20 s at 25,000 | shown only briefly |
| Ponder, Subsquid and `ethclient` | pass in e2e | met |
| Teams, upgrades and the operator's guide, on separate machines | worked at `22bb9c1`; the Dockerfile was not run | met |
| One machine, `--rtt 2ms`: half of R, under 2% void | five of nine hold it. Four held less, and missed at over 70% of R. Neither held-back workload held | in part |
| Twice what anvil holds | shown for three workloads, by runs of 5 s | in part |
| 32 groups: 80% of R, or 10,000 tx/s | only `vaults`. `uniswap-v3` had 107 ms at 95% | missed |
| `market` at 25,000 tx/s for 10 minutes | 15,000 held for ten minutes, with p99 65 ms. 20,000 had 106 for a minute, and 25,000 fell behind | missed |
| One sender at 2,500 tx/s | p99 206 ms for a minute on slow machines; 79 for 15 s on fast ones | missed |
| Two markets at nearly twice the rate of one | two carried 10,000 and one 6,000, but [neither held that](leases.md#gathering-and-ranks). We did not search for their limits | missed |
| `hot-pool` and `steady` no worse than `43fd3cd` | within 100 ms on one machine, but with twice the p99. On separate machines `hot-pool` carried 11% less in one pair of runs, and 22% more in another | **missed** |
| The most that one V3 pool holds | it carries 11,200 swaps a second on one machine. At an earlier commit, 8,000 had p99 92 ms for 40 s | measured |
| viem's and ethers' send and wait, p50 15 ms | at an earlier commit, viem 13 to 15 ms; ethers 93 to 100, of which 70 are its own delays | viem met, ethers missed |
| Half of 91 constants | 126 | missed |
| `steady` holds 50,000 tx/s | 20,000 had p99 97 ms for 12 s, with four gateways. On slow machines an earlier commit carried 15,000 of 28,000 | missed |
| 1,800 µs of CPU a transaction, on `hot-pool` at 400 groups | 1,850 at 64 groups. At 400, `market` at 15,000 tx/s took 3,470 | missed |
| Twice the ceiling keeps 90% of the best rate, and the others 100 ms | as little as 45% while it drains; the others 461 ms to 8.6 s | missed |
| A cold start, or a lease holder killed: 250 ms from the second second | met in the one kill, and by 4 of the 13 workloads on slow machines. `market` at 25,000 took 3 s or more | in part |
| A group paused for 10 s: the others within 250 ms | 76 ms at an earlier commit, at 12,000 tx/s, for a little-used group. Ten minutes down was not run | in part |
| Floods: others within 100 ms | 72 ms under three kinds on separate machines; 35 to 74 under seven on one machine, at an earlier commit | in part |
| 2,000 `eth_call`s a second, p99 25 ms | 24.5 ms beside 8,000 tx/s, over a whole run and not in its worst second | in part |
| 100 million senders in 2 GiB | 1,724 MiB, on one sequencer without execution; a new one joined in 37 s | met, on that rig |
| Switching off each admission mechanism | [57 rules](switching-off.md), on a scripted network: each was missed | met, on that rig |
| The 20 GB rebuild under `market` | | not run |
