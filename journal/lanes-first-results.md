# The first results of gateways and lanes

[The present results](results-of-the-first-release.md) have replaced these.

A wait runs from the scheduled send to the final receipt, under open-loop load, with three replicas, fsync and TLS. Unless a row says otherwise, every receipt was compared with plain go-ethereum, and none differed.
R is the rate at which go-ethereum replays the same transactions on one core, with state in memory. A workload *holds* a rate if p99 stays within 100 ms. [bench.md](../docs/bench.md) has the commands, and [workloads.md](../docs/workloads.md) the traffic.

The last commit that had changed the core was `0067b4d`. `3e7bb84` is the version before lanes, whose [last results](second-core-last-results.md) also have the figures of history, reads and senders.

## 400 groups

37 virtual machines with 296 cores, 2 or 3 ms apart: 3 sequencers, a lane, 6 gateways, 5 relays, and 22 machines for 1,200 hosts. History is on, and there are a million senders.
Each run is on a new network. It has 1,000 contracts unless the row says 60,000, and only then were the gateways and the lane restarted just before the load.

**The machines decide much of this.** In most runs several lost a fifth to a half of their CPU time to neighbours, and the lane's machine matters most. There were four sets, A to D. In set C, we replaced four machines that had lost over a fifth,
later gave the quietest the main roles, and lost seven more, which ended several runs before they had figures. We stopped one pause of the token there ourselves, to move the lane: it was draining at about 20,000 tx/s. In set A a lost machine spoiled another, which did not drain in time. "Early" is any build before `6f12bfd`; [the journal](lanes.md) has those that led to a change. † marks a run whose check was not seen to end.

### Without faults

| Workload | Commit | Set | Stolen: lane; median | Offered, for | Carried | p50, ms | p99, ms | Each second's p99 |
|---|---|---|---|---|---|---|---|---|
| `hot-pool` | **`0067b4d`** | D | 9%; 5% | 25,000, 15 s | 24,869 | 41 | 228 | 106 to 326 for seven seconds, then 59 to 79 |
| `hot-pool` | `3e7bb84`, on the same machines | D | 17% | 25,000, 15 s | 14,114 | 177 | 16,748 | 3,855 and more |
| `hot-pool`, 60,000 | **`0067b4d`** | D | 25%; 11% | 25,000, 60 s | 25,033 | 39 | 900 | 400 to 1,135 for ten seconds, then 54 to 208, mostly under 100 |
| `hot-pool` | `3aba2e6` | C | 0%; 2% | 25,000, 15 s | 24,999 | 23 | 130 | 252, 125, then 56 to 97 and one of 180 |
| `hot-pool`, 60,000 | `6f12bfd` | C | 24%; 7% | 25,000, 60 s | 24,709 | 33 | 229 | about 320 for three seconds, then 60 to 128. The last had 1,077 |
| `hot-pool` † | early | C | 12%; 6% | 25,000, 15 s | 24,941 | 56 | 638 | up to 841 for five seconds, then 83 to 139 |
| `hot-pool` † | early | C | 41%; 9% | 25,000, 15 s | 17,362 | 3,130 | 10,388 | |
| `hot-pool` † | early | A | | 36,000, 10 s | 35,792 | | | 48 to 63 and one of 156, after five seconds |
| `market` † | early | A | 0%; 4% | 25,000, 15 s | 24,923 | 39 | 252 | 51 to 463 |
| `market`, 60,000 † | `6f12bfd` | C | 25% | 25,000, 60 s | about 21,500; 55,210 failed | 61 | | tens of seconds |
| `market`, 60,000 † | `11ca974` | C | 20%; 6% | 25,000, 16 s | about 23,500 | 73 | 10,354 | |

`hot-pool` takes about 2,050 µs of CPU a transaction over all roles. `market` takes 2,350 with 1,000 contracts, and 3,200 with 60,000. In the runs that fell behind, the lane's loop was always busy.

### Faults, under `hot-pool` at 25,000 tx/s

"The others" are the transactions that neither touch the paused group nor wait for a nonce that does. No transaction failed. But where a backlog lasted, some sends that waited for a nonce at another gateway were refused with "nonce too high", and sent again.

| Event | Commit | Set | Lane's stolen time | The others' worst second, ms | The backlog was gone in | Carried meanwhile | Resends |
|---|---|---|---|---|---|---|---|
| The pool's group pauses for 10 s | **`0067b4d`** | D | 12% | 197 | 24 s, just after the load had stopped | 31,735 | 0 |
| | `3aba2e6`; a sequencer's machine was lost | C | 2% | 1,286 | 30 s, after the load | 25,434 | 95 |
| | `3aba2e6` | C | 42% | 318 | 38 s, after the load | 20,096 | 15,572 |
| | early | A | | 208 | 9.8 s | 41,031 | 0 |
| The busiest token's group pauses for 10 s | **`0067b4d`**; the state was not read back | D | 45% | 314 | 24 s, after the load | 22,131 | 4,104 |
| | early | A | 0% | 1,417 | 6.6 s | 50,036 | |
| | early; two runs † | B | 28% | | after the load | 21,000 to 27,000 | up to 827 |

