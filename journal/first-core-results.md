# The first core's results

Times are from the scheduled send to the final receipt, under open-loop load, from a cold start, with three replicas, fsync and TLS.
Pools are the real Uniswap V2. Unless a row says "unchecked", every receipt was compared with plain go-ethereum, and none differed.

This page has the figures from **one machine**, a quiet 32-core AMD EPYC virtual machine with 3 sequencers, 8 groups, 2 gateways and the load generator,
and [the table of all targets](#every-promise-and-target). [scale.md](first-core-scale.md) has those from **separate machines**: ten-minute runs, 400 groups, faults and rebuilds.

```sh
weft dev --dir D --groups 8 --gateways 2 &
weft bench --dir D --workload hot-pool --uniswap UNISWAP --rate 8000 --duration 8s
weft bench --dir D --workload hot-pool --uniswap UNISWAP --rate 5000 --duration 19s --split pool --event pause --at 2s --for 10s
```

## The main job, on one machine

`hot-pool`, 100,000 senders. Versions ran alternately, and all runs are shown.

| | Offered, tx/s | For | Carried | p50, ms | p99, ms |
|---|---|---|---|---|---|
| [baseline](baseline.md), `754e492` | 8,000 | 8 s | 5,005; 4,383; 3,897 | 199; 458; 376 | 6,423; 8,738; 10,403 |
| `cab7aac` | 8,000 | 8 s | all | 7.7; 8.6; 7.9 | 20.9; 26.1; 20.6 |
| `7345462` | 15,000 | 12 s | all | 10.9; 9.8; 9.8 | 47; 32; 39 |
| `50490cf`, in turn with it | 15,000 | 12 s | 12,638; all; all | 328; 11.0; 10.3 | 8,797; 65; 49 |
| `7345462` | 21,000 | 12 s | all | 16; 18; 13 | 206; 894; 160 |
| `50490cf`, in turn with it | 21,000 | 12 s | 16,508; 20,576; all | 231; 89; 18 | 7,785; 2,326; 137 |
| `69427b4` | 15,000 | 60 s | all | 11.1; 9.7; 9.2 | **97.7; 29.4; 23.8** |
| earlier: `bd7cb42` | 15,000 | 20 s | 10,750; all; 12,902 | 3,509; 18.6; 660 | 19,209; 1,565; 12,537 |
| earlier: `343f118` | 15,000 | 20 s | all | 17.5; 13.0; 22.3 | 454; 112; 186 |

The first runs of `50490cf` met a machine that was still losing CPU time, so they say little. 15,000 **holds** over a minute, once only just, with at most 25 void attempts in 900,000. The worst seconds, 347, 156 and 121 ms, were among the first
four, when hosts still interpret and record paths; a shorter run gives those more weight. Single runs of 8 s at `343f118`: 17,500 tx/s had p99 211 ms,
and 26 to 43 from the third second; 20,000 was carried, but took five seconds to catch up; 22,500 was not carried.

| At 15,000 tx/s, `69427b4`, three runs | CPU, µs/tx | Sent, B/tx | Largest process |
|---|---|---|---|
| gateways | 428 to 440 | 1,199 to 1,212 | 578 MiB |
| sequencers, which also relay | 313 to 320 | 10,007 to 11,384 | 772 MiB |
| hosts | 706 to 714 | 717 to 726 | 383 MiB |

2,000 `eth_call`s a second had p99 20.3 ms beside 12,000 tx/s and **36.0 ms** beside 15,000, which misses 25. Each is one run of 10 s at `69427b4`;
one at `9f585cf`, beside 15,000, had 244 ms.

Saturated with nothing but swaps, a tenth of which revert, the pool ran 15,084 and 17,700 a second in two runs at `9f585cf`. That is more than the bare
interpreter's 13,900 on one core (72 µs a swap, measured earlier), and 25 to 30% of a bare compiled trace's 59,630.

Other workloads, one run of 5 s each at `9f585cf`:

| | tx/s | p50, ms | p99, ms | Void attempts |
|---|---|---|---|---|
| `mint` | 2,000 | 12 | 22 | 0.7% |
| `order-book` | 2,000 | 36 | **110**; see below | 1.0% |
| `factory` | 2,000 | 17 | 39 | 0.7% |
| `dispatcher` | 2,000 | 14 | 38 | 0.5% |
| `one-sender`, through two gateways | 2,500 | 10 | 27 | none |
| `wallets` | 2,000 | 6 | 15 | 0.5% |
| `arbitrage` | 2,000 | 19 | 57 | 6.0% |
| `routes` | 2,000 | 8 | 50 | 0.1% |

The order book had become slower: a host urged the writers of a request's keys one after another. With that fixed (`85ad1d7`), on another machine of this size,
its p99 went from 97 ms to 30 to 42 in three runs, and its p50 from 35 to 17. The comparison below was not repeated.

### Beside anvil and geth

`scripts/compare.sh` at `4ddd5ec` took the three in turn, one run of 4 s at each rate. The peers had the small state on which they are
[fastest](peers.md). The table has the highest rate with p99 within 100 ms, and in brackets the p99 at the next rate.

| | anvil | geth | Weft |
|---|---|---|---|
| `hot-pool` | 4,000 (112 ms at 6,000) | 2,000 | **12,000** (207 ms at 15,000) |
| `mint` | 4,000 (109 ms at 6,000) | 2,000 | 4,000 (102 ms at 6,000) |
| `order-book` | **4,000** (135 ms at 6,000) | under 2,000 | 2,000 (265 ms at 4,000) |
| `factory` | 2,000 (275 ms at 4,000) | 2,000 | 2,000 (142 ms at 4,000, after a fix) |
| `dispatcher` | **8,000** | 2,000 | 4,000 (161 ms at 8,000) |
| `one-sender` | 8,000 | 4,000 | 8,000, after a fix; no more was tried |

The [two fixes](prediction.md) are `9f585cf`, and their figures are from a later run. Before them the factory collapsed at 4,000, and one
sender missed at 2,500. **On no part of `dynamic` does Weft hold more than anvil:** two are level and two are behind.

## Faults, on one machine

`scripts/faults.sh` at `9a86133`: `hot-pool` at 5,000 tx/s, one run for each event, which lasts 10 s. A p99 is that of the worst second. The plot is from `9f585cf`.
Bold figures miss their target. [The journal](gate.md#against-the-baseline) has the baseline's.

![p99 of the others, second by second](../docs/pictures/pause.svg)

| Group; paused, killed | The others' p99 while it is down, ms | While the backlog drains, ms | Backlog gone, s | Entries recomputed |
|---|---|---|---|---|
| a cold one | 17, 16 | 237, 137 | 1.5, 1.1 | 108, 76 |
| the busiest token's | 11, 11 | 127, 128 | 2.6, 2.5 | 8, 10 |
| the fee contract's | 80, 31 | 146, 149 | 2.6, 2.8 | 14, 10 |
| the hot pool's | 11, 12 | 126, 145 | 2.3, 2.5 | 18, 19 |

Nothing was refused. With no event, the worst second had 40 ms and nothing was recomputed.

| Event | Result | Target |
|---|---|---|
| a host of the pool's group killed; paused; ten times slower | everybody's p99 24; 65; 37 ms | 100 ms |
| the leader killed; a relay; a gateway | 46 and 90; 6; 9 ms without receipts | 1.5 s; 1 s |
| one sender burns the maximum gas 100 times a second; mispredicts 1,000 times | the others' p99 19 ms; 22 ms | 250 ms |
| the pool gets three times its best rate on top (`7345462`, three runs) | it kept 92%, 91% and 97% of 15,459, 18,931 and 17,082 tx/s. The others' p99 88, **145** and **123** ms; none of them was refused | 90%; 100 ms |
| `dynamic` at 2,000 tx/s; a cold group paused, the mint's, the factory's | the others' p99 **10.3 s**. Of the free ones: 186, 130 and 136 ms, then 189, **318** and 161 while the backlog drains, in **3.7**, 4.6 and 3.6 s; none refused | 250 ms; 2 s |
| a cold group down for ten minutes, a million senders (`7345462`, 20 cores) | the others' p99 64 ms while it is down. Afterwards 190 to 770 ms, but **up to 7 s** for 20 s, and **26 s** in one second; **one** was refused. Backlog gone in 150 s; a gateway took 1.6 GiB | 250 ms |

- **Overload.** The excess waits in a [lobby](overload.md), or is refused there. The best rate is measured just before, in a run of 3 s; three longer ones gave 18,000 to 20,700, of which the
  pool kept about four fifths. The generator shares the cores, and signs 55,000 transactions a second or more.
- **`dynamic`.** While the factory's next address or the dispatcher's next worker is in the paused group, whoever goes next touches that group, though afterwards only one
  turns out to have. The *free* ones are the others less those that the oracle shows would have touched it during the pause, and their senders' later nonces.
  [The journal](dynamic-under-a-pause.md) counts them part by part.
- **Ten minutes.** Past the bound clients get a retryable error that names the group. All 3.3 million transactions ran, with right answers. When the group returns, two million are
  owed, and the machine has no core to spare. We did not find what makes the 20 s so much worse than the rest. [The journal](overload.md#ten-minutes) has all four runs.

## Running for ever

`scripts/level.sh OUT` runs `hot-pool` at 1,000 tx/s with 50 `eth_call`/s and 30 s of retention, on 3 sequencers, 9 hosts and a gateway that share six cores.
**Its live state is bounded:** 500 senders and 100 contracts, about 46,000 values. Every receipt was checked. Figures are MiB for the average node: the
mean in five minutes, and the peak.

**30 minutes** at `3053520` ([plot](../docs/pictures/level-before.svg)). Disks and the gateway were level, but hosts' and sequencers' memory crept.

| Minutes | a sequencer's disk | a host's disk | a sequencer's memory | a host's memory | a gateway's memory |
|---|---|---|---|---|---|
| 0 to 5 | 61.9 (73.1) | 8.2 (10.9) | 180.6 (202.9) | 70.7 (76.5) | 114.8 (120.0) |
| 5 to 10 | 69.1 (74.6) | 9.5 (11.5) | 200.7 (205.3) | 78.0 (80.4) | 117.5 (117.6) |
| 10 to 15 | 69.2 (73.2) | 9.5 (11.1) | 202.5 (208.6) | 82.0 (84.6) | 118.9 (119.6) |
| 15 to 20 | 68.8 (73.0) | 9.5 (11.5) | 204.1 (209.1) | 85.1 (86.8) | 118.6 (118.9) |
| 20 to 25 | 69.3 (75.5) | 9.7 (11.5) | 208.8 (219.3) | 88.0 (90.2) | 119.2 (120.6) |
| 25 to 30 | 69.3 (74.9) | 9.6 (11.2) | 209.1 (214.1) | 90.0 (93.5) | 119.5 (119.9) |

Go's heaps were flat. Pebble allocates with `malloc`, and each thread's arena kept the most that it had ever held. Now there is one arena.
**30 minutes** at `642d33e`, on eight cores: everything is level from the tenth minute.

| Minutes | a sequencer's disk | a host's disk | a sequencer's memory | a host's memory | a gateway's memory |
|---|---|---|---|---|---|
| 0 to 5 | 63.5 (74.6) | 8.9 (13.2) | 181.8 (202.8) | 70.9 (75.1) | 117.2 (120.6) |
| 5 to 10 | 70.2 (74.8) | 10.4 (13.5) | 194.7 (199.7) | 75.0 (79.3) | 120.1 (120.6) |
| 10 to 15 | 70.4 (74.9) | 10.2 (13.5) | 193.8 (199.4) | 79.4 (81.7) | 119.9 (120.3) |
| 15 to 20 | 70.5 (77.4) | 10.4 (13.2) | 195.8 (201.9) | 79.6 (80.4) | 120.3 (120.7) |
| 20 to 25 | 71.0 (78.6) | 10.2 (13.3) | 193.8 (199.0) | 79.8 (81.0) | 120.8 (121.0) |
| 25 to 30 | 70.5 (74.8) | 10.5 (13.3) | 196.0 (201.9) | 79.7 (80.3) | 120.6 (120.7) |

![disk and memory of each role over 30 minutes](../docs/pictures/level.svg)

With 100,000 senders the contracts' state does grow, and two things with it. In two minutes at 1,000 tx/s a host's live keys went from 171,000 to 210,000, while
its history and results did not grow. A gateway's memory of keys filled up to its bound of 524,288, about 100 MiB of heap, and the process stayed near 300 MiB.

## Every promise and target

"Separate" figures are single runs: [scale.md](first-core-scale.md) has the worse ones too.

| | Measured | At | |
|---|---|---|---|
| P1 to P7 | [chaos](../docs/promises.md) and an [independent check](first-review.md) on separate machines | `cab7aac` | kept, but for P5 in the rows marked * |
| three workloads at 1,000 tx/s for a minute, and through kill -9 of everything | p99 16, 19 and 43 ms; `weft verify` found no mismatch | `6188744` | met |
| 1,904 state tests | none differs; 243 re-signed at the gas cap, 10 blob transactions refused | in CI | met |
| 10,000 simulated seeds | 10,000 with the real pool, at `586a8c2` | [journal](simulation.md) | met |
| separate, 32 groups: 25,000 tx/s for 10 minutes, under 1% void | p99 43 ms; 26 void in 15 million | `9681db0` | met |
| the same, p50 within 15 ms | 15.9 ms | `9681db0` | missed |
| one machine: 15,000 tx/s, and more than anvil and geth | p99 24 to 98 ms over a minute; in short runs 12,000 against 4,000 and 2,000 | `69427b4`, `4ddd5ec` | met |
| `dynamic`, each part at 2,000 tx/s | p99 22 to 42 ms | `9f585cf`, `85ad1d7` | met |
| the same, more than anvil | two parts level, two behind | `4ddd5ec` | missed |
| one sender at 2,500 tx/s | p99 27 ms | `9f585cf` | met |
| 2,000 `eth_call`/s within 25 ms | 20 ms beside 12,000 tx/s, 36 beside 15,000, 34 beside 25,000 | `69427b4`, `9681db0` | missed at full rate |
| the pool at 80% of the bare EVM | 108% of the interpreter or more; 25 to 30% of a compiled trace | `9f585cf` | met |
| a host within 1 GiB, a sequencer within 2 GiB, and flat | 865 and 1,678 MiB; the sequencer has no leak that we found, but swings by 600 MiB | `9681db0`, `4ddd5ec` | within, not flat |
| the others within 250 ms while a group is down and its backlog drains, `hot-pool` | at most 237 ms on one machine. Separate: 202 at 32 groups unless already behind; at 400, 136, and 484 in one drain | `9a86133`; `56de37d` on; `39f9d32` | met, but for that drain |
| the same on `dynamic` * | 10 s for the users of a factory or dispatcher whose next step is in that group. The rest: at most 186 ms while it is down, and 161 to 533 as the backlog drains | `9a86133`, `39f9d32` | missed |
| backlog gone in 30 s (hot pool) and 2 s (cold) | 2.5 and 1.5 s at 5,000 tx/s; 13.4 and 3.8 to 5.9 s at 25,000 | `9a86133`; `490362f`, `39f9d32` | cold missed at 25,000 |
| a group down for ten minutes * | the others' p99 64 ms, memory bounded, the error names the group. As the backlog drains, up to 26 s, and one was refused | `7345462` | met while down, missed after |
| one host lost or slow, within 100 ms | 24 to 65 ms; 67 to 103 at 25,000 tx/s | `9a86133`; `56de37d`, `39f9d32` | met, but for one second |
| the pool overloaded three times: it keeps 90%, the others 100 ms | one machine: 91 to 97%, and 88 to 145 ms. Separate, 2.2 times: 84%, and 271 ms | `7345462`, `39f9d32` | partly met |
| the leader killed: 1.5 s; floods: 250 ms | 46 to 200 ms; 19 to 76 ms | `9a86133`, `39f9d32` | met |
| 20 GB rebuilt at 25,000 tx/s: twice a plain copy, 1 GiB, p99 100 ms | 81 s against about 490; 506 MiB; 74 ms | `eed18bd` | met |
| disk and memory level off in 30 minutes | [level](#running-for-ever) from the tenth minute | `642d33e` | met |
| 400 groups: `hot-pool` and `steady` at 25,000 tx/s for 10 minutes | p99 71 and 64 ms; other runs fell behind then. The ceiling is now about 29,000 | `4ddd5ec`, `e0cabe7`; `39f9d32` | met |
| the same with a pause, a rebuild and the leader killed | all answers right; the others' p99 91 ms over the run | `39f9d32` | met |
| cost within 1.5 times from 25 to 400 groups | bytes 1.0 to 1.1; CPU 1.1 and 1.2, but relays 1.54 and hosts 1.8 | `8e4821f`, `39f9d32` | missed for those two |
| losing a relay or a gateway costs under a second | p99 135 and 104 ms in the worst second | `39f9d32` | met |
| an idle host: 50 MB, 0.5% of a core | 44 MB when new, 47 MiB after quiet load, 53 after heavy load; 0.28% | [journal](quiet-hosts.md) | missed after heavy load |
| a move holds traffic up for under 1 s | 112 ms | [journal](moves.md) | met |
