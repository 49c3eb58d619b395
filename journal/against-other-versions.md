# Against other versions, anvil and geth

Four series with [`scripts/versus.sh`](../scripts/versus.sh), each on a fresh machine with 32 virtual cores (AMD EPYC) that ran nothing else, though its host had other tenants.
Each series has three alternating runs, the other side first, and no warm-up. None was repeated. Cells list the runs in order, and ratios are of medians.
The newer build made every load, on the same machine. In every run nothing failed, and every receipt was checked and right.

Unless a section says otherwise, Weft has 8 groups, 2 gateways, a lane, `--rtt 2ms` and a cold start. CPU is the nodes' time for each transaction. A saturated run keeps 8,000 transactions in flight (4,000 for the protocols), so its waits are mostly queueing.

## The third release

`48af630c` against `4b4b937e`. The cores waited for their host for 51, 23 and 6 s in the release's runs, and for 9, 4 and 24 s in ours, against 1,700 to 2,400 s of work in each.

```sh
NODES=path/to/that/weft scripts/versus.sh saturated light
NODES=path/to/that/weft WORKLOADS="dynamic busy-sender order-books nft-drops entry-point" scripts/versus.sh protocols
```

| Workload | Build | tx/s | Ratio | p50, ms | p99, ms | CPU, µs | Void, % |
|---|---|---|---|---|---|---|---|
| `hot-pool` | Release | 16,329; 21,880; 22,193 | | 431; 329; 317 | 1,320; 765; 780 | 1,461; 1,160; 1,144 | 0; 0; 0 |
| | Now | 28,351; 31,866; 29,879 | 1.37 | 265; 240; 260 | 623; 594; 658 | 878; 790; 841 | 0; 0; 0 |
| `market` | Release | 16,153; 16,070; 17,136 | | 142; 159; 117 | 4,426; 3,341; 2,838 | 1,502; 1,501; 1,459 | 0.06; 0.10; 0.08 |
| | Now | 25,509; 24,747; 24,214 | 1.53 | 242; 236; 181 | 1,523; 1,952; 2,901 | 1,002; 1,042; 1,057 | 0.15; 0.07; 0.20 |
| `peak` | Release | 16,609; 16,552; 17,997 | | 267; 254; 521 | 1,431; 1,291; 911 | 1,481; 1,491; 1,399 | 0.06; 0.05; 0.06 |
| | Now | 27,214; 28,336; 25,754 | 1.64 | 247; 226; 286 | 1,084; 1,379; 706 | 940; 911; 985 | 0.53; 0.29; 0.31 |
| `dynamic` | Release | 22,052; 23,294; 24,004 | | 132; 109; 129 | 515; 544; 428 | 1,010; 994; 946 | 0.02; 0.26; 0.20 |
| | Now | 32,461; 31,037; 25,516 | 1.33 | 111; 111; 134 | 245; 288; 344 | 747; 776; 901 | 0.01; 0.01; 0.04 |
| `busy-sender` | Release | 9,246; 9,196; 9,544 | | 434; 447; 427 | 836; 767; 801 | 2,392; 2,416; 2,392 | 0.03; 0.01; 0.02 |
| | Now | 12,688; 11,903; 10,251 | 1.29 | 311; 321; 376 | 550; 610; 686 | 1,808; 1,919; 2,044 | 0.02; 0.06; 0.07 |
| `order-books` | Release | 12,496; 11,925; 12,739 | | 338; 346; 324 | 667; 822; 672 | 1,676; 1,748; 1,669 | 0.65; 0.82; 0.89 |
| | Now | 19,094; 18,748; 17,730 | 1.50 | 157; 150; 170 | 522; 556; 555 | 1,238; 1,267; 1,306 | 0.68; 0.25; 0.02 |
| `nft-drops` | Release | 8,755; 9,319; 9,423 | | 436; 398; 407 | 842; 688; 747 | 2,271; 2,076; 2,137 | 0.68; 0.03; 0.16 |
| | Now | 13,061; 13,606; 12,240 | 1.40 | 274; 270; 304 | 610; 637; 624 | 1,661; 1,665; 1,795 | 5.93; 2.49; 2.85 |
| `entry-point` | Release | 2,586; 2,686; 2,724 | | 1,333; 1,309; 1,298 | 1,909; 1,819; 1,786 | 6,959; 6,372; 6,377 | 0; 0.19; 0.02 |
| | Now | 5,761; 5,410; 5,015 | 2.01 | 595; 650; 695 | 934; 994; 1,067 | 4,183; 4,397; 4,623 | 0; 0; 0 |
| `hot-pool` at 2,000 | Release | 1,985; 1,986; 1,985 | | 13.3; 13.0; 12.8 | 26.1; 24.9; 24.8 | 4,092; 4,012; 3,993 | 0; 0.01; 0.01 |
| | Now | 1,985; 1,985; 1,985 | | 14.3; 14.3; 14.6 | 28.4; 27.9; 28.4 | 4,103; 4,063; 4,213 | 0.01; 0; 0 |