In the pool's pause at `0067b4d`, those behind a nonce had a p99 of 16 s.

| Event | Commit | Set | Each second's p99, ms |
|---|---|---|---|
| The lane's, the leader's and a gateway's processes are killed, 7 s apart. There is no spare lane, so a gateway stands in | **`0067b4d`** | D, 17% stolen | 740 to 1,490 for ten seconds from the lane's end, which include the leader's. Then 552, 306, and at most 221 |
| The same † | early | A | 492 and 225 after the lane's; 98 after the leader's; at most 168 after the gateway's |
| The same three are paused for 4 s, 8 s apart | **`0067b4d`** | D, 36% of the lane's time stolen | About 1,100 before any fault. **When the lane resumed, the rate fell to about 7,000 for seven seconds,** and waits reached 20 s. The cause is not known |

### Overload

`hot-pool` was offered 64,000 tx/s for 30 s, and then 16,000 for 45 s, with clients that resend after 5 s, at `0067b4d` on set D. † It carried 34,000 to 39,000 for eight seconds, about 25,000 for eleven more, and **then mostly 5,000 to 19,000 for half a minute.**
It reached 45,000 to 71,000 for a while, but 326,000 were still in flight after 102 s, when we stopped it. The lane returned 10,000 offers a second, and had 10,800 set aside: probably early nonces. So a large backlog still makes transactions dearer.

## Real contracts on one machine, against `3e7bb84`

One machine with 32 cores (AMD EPYC) that ran nothing else: 8 groups of 3, 3 sequencers, 2 gateways, no separate lane, `--rtt 2ms`. The two commits ran in turn,
three times each, and each cell has the three runs in order. Every load lasted 5 s and began on restarted gateways, so the cold first second is a fifth of it and
mostly decides p99; the column beside it has the worst p99 of the four later seconds. No transaction failed, every receipt was checked, and there was no mismatch.
A sample of 20,000 values and the hosts' digests were checked too; the replay from genesis (`weft verify`) was left out.

```
weft bench --start weft --rtt 2ms --workload W --rate N --duration 5s --seed 1 --old-slots 100000 --state-checks 20000 --patience 10s --verify=false --json
```

| Workload | Offered | Commit | Carried, tx/s | p50, ms | p99, ms | Worst later second's p99 | Void, % | R |
|---|---|---|---|---|---|---|---|---|
| `uniswap-v3` | 5,200 | `3e7bb84` | 5,171; 5,180; 5,179 | 31; 30; 26 | 153; 208; 139 | 59; 60; 47 | 0.12; 0.37; 0.09 | 5,859; 6,031; 5,810 |
| | | `0739172` | 5,182; 5,159; 5,181 | 23; 27; 22 | 161; 217; 186 | 63; 66; 40 | 0.08; 0.18; 0.04 | 5,848; 5,940; 5,333 |
| `order-books` | 6,800 | `3e7bb84` | 6,764; 6,754; 6,765 | 30; 29; 29 | 194; 144; 150 | 87; 73; 63 | 0.24; 0.19; 0.22 | 12,978; 13,777; 13,303 |
| | | `0739172` | 6,754; 6,768; 6,766 | 30; 32; 30 | 157; 260; 174 | **209; 311; 323** | **8.5; 9.3; 10.8** | 13,614; 14,233; 13,751 |
| `vaults` | 7,000 | `3e7bb84` | 6,941; 6,938; 6,949 | 36; 24; 23 | 150; 124; 71 | 160; 127; 43 | 0.07; 0.53; 0.15 | 11,835; 10,318; 11,631 |
| | | `0739172` | 6,958; 6,959; 6,958 | 18; 16; 17 | 97; 62; 79 | 42; 35; 53 | 0.43; 0.51; 0.35 | 12,556; 10,860; 13,436 |
| `arbitrage-bots` | 7,200 | `3e7bb84` | 7,151; 7,154; 7,156 | 27; 38; 27 | 574; 1,165; 620 | 466; 1,123; 466 | 4.0; 6.0; 2.5 | 7,853; 7,301; 8,789 |
| | | `0739172` | 7,159; 7,162; 7,158 | 23; 18; 20 | 291; 196; 319 | 92; 43; 80 | 0.97; 1.9; 1.9 | 7,291; 7,437; 8,017 |
| `nft-drops` | 4,800 | `3e7bb84` | 4,769; 4,768; 4,765 | 27; 30; 29 | 63; 95; 179 | 57; 104; 199 | 0.13; 0.20; 0.20 | 9,398; 7,768; 8,392 |
| | | `0739172` | 4,557; 4,771; 4,242 | **243; 207; 635** | **889; 922; 1,912** | **919; 981; 2,063** | **27; 21; 24** | 8,368; 9,725; 9,630 |
| `exchange-safes` | 7,200 | `3e7bb84` | 7,133; 7,143; 7,149 | 31; 32; 28 | 112; 131; 101 | 63; 64; 53 | 0; 0; 0 | 10,311; 10,244; 10,504 |
| | | `0739172` | 7,150; 7,156; 7,154 | 25; 25; 25 | 58; 53; 62 | 45; 56; 53 | 0.01; 0.01; 0.10 | 10,530; 9,589; 10,887 |
| `aave-v3` | 4,400 | `3e7bb84` | 4,434; 4,429; 4,431 | 26; 26; 26 | 125; 129; 111 | 52; 45; 45 | 0.04; 0.03; 0.02 | 6,170; 5,594; 5,784 |
| | | `0739172` | 4,434; 4,443; 4,442 | 20; 21; 20 | 94; 125; 104 | 50; 46; 41 | 0.23; 0.30; 0.27 | 6,268; 5,775; 6,177 |
| `entry-point` | 2,100 | `3e7bb84` | 2,068; 2,067; 2,069 | 28; 29; 29 | 157; 151; 164 | 61; 46; 50 | 0; 0; 0 | 2,916; 3,262; 3,044 |
| | | `0739172` | 2,072; 2,072; 2,071 | 27; 25; 26 | 205; 164; 202 | 136; 46; 142 | 0.17; 0.09; 0.12 | 3,246; 3,194; 2,130 |

