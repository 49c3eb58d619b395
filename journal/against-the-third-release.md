# Against the third release

`d3692891` against `48af630c`, in three alternating runs of [`scripts/versus.sh`](../scripts/versus.sh), the release first. 32 virtual cores (AMD EPYC), 8 groups, 2 gateways, a lane, `--rtt 2ms` and a cold start.
`d3692891` made every load. Cells list the runs in order. One run of the release was cut off unchecked. In all others nothing failed, and every receipt was checked and right.

## Saturated and light

The cores waited for their host for 223, 24 and 5 s in the release's runs, and for 14, 2 and 12 s in ours.

| Workload | Build | tx/s | p50, ms | p99, ms | CPU, µs | Void, % |
|---|---|---|---|---|---|---|
| `hot-pool` | Release | 15,513; 19,678; 21,919 | 462; 365; 316 | 1,415; 922; 813 | 1,450; 1,229; 1,151 | 0; 0; 0 |
| | Now | 26,074; 30,473; 27,218 | 287; 243; 290 | 776; 619; 727 | 934; 831; 891 | 0; 0; 0 |
| `market` | Release | 13,205; 15,498; 17,443 | 134; 116; 102 | 3,331; 3,122; 3,060 | 1,656; 1,576; 1,429 | 0.06; 0.07; 0.13 |
| | Now | 24,937; 24,328; 24,901 | 216; 188; 294 | 2,102; 2,258; 1,200 | 1,015; 1,063; 1,017 | 0.08; 0.09; 0.06 |
| `peak` | Release | 15,075; 17,926; 17,226 | 399; 528; 554 | 1,661; 854; 998 | 1,515; 1,398; 1,454 | 0.06; 0.05; 0.03 |
| | Now | 24,656; 27,042; 26,337 | 265; 251; 222 | 1,571; 934; 1,685 | 1,023; 949; 964 | 0.33; 0.31; 0.48 |
| `hot-pool` at 2,000 | Release | 1,985; 1,985; 1,986 | 14.1; 13.2; 13.5 | 27.9; 25.5; 27.1 | 4,430; 4,193; 4,393 | 0; 0; 0.01 |
| | Now | 1,983; 1,985; 1,985 | 14.9; 14.1; 14.3 | 30.0; 27.2; 27.5 | 4,932; 4,624; 4,679 | 0; 0.01; 0.01 |

## Protocols and awkward traffic

**The host was very busy in the second and third pairs.** The cores waited for 93, 1,420 and 968 s in the release's runs, and for 54, 858 and 832 s in ours, against 1,300 to 1,700 s of work in each.
We have that wait only for whole runs. The release's second run looks quiet until `makers`, so that pair is probably uneven.

