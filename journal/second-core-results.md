# The second core's first results

These are from before [the feed of updates](updates.md) and [the changes at the lease holder](holder.md). [The results](second-core-last-results.md) say how they were measured, and have the present figures.

**Figures from separate machines are single runs,** on virtual machines that lost up to a third of their time to neighbours. R varies by as much between runs.
"Earlier" means a commit shortly before `2c40401`, with other [rules for merging leases](leases.md). The journal has the first core's figures, from
[one machine](first-core-results.md) and from [many](first-core-scale.md).

## Real contracts, on separate machines

32 groups, on 3 machines each for sequencers, gateways and hosts, about 2 ms apart. Bold figures miss 100 ms. The first core held under 200 tx/s of `uniswap-v3`, an order book or an NFT drop.

| Workload | tx/s | Share of R | For, s | p50, ms | p99, ms | Void | At |
|---|---|---|---|---|---|---|---|
| `uniswap-v3` | 7,500 | 91% | 60 | 25 | 76 | 0.01% | earlier |
| `vaults` | 10,000 | 65% | 60 | 19 | 81 | 0.02% | earlier |
| `arbitrage-bots` | 8,000 | 58% | 60 | 20 | 74 | 0.02% | earlier |
| | 10,000 † | | 45 | 26 | 76 | 0.02% | earlier |
| `exchange-safes` | 8,000 | 73% | 60 | 32 | 99 | none | earlier |
| `entry-point` | 1,800 | 42% | 60 | 20 | 92 | none | earlier |
| `order-books` | 7,000 | 39% | 60 | 24 | **104** | 0.7% | earlier |
| `aave-v3` | 6,000 † | | 60 | 34 | **163** | 0.02% | earlier |
| | 5,000 † | | 50 | 38 | **3,317**: one stall of 5 s, unexplained | | earlier |
| `nft-drops` | 5,000; 7,000 | 50%; 64% | 60 | 22; 27 | **201; 1,479** | 0.9%; 2.8% | earlier |
| `v3-pool` | 8,000 †; 10,000 † | | 40; 60 | 24; 22 | 92; **205** | | earlier |
| `busy-sender` | 2,900 | 22% | 60 | 30 | **359** | | earlier |
| `one-market` | 9,000 | 114% | 30 | 31 | **2,440** | | earlier |
| `two-markets` | 10,000 | 93% | 30 | 40 | **4,604** | | earlier |
| `balancer-v2` | 4,000; 6,000 | 49%; 98% | 60; 45 | 17; 23 | 52; **139** | | earlier |
| `seaport` | 3,000; 5,000 | 40%; 69% | 60; 45 | 22; 44 | 78; **525** | | earlier |
| `uniswap-v3` | 5,880 of 7,500 ‡ | 107% | 60 | 190 | **27,000** | 0.1% | `2c40401` |
| `arbitrage-bots` | 10,000 † | | 45 | 54 | **609** | 0.1% | `2c40401` |
| `order-books` | 7,000 | 66% | 60 | 54 | **1,695** | 0.7% | `2c40401` |
| `aave-v3` | 5,000 † | | 50 | 66 | **245** | 0.01% | `2c40401` |
| `busy-sender` | 2,900 | 33% | 60 | 36 | **466** | 1.7% | `2c40401` |
| `one-market` | 6,000 ‡ | 76% | 60 | 36 | **456** | 0.7% | `2c40401` |
| `two-markets` | 3,300 of 10,000 † | | 45 | 34,000 | **129,708 got no receipt in time** | 1.2% | `2c40401` |

**Nothing held at `2c40401`.** Those machines were much slower: R fell by a third to a half, and set-up took over twice as long. We offered the same rates, and did not run an earlier commit beside it,
so we can't rule out that the last changes also cost something.

† Our script's time limit cut the check short. ‡ The script wiped the network before bench read the state back, so bench read zeros from the next, empty network, and reported thousands of mismatches.
The logs' times show that. Both workloads were then checked in full [on one machine](#one-machine).

`balancer-v2` and `seaport` were [held back](held-back-workloads.md): these are their first runs at speed, and nothing was tuned for them.

## 400 groups, on 37 machines

| Workload | Offered, tx/s | Carried | p50, ms | p99, ms | At |
|---|---|---|---|---|---|
| `market`, 60,000 contracts, 10 s | 25,000 | 24,900 | 29 | **869**, and about 105 from the eighth second | earlier; [other runs collapsed](leases.md) |
| `hot-pool`, 20 s | 25,000 | **14,500** | 220 | **21,900** | earlier; `43fd3cd` held this. [Why](loose-keys.md) |
| `hot-pool`, 15 s | 20,000 | **9,100** | 287 | **17,800** | `2c40401`, on the slow machines |
| `steady`, 15 s | 30,000 | **16,300** | 158 | **18,500** | the same |
| `hot-pool`, 40 s, with two faults | 12,000 | all | 31 | **451** | the same |

In the last run, a second's p99 was about 70 ms without a fault. It was 506 in the first second. When the lease holder was killed it was 1,415, 989 and then 228.
While a little-used group was paused for 10 s the others had at most 72, and 76 as it drained, in 2 s. None failed.

## One machine

32 cores, 8 groups, 2 gateways, real Uniswap V2, and no added round trip. Commits ran alternately, for 8 or 10 s, and all runs are shown. `22bb9c1` is an earlier commit of the second core.

| p99, ms | tx/s | `754e492` | `43fd3cd` | `22bb9c1` |
|---|---|---|---|---|
| `hot-pool` | 8,000 | 18,885; 10,082; 8,587 | 31; 19; 22 | 26; 24; 24, and beside the baseline 29; 26; 30 |
| `hot-pool` | 14,000 | | 52; 33; 28 | 68; **110; 141** |
| `steady` | 8,000 | | 17; 17; 16 | 18; 19; 19 |
| `steady` | 14,000 | | 32; 33; 23 | 25; 30; 23 |

With `--rtt 2ms`, at `22bb9c1`, in single runs of 10 s on a machine that was losing CPU time. In so short a run the cold start decides p99.

| Workload | tx/s | Share of R | p50, ms | p99, ms | Void |
|---|---|---|---|---|---|
| `market` | 8,000 | 52% | 17 | **118**; the longest wait was 7.3 s | 0.2% |
| `vaults` | 7,000 | 58% | 27 | **125** | 0.4% |
| `exchange-safes` | 6,000 | 53% | 27 | **156** | none |
| `aave-v3` | 4,000 | 61% | 29 | **247** | 0.1% |
| `arbitrage-bots` | 6,000 | 87% | 24 | **303** | 0.2% |
| `uniswap-v3` | 4,000 | 83% | 29 | **350** | 0.7% |
| `order-books` | 6,000 | 45% | 39 | **1,209** | **4.3%** |
| `nft-drops`, unchecked | 4,065 of 5,000 | | 246 | **3,284** | 0.7% |

At `2c40401`, on a quiet machine, for a minute each, with the state read back and `weft verify` clean: `uniswap-v3` **held** 4,000 tx/s, which is 58% of R, with p50 19 ms and p99 42. `one-market` held 4,000 too, which is 37% of R, with 18 and 55.