`nft-drops` and `order-books` were far worse at `0739172`. [That was changed](structures.md), and they were [run again](#after-the-last-changes).

The rates were chosen as 80% of an earlier R. Of the R measured here they are about 50% (`order-books`) to 95% (`arbitrage-bots`).
A pass over the eight took about 183 s, in which the 32 virtual CPUs together waited for the host's for 38, 46 and 14 s (`3e7bb84`) and 33, 23 and 78 s (`0739172`).
A pass used 1,390, 1,381 and 1,349 CPU seconds against 1,286, 1,275 and 1,271, with the setup, the generator and the check.

### Three more, at `6f12bfd`

The same command, on another machine of the same kind. None failed, every receipt was checked, and there was no mismatch.

| Workload | Offered | Commit | Carried, tx/s | p50, ms | p99, ms | Worst later second's p99 | Void, % | R |
|---|---|---|---|---|---|---|---|---|
| `market` | 8,300 | `3e7bb84` | 8,240; 8,213; 8,089 | 26; 24; 20 | 147; 109; 129 | 200; 126; 140 | 0.23; 0.44; 0.28 | 13,831; 13,229; 12,533 |
| | | `6f12bfd` | 8,251; 8,248; 8,244 | 19; 17; 19 | 66; 48; 69 | 74; 41; 55 | 0.29; 0.29; 0.38 | 13,849; 14,005; 13,692 |
| `balancer-v2` | 6,400 | `3e7bb84` | 5,952; 6,002; 5,367 | 96; 73; 151 | 2,970; 858; 4,524 | 3,057; 987; 4,256 | 0; 0.01; 0 | 5,758; 6,067; 5,678 |
| | | `6f12bfd` | 6,349; 6,360; 6,364 | 26; 24; 29 | 118; 390; 188 | 82; 61; 88 | 0; 0; 0 | 6,064; 5,949; 6,066 |
| `seaport` | 4,000 | `3e7bb84` | 3,971; 3,971; 3,965 | 56; 30; 37 | 266; 152; 168 | 250; 130; 174 | 0.04; 0.04; 0.07 | 5,207; 5,447; 5,041 |
| | | `6f12bfd` | 3,974; 3,969; 3,974 | 25; 28; 25 | 142; 130; 158 | 80; 97; 72 | 0.50; 0.52; 0.50 | 5,370; 4,614; 4,937 |

These rates are about 60%, 105% and 77% of R.

### Above the ceiling

The same command with `--duration 4s`, and `--rtt` as given. The first rate counts the receipts that came in those 4 s, the cold first second included.
The second counts the transactions that did not fail, up to the last receipt. A failure is a refusal, or no answer within `--patience 10s`; the two were not told apart.
No mismatch was found.

| Workload | RTT, ms | Offered | Commit | Carried during the load, tx/s | Up to the last receipt | Failed | Void, % |
|---|---|---|---|---|---|---|---|
| `entry-point` | 2 | 5,000 | `3e7bb84` | 2,192; 2,384; 2,127 | 2,196; 2,655; 2,011 | 0; 0; 0 | 0; 0; 0 |
| | | | `6f12bfd` | 2,872; 3,265; 2,679 | 3,171; 3,431; 3,006 | 0; 0; 0 | 0.07; 0.07; 0.13 |
| `entry-point` | 10 | 4,000 | `3e7bb84` | 1,789; 1,485; 1,528 | 1,930; 1,503; 1,377 | 0; 0; 0 | 0; 0; 0 |
| | | | `6f12bfd` | 858; 1,006; 888 | 1,387; 1,369; 1,338 | 0; 0; 0 | 0.04; 0.06; 0.23 |
| `exchange-safes` | 2 | 18,000 | `3e7bb84` | 8,031; 7,259; 5,970 | 4,643; 2,447; 4,164 | 10,874; 11,018; 12,738 | 0; 0; 0 |
| | | | `6f12bfd` | 8,866; 8,706; 8,197 | 5,150; 4,593; 5,090 | 12,750; 12,651; 11,940 | 0.06; 0.05; 0.11 |
| `exchange-safes` | 10 | 14,000 | `3e7bb84` | 4,090; 1,858; 3,934 | 3,094; 949 †; 2,570 | 7,113; 7,540; 8,015 | 0; 0; 0 |
| | | | `6f12bfd` | 7,388; 7,448; 7,075 | 3,536; 3,918; 3,497 | 6,759; 7,346; 7,005 | 0.20; 0.31; 0.16 |
| `busy-sender` | 2 | 12,000 | `3e7bb84` | 6,889; 7,745; 5,771 | 2,749; 8,505; 1,558 | 14,567; 0; 22,282 | 0.76; 0.61; 1.3 |
| | | | `6f12bfd` | 3,215; 3,515; 3,707 | 992; 1,046; 1,102 | 29,665; 28,449; 28,335 | 2.2; 1.2; 2.0 |
| `busy-sender` | 10 | 9,000 | `3e7bb84` | 5,215; 5,087; 4,815 | 2,893; 3,043; 552 ‡ | 722; 966; 13,726 | 0.46; 0.22; 1.9 |
| | | | `6f12bfd` | 1,665; 1,641; 1,889 | 399; 339 ‡; 448 | 22,200; 22,624; 21,293 | 0.55; 1.3; 1.7 |

† Stopped by a limit of 65 s before its receipts were checked, in the pass with the long wait for the host's CPUs (below). Disregard it.
‡ Stopped by the same limit; its report had every receipt checked, but the read-back of the state may not have ended.

`busy-sender` carried half as much at `6f12bfd` at 2 ms, and a third at 10 ms. [One cause was mended](early-nonces.md#the-window-starved-a-busy-sender), but these runs were not repeated. **`entry-point` is faster at 2 ms, but slower at 10 ms.**

A pass over these nine loads took 297 to 341 s, in which the 32 virtual CPUs together waited for the host's for 81, **588** and 67 s (`3e7bb84`) and 41, 49 and 54 s (`6f12bfd`).
So the second run of `3e7bb84` was disturbed in these two tables.

Not measured: `hot-pool`; `busy-sender` below its ceiling; the ceilings of `uniswap-v3`, `nft-drops`, `aave-v3` and `seaport`; subscribers; `two-markets` against `one-market`.

### After the last changes

The same command and kind of machine, with 2,000 values read back. None failed. The virtual CPUs waited for 19 to 62 s in a pass.

| Workload | Offered | Commit | p50, ms | p99, ms | Void, % |
|---|---|---|---|---|---|
| `nft-drops` | 4,800 | `3e7bb84` | 67; 32; 47 | 1,227; 116; 237 | 0.34; 0.44; 0.19 |
| | | `0067b4d` | 72; 28; 31 | 447; 93; 96 | **10.1; 2.6; 4.1** |
| `order-books` | 6,800 | `3e7bb84` | 31; 33; 39 | 152; 163; 188 | 0.16; 0.25; 0.16 |
| | | `0067b4d` | 38; 32; 37 | 150; 249; 178 | **5.0; 6.7; 4.4** |
| `busy-sender` | 5,000 | `3e7bb84` | 36; 33; 30 | 222; 162; 207 | 2.9; 1.5; 0.13 |
| | | `0067b4d` | 30; 32; 27 | 119; 130; 135 | 3.3; 2.4; 3.0 |