| Workload | Build | tx/s | p50, ms | p99, ms | CPU, µs | Void, % |
|---|---|---|---|---|---|---|
| `entry-point` | Release | 2,369; 2,727; 1,665 | 1,610; 1,273; 2,125 | 2,013; 1,809; 2,922 | 7,708; 6,365; 9,046 | 0; 0; 0.04 |
| | Now | 4,556; 1,890; 3,623 | 770; 1,772; 1,015 | 1,125; 2,618; 1,436 | 4,729; 7,106; 5,328 | 0; 0; 0 |
| `order-books` | Release | 10,948; 11,193; 7,481 | 353; 387; 517 | 933; 734; 1,171 | 1,940; 1,781; 2,163 | 0.83; 0; 0.04 |
| | Now | 15,153; 11,096; 8,190 | 213; 256; 390 | 627; 1,045; 1,220 | 1,396; 1,603; 1,869 | 0.02; 0.34; 1.00 |
| `nft-drops` | Release | 8,247; 8,641; 5,822 | 439; 457; 608 | 848; 817; 1,397 | 2,304; 2,272; 2,792 | 1.36; 0.35; 3.62 |
| | Now | 10,926; 7,831; 8,273 | 343; 479; 420 | 721; 906; 886 | 1,846; 2,156; 2,067 | 2.49; 4.97; 3.48 |
| `dynamic` | Release | 18,314; 22,369; 13,806 | 149; 107; 258 | 541; 544; 592 | 1,089; 1,007; 1,225 | 1.03; 0.13; 0.20 |
| | Now | 28,974; 8,553; 7,800 | 125; 400; 419 | 297; 973; 1,433 | 819; 1,460; 1,538 | 0.01; 0.01; 0.05 |
| `busy-sender` | Release | 7,653; 9,047; 5,734 | 534; 440; 707 | 934; 872; 1,300 | 2,628; 2,433; 3,025 | 0.03; 0.41; 0.70 |
| | Now | 12,210; 6,781; 5,362 | 321; 594; 695 | 552; 1,045; 1,549 | 1,826; 2,409; 2,782 | 0.06; 0.02; 0.33 |
| `cold-drops` at 10,000 | Release | 8,390; 9,924; 7,233 | 212; 80; 1,018 | 2,072; 175; 3,169 | 2,126; 1,701; 2,241 | 0.84; 1.72; 0.22 |
| | Now | 9,944; 8,986; 9,306 | 33; 165; 128 | 83; 1,397; 1,012 | 1,707; 1,838; 1,799 | 0.30; 0.51; 0.37 |
| `makers` at 10,000 | Release | 9,888; 7,975; 9,842 | 27; 49; 93 | 85; 2,426; 242 | 1,679; 1,842; 1,633 | 0.05; 0.01; 0 |
| | Now | 9,896; 5,561; 9,830 | 24; 3,289; 168 | 48; 6,990; 1,138 | 1,620; 1,899; 1,503 | 0; 0.67; 0 |
| `full-bundles` at 2,400 | Release | 898; cut off; 461 | 5,564; –; 14,361 | 11,490; –; 29,125 | 19,716; –; 28,394 | 0; –; 0 |
| | Now | 1,961; 1,388; 1,000 | 1,134; 3,053; 5,876 | 1,569; 5,049; 9,646 | 12,363; 14,561; 16,591 | 0; 0; 0 |
| `uniswap-v3` | Release | 7,306; –; – | 376 | 1,880 | 3,050 | 0.07 |
| | Now | 10,254; –; 6,529 | 331; –; 467 | 958; –; 1,769 | 2,309; –; 2,769 | 0.10; –; 0.06 |
| `vaults` | Now, first run | 17,639 | 122 | 1,105 | 1,344 | 4.47 |
| `arbitrage-bots` | The same | 13,289 | 206 | 1,083 | 1,414 | 0.46 |
| `aave-v3` | The same | 8,789 | 372 | 1,382 | 2,481 | 0 |

We gave each workload 70 s at most, which cut off that run of `full-bundles`, and began none after a run's third minute. So the last four lack runs, and `exchange-safes` has none.

### Four of them again, with `40a6b0c1`
The host was quiet but in the last pair, where the cores waited for 29 s in the release's run and 201 s in ours. Every receipt was right.

| Workload | The release, tx/s | Now | Ratio of the medians | p99 of the release, ms | Now |
|---|---|---|---|---|---|
| `dynamic` | 15,939; 21,261; 20,793 | 30,544; 29,437; 27,946 | 1.42 | 768; 362; 552 | 251; 288; 272 |
| `busy-sender` | 8,283; 8,975; 8,007 | 10,161; 11,518; 11,668 | 1.39 | 755; 831; 865 | 680; 755; 576 |
| `order-books` | 12,003; 11,492; 11,834 | 17,193; 18,782; 17,718 | 1.50 | 694; 773; 769 | 529; 730; 548 |
| `nft-drops` | 8,737; 8,570; 8,595 | 13,000; 12,159; **2,944** | 1.41 | 882; 823; 737 | 625; 820; **2,987** |

So these four are no slower on a quiet host. But the one run that met stolen time again fell to a quarter. The goals below are judged by the first series.

## The goals

| Goal | Medians | |
|---|---|---|
| Saturated `hot-pool`, `market` and `peak` carry twice as much | 1.38, 1.61 and 1.53 times | Missed |
| `order-books`, `dynamic` and `busy-sender` carry twice as much | 1.01, 0.47 and 0.89 times. In the quiet first pair 1.38, 1.58 and 1.60 | Missed |
| `entry-point` holds 2,500 bundles a second | 3,623, in a saturated run of 10,000. One run had 1,890 | Met by the median |
| No workload has a lower rate | Lower for `dynamic` and `busy-sender`; level for `order-books`, `nft-drops` and `makers`. None is lower in the first pair | Missed as measured; five workloads lack runs |
| No workload has a worse p99 | Saturated `peak`: 1,571 ms against 998. Light `hot-pool`: 27.5 against 27.1, and worse in each pair. On the busy host also `order-books`, `nft-drops`, `dynamic`, `busy-sender` and `makers`, which were all better in the first pair | Missed |

## What is open
- On the busy host our `dynamic` fell to under a third of its first run, twice, and the release's never below three quarters. That may be when the neighbours struck, or this design may suffer more from stolen time. We did not trace it.
- Saturated `peak` has six or more times the release's share of voids. We did not trace that, or its tail.
- An [earlier build](forerunners-on-separate-machines.md) was timed on another occasion, so the ratios can't be set side by side.