In every saturated workload our slowest run beats the release's fastest, and our median p99 is lower. For `market` and `peak` the ranges of p99 overlap.

What is worse or missed, none of it traced:
- Light `hot-pool` waits longer in every pair: p50 14.3 ms against 13.0, and p99 28.4 against 24.9.
- Saturated `market` has a higher p50: 236 ms against 142.
- More attempts are void: 2.85% against 0.16% in `nft-drops`, 0.31% against 0.06% in `peak`, and 0.15% against 0.08% in `market`.
- The [goal](against-the-third-release.md#the-goals) of twice the rate is missed for all six workloads that it names. `entry-point` meets its 2,500 in every run.
- The other five protocols and the awkward traffic were not run. Nor did `4b4b937e` meet a busy host, where [an earlier build](against-the-third-release.md#what-is-open) fell to a quarter of its rate.

## The last changes

`6679d5ed` against `8fa52577`, with `saturated light`. The 67 commits between them include the work on machines that lose time to their neighbours. The question was whether they cost anything on a quiet one.

**The first run of `6679d5ed` met a very busy host.** The cores waited for 2,379, 3 and 33 s in its runs, and for 2, 5 and 12 s in those of `8fa52577`. So only the last two pairs are even, and the ratios here are theirs.

| Workload | Build | tx/s | Ratios | p50, ms | p99, ms | CPU, µs | Void, % |
|---|---|---|---|---|---|---|---|
| `hot-pool` | Before | 5,175; 29,896; 27,807 | | 1,323; 257; 285 | 5,163; 685; 656 | 1,989; 825; 882 | 0; 0; 0 |
| | After | 30,994; 31,814; 32,570 | 1.06; 1.17 | 247; 244; 241 | 535; 543; 534 | 789; 798; 778 | 0; 0; 0 |
| `market` | Before | 12,444; 24,468; 22,808 | | 495; 246; 247 | 2,271; 1,404; 1,767 | 1,384; 1,022; 1,071 | 0.34; 0.03; 0.06 |
| | After | 24,406; 23,767; 23,848 | 0.97; 1.05 | 192; 268; 296 | 2,115; 1,478; 1,018 | 1,015; 1,070; 1,054 | 0.12; 0.06; 0.05 |
| `peak` | Before | 23,692; 25,378; 25,060 | | 310; 296; 277 | 937; 863; 951 | 1,036; 993; 997 | 0.46; 0.38; 0.40 |
| | After | 25,169; 25,348; 24,977 | 1.00; 1.00 | 292; 307; 294 | 880; 788; 1,388 | 985; 1,004; 1,012 | 0.42; 0.30; 0.46 |
| `hot-pool` at 2,000 | Before | 1,986; 1,984; 1,986 | | 14.5; 14.4; 14.4 | 29.6; 30.0; 28.6 | 4,456; 4,723; 4,652 | 0.01; 0.01; 0.02 |
| | After | 1,985; 1,984; 1,983 | | 14.6; 14.8; 14.5 | 29.0; 29.4; 29.1 | 4,137; 4,380; 4,184 | 0; 0.01; 0.02 |

`hot-pool` gained a little, and light load takes a tenth less CPU, for 0.2 ms more at p50. `market` and `peak` are level. The series says nothing of what the changes gain on a busy host.

## Anvil and geth

`versus.sh anvil geth` against `versus.sh small` at `c8754249`. It differs from `4b4b937e` in its programs only by [the cure of bug 580](bug-580-first-transactions-at-the-brake.md).
All ran `hot-pool` with 1,000 senders and 100 contracts, for 4 s at each rate. Anvil 1.7.1 and geth 1.17.10 had [their best settings](peers.md), and a new node for each rate. Weft's rates shared one network, in rising order.

Anvil keeps one copy in memory. Weft keeps three on disk and pays 2 ms for each round trip, but it also took far more of the machine: about 14 cores over a run, the generator included, against 3.5.
The cores waited for under 1 s in the peers' runs, and for 29, 5 and 11 s in Weft's.

| | Offered | Carried, tx/s | p50, ms | p99, ms |
|---|---|---|---|---|
| geth | 1,000 | 994; 994; 994 | 18; 21; 19 | 35; 52; 40 |
| | **1,500** | 1,489; 1,486; 1,486 | 26; 28; 43 | 50; 63; 76 |
| | 2,000 | 1,940; 1,981; 1,971 | 152; 58; 112 | 263; 109; 230 |
| | 3,000 | 2,372; 2,296; 2,494 | 1,077; 1,179; 867 | 1,911; 2,116; 1,511 |
| | 4,000 in flight | 2,747; 2,548; 2,958 | 1,447; 1,507; 1,345 | 1,512; 2,754; 1,384 |
| anvil | 3,000 | 2,969; 2,968; 2,956 | 44; 44; 44 | 68; 72; 73 |
| | **4,000** | 3,925; 3,933; 3,928 | 48; 49; 49 | 105; 94; 77 |
| | 5,000 | 4,944; 4,919; 4,934 | 51; 52; 59 | 89; 107; 173 |
| | 6,000 | 5,823; 5,795; 5,848 | 66; 61; 62 | 199; 195; 166 |
| | 8,000 | 6,841; 6,608; 6,870 | 210; 339; 185 | 712; 899; 680 |
| Weft | 8,000 | 7,917; 7,925; 7,935 | 25; 17; 17 | 80; 41; 39 |
| | **16,000** | 15,693; 15,758; 15,745 | 28; 20; 21 | 99.7; 46; 51 |
| | 24,000 | 20,223; 23,638; 23,548 | 263; 30; 45 | 1,071; 102; 131 |
| | 32,000 | 20,464; 23,544; 22,659 | 903; 297; 384 | 2,735; 1,644; 1,877 |

Bold is the highest rate tried whose median p99 is within 100 ms. Weft's is 4 times anvil's and 11 times geth's. At their most, Weft carried 3.4 times as much as anvil and 8.6 times as much as geth.

## The first version

[`754e492`](baseline.md) against `4b4b937e`, with `FIRST_VERSION=1 versus.sh small`: the same small `hot-pool`, and for both **no lane, no added round trip and a warm start**. Each rate has a new network, and a run ends once p99 is over 300 ms.
That suite stops at 8,000, so `4b4b937e` then ran three higher rates on one more network of that shape:

```sh
DURATION=4s FLAGS="--seed 1 --state-checks 1000 --patience 10s --measure-r=false --senders 1000 --contracts 100" \
	scripts/peers.sh weft hot-pool 16000,24000,32000
```

The cores waited for 6, 10 and 9 s in the first version's runs, and for 24, 2 and 7 s in ours.

| | Offered | Carried, tx/s | p50, ms | p99, ms | CPU, µs | Void, % |
|---|---|---|---|---|---|---|
| First | 1,000 | 996; 997; 997 | 5.0; 5.2; 4.6 | 11.1; 11.7; 10.1 | 9,742; 9,917; 9,203 | 4.2; 4.1; 3.5 |
| | 2,000 | 2,000; 2,002; 2,000 | 5.7; 6.1; 5.6 | 15.3; 17.3; 18.6 | 7,579; 7,754; 7,141 | 9.1; 9.2; 8.3 |
| | **4,000** | 3,975; 3,982; 3,982 | 9.0; 7.8; 7.7 | 65; 24; 26 | 5,462; 5,442; 5,567 | 12.9; 12.6; 13.3 |
| | 6,000 | 4,235; 5,949; 4,192 | 57; 18; 579 | 2,039; 122; 2,795 | 5,017; 4,064; 5,369 | 20.1; 18.8; 26.9 |
| | 8,000, second run only | 3,144 | 2,440 | 7,177 | 5,952 | 18.9 |
| Now | 1,000 | 996; 997; 996 | 5.6; 5.9; 5.9 | 21.5; 13.9; 13.7 | 5,641; 5,812; 5,817 | 0.10; 0.08; 0.08 |
| | 2,000 | 2,002; 1,998; 2,001 | 6.2; 6.6; 6.5 | 18.6; 15.4; 15.6 | 3,555; 3,733; 3,740 | 0.01; 0.05; 0.04 |
| | 4,000 | 3,981; 3,981; 3,981 | 7.7; 7.4; 7.4 | 23; 17; 16 | 2,466; 2,484; 2,540 | 0.02; 0.01; 0.01 |
| | 6,000 | 5,975; 5,973; 5,973 | 8.5; 8.4; 8.0 | 34; 21; 18 | 2,070; 2,081; 2,014 | 0.02; 0.02; 0.01 |
| | 8,000 | 7,940; 7,957; 7,966 | 9.1; 8.5; 8.7 | 32; 20; 20 | 1,883; 1,758; 1,817 | 0.01; 0.02; 0.01 |
| | 16,000 | 15,828; 15,814; 15,811 | 14; 11; 10 | 112; 30; 32 | 1,403; 1,338; 1,300 | 0; 0; 0 |
| | **24,000** | 22,153; 23,829; 23,870 | 139; 20; 20 | 578; 99; 93 | 1,126; 1,012; 997 | 0.05; 0.01; 0.01 |
| | 32,000 | 19,961; 27,493; 26,957 | 1,131; 240; 280 | 2,471; 795; 1,046 | 1,147; 915; 925 | 0.05; 0.04; 0.04 |

The bold rate is 6 times the first version's, narrowly: one run in three missed 100 ms even at 16,000. At 4,000 a transaction takes 45% of the CPU that it did.
At 1,000 the first version answers sooner: p50 5.0 ms against 5.9, and p99 11.1 against 13.9. At 2,000 its p50 is still lower.
