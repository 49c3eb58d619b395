# Trade-offs built both ways

Commit `a41782f` has the other side of both; `aed6980` is its parent. They ran alternately, three times each, on a quiet
32-core machine with 8 groups and 2 gateways, from a cold start, with every answer checked. Each workload feels only one
of the two changes: `hot-pool` takes next to no leases, and `mint` has one participant, but for a sender's first transaction.

## Every participant runs the entry, or one runs it and the others adopt

`hot-pool` on real Uniswap V2, 8,000 tx/s for 7 s:

| | p50, ms | p99, ms | hosts' CPU, µs/tx | hosts send, B/tx |
|---|---|---|---|---|
| everyone runs | 16.6, 12.8, 12.1 | 170, 79, 77 | 1,750, 1,652, 1,648 | 1,693, 1,557, 1,546 |
| the lead runs | 11.3, 9.6, 9.0 | 25, 29, 19 | 1,391, 1,368, 1,345 | 7,640, 7,657, 7,599 |

**Adopting was kept, at first.** We expected it to lose, and built it only because it had to be measured: with a swap at 15 µs, running
it seemed cheaper than receiving it. That overlooked the cold start. Twelve hosts each interpreted and recorded every path, and
the slowest of them set the pace for whoever needed its keys. By the sixth second the two are close (p99 20 to 23 against 15 to 21 ms).

It costs five times the bytes, and it gives up some checking: groups that adopt cannot notice that the lead is wrong. So in the
version kept, a host that stands by takes the outcome from its own group, the lead's own replicas still all run the entry, and every
participant runs one entry in 32 for the audit. If the lead is silent, a participant runs the entry from its inputs as before.

With many groups its messages sank the network. Since `29bab80` **every participant runs the entry again**, but on inputs that come through the log,
with only the lead in a hurry: see [call-results.md](call-results.md). `bd7cb42` is the last commit that adopts.

## A lease for each batch, or a standing lease

`mint`, 2,000 tx/s for 3 s:

| | p50, ms | p99, ms |
|---|---|---|
| standing | 12.8, 13.1, 12.6 | 25, 22, 42 |
| for each batch | 95, 87, 74 | 490, 415, 367 |

**Standing is kept.** Between two leases every waiting transaction goes straight to the log, and all but the first are void.
The variant is the plain one: it learns again, from voids, that a lease is needed. One that remembered would do better than this.

## The dry run at the gateway, or at a host

Commit `9b01377` has the host's side; `4ddd5ec` is its parent. The gateway sends a sender's run to a host of the called contract's group.
That host predicts with the same code, snapshots and guesses, reading its own keys in its own process and fetching the rest. Lanes, the study
of voids and `eth_call` stay at the gateway. Three alternating runs of 4 to 7 s each, from a cold start, with every answer checked:

| | Dry run at | p50, ms | p99, ms | gateways' CPU, µs/tx | hosts' CPU, µs/tx | busiest host, cores |
|---|---|---|---|---|---|---|
| `hot-pool`, 12,000 tx/s | the gateway | 17.3, 10.4, 10.9 | 1,013, 31, 39 | 525, 485, 494 | 1,049, 810, 825 | 1.0, 1.1, 1.0 |
| | a host | 11.3, 12.3, 13.3 | 25, 39, 39 | 365, 366, 378 | 1,044, 1,049, 1,030 | 1.8, 1.9, 1.7 |
| `steady`, 12,000 tx/s | the gateway | 9.1, 8.9, 9.9 | 30, 28, 49 | 498, 484, 508 | 810, 798, 827 | 0.8, 0.9, 0.8 |
| | a host | 9.1, 10.9, 10.4 | 31, 37, 49 | 373, 388, 384 | 998, 1,040, 1,082 | 1.9, 1.6, 1.7 |
| `order-book`, 2,000 tx/s | the gateway | 33, 37, 31 | 128, 94, 100 | 1,119, 1,056, 1,004 | 1,995, 1,714, 1,413 | 0.6, 0.6, 0.6 |
| | a host | 34, 36, 41 | 56, 136, 119 | 742, 805, 887 | 1,775, 2,148, 2,421 | 1.0, 1.1, 1.2 |

**The gateway's side is kept,** but not for its speed: the waits differ by less than the runs do. The one bad run, which was the machine's first,
was the gateway's. What decides is where the work lands. Gateways save about 120 µs a transaction and hosts spend about 220 more, and the
busiest host's load nearly doubles, because all who call one router go to one process. Gateways can be added, and that host cannot.

We expected the host's side to be clearly slower, with a hop more. On loopback it was not. It was not tried on separate machines.
