# Dividing the lane

A prototype, not yet built in. [peak.patch](patches/peak.patch) is the workload `peak`, ready to apply. [p-lane.patch](patches/p-lane.patch) has that and `lab/lanes`, which made every figure here.

## The problem

The lane's one loop takes 17 to 23 µs for each transaction of the whole load, and 160,000 tx/s leaves it 6. [Moving only the runs](running-ahead.md) gained nothing, and [leases](leases.md) merged until one node had everything.
Unless a figure says otherwise, **µs are for each transaction of the whole load.**

## What is really contended

We ran each workload on the bare EVM, and kept each transaction's keys, gas, sender and time. `peak` and `market` have 60,000 contracts and a million senders. Each transaction also ran on state that was 10 ms old, as at a gateway.
Shares of overlaps are **counted** on those traces. Routes and waits come from a **model** on them: an attempt is final half a flight after it is sent, others know after a whole flight, machines take no time, and nothing is void.

A transaction *follows* if it reads or writes a key, or a nonce, with a write in flight. Cells are % for flights of 5 / 10 / 20 ms.

| | tx/s | Follows | To the lane today | Hot at one write in flight; others wait once | The same; others go to the lane at once |
|---|---|---|---|---|---|
| `peak` | 50,000 | 42 / 47 / 54 | 58 / 59 / 59 | 38 / 42 / 49 | 43 / 49 / 57 |
| | 100,000 | 47 / 54 / 62 | 67 / 67 / 68 | 42 / 49 / 59 | 49 / 57 / 66 |
| | 160,000 | 52 / 59 / 67 | 72 / 72 / 72 | 46 / 56 / 65 | 53 / 63 / 71 |
| `market` | 50,000 | 26 / 31 / 36 | 39 / 39 / 39 | 23 / 28 / 31 | 27 / 33 / 38 |
| | 100,000 | 31 / 36 / 43 | 47 / 47 / 48 | 28 / 31 / 39 | 33 / 38 / 46 |
| | 160,000 | 34 / 41 / 48 | 52 / 53 / 53 | 30 / 36 / 45 | 36 / 43 / 51 |
| Payments, a million users | 50,000 | 8 / 15 / 25 | 33 / 33 / 34 | 1 / 4 / 18 | 9 / 16 / 30 |
| | 100,000 | 15 / 25 / 38 | 46 / 46 / 47 | 4 / 18 / 34 | 16 / 30 / 44 |
| | 160,000 | 22 / 33 / 46 | 54 / 54 / 55 | 12 / 28 / 43 | 25 / 39 / 52 |
| Payments, 100,000 users | 50,000 | 13 / 24 / 37 | 47 / 48 / 48 | 2 / 10 / 31 | 14 / 26 / 45 |
| `two-markets` | any | over 95 | over 99 | over 98 | over 98 |

| `peak`, 100,000 tx/s, 10 ms | Today | Wait once | Go at once |
|---|---|---|---|
| p99 of the model's wait, ms | 10 | 15 | 10 |
| Turned down as `Dependent` first | 1% | 5% | 3% |
| The lane's transactions that read a gateway's unsettled write | 2% | 10% | 11% |

**A better rule for heat takes only a sixth off the lane on `peak`.** Over half of it is really contended. The rule also makes outside writes five times as common, so it needs cheap repairs first.

### Chains and components

Bare runs on a busy Xeon, the least of two. Signatures that a contract checks were remembered, as after a run ahead.

| Part of `peak` | One run, µs | The gateway's claims miss a key | Work | Longest chain |
|---|---|---|---|---|
| The pool | 20 | 1.4% | 4.0 | **4.0** |
| `entry-point` | 55 | 4% | 1.4 | 1.4 |
| `aave-v3` | 51 | 4% | 1.3 | 0.7 |
| `uniswap-v3` | 59 | 15% | 1.5 | 0.7 |
| `nft-drops` | 25 | 82% | 0.6 | 0.4 |
| `vaults`; `order-books` | 20; 20 | 48%; 41% | 0.5; 0.5 | 0.15; 0.08 |
| Payments; the chain is the merchant's | 5.5 | none | 3.3 | 0.3 |
| All | | | 14.1 | **4.0** |

Chains do not add up: the longest through all of `peak` is the pool's alone. `market` has 14.0 of work and a chain of 2.2, all `entry-point`. `two-markets` has 30 and 5.0, and a market alone has the same chain.

| `peak`, a window of so many transactions | 100 | 500 | 1,000 | 2,000 | 3,200 |
|---|---|---|---|---|---|
| The largest component's share of the contended work | 53% | 49% | 68% | 87% | 91% |
| Without senders' nonces | 53% | 50% | 67% | 86% | 89% |
| Nor the keys that two parts use, which are users' balances | 53% | 43% | 41% | 40% | 39% |
| The largest component, ms | 0.4 | 2.5 | 7.4 | 20 | 35 |
| The longest chain, ms | 0.4 | 2.0 | 4.0 | 8.0 | 12.7 |

**Zipf users' balances merge what is in flight into one component,** from about 2,000 transactions: 20 ms at 100,000 tx/s. `market` merges alike (78% at 2,000). Nonces add little, and the stablecoin as such nothing:
`two-markets` stays in halves, and plain payments' largest component is 3%. So components of what is in flight can't divide the lane. But workers need not care what is in flight in the log. **Only runs that overlap can conflict, and a run takes 20 µs.**

## Dividing the runs

`lanes stage` is that stage alone, with real EVM runs, the real fair queue, and the gateways' stale claims as its only hints. It has the 56% of `peak` that the model routes to it at 160,000 tx/s.
It has no sockets, decoding, witnesses or finisher. After each run it checks that the chain is serial, and that nonces are in order.

All ways share one core. A worker runs a job on the cells as they are, without a lock. Then **one short step commits it:** if each version that it read is still its cell's newest, its writes become the newest and it joins the chain. Otherwise it runs again.
So the chain's order is that of the commits, claims that miss a key do no harm, and a scheduler only spares wasted runs.

| Way | A job runs |
|---|---|
| Batches | Today's way at its best: in its component of the next 96, with a barrier after each batch |
| Owners | On the worker that owns its hottest key in use, which takes over its other keys. It waits there for other workers |
| Dataflow | On any worker, once its predecessors at each claimed key have |
| Locks | On any worker, when no running job writes one of its claimed keys |
| Strands | On any worker, when no other job with the same *hottest* key runs. Commits find all other conflicts |
| Trains | As strands, but a worker takes up to eight that wait, runs each on top of the last, and commits them in one step |

**Measured** on a quiet EPYC machine: six workers on eight cores, beside three like processes. Rates are thousands of tx/s of the whole load, the least and most of three runs. *Serial* is all the time inside steps.
*Meet* is the share of jobs that read what another worker wrote within 200 µs.

| First comparison | `peak` | Serial µs | Meet | Runs thrown away | `two-markets` |
|---|---|---|---|---|---|
| One worker | 43–48 | all | | | |
| Batches | 72–76 | 1.9–2.1 | 0, and a barrier every 96 | 0 | 32–39 |
| Owners | 49–58 | 2.4–3.0 | 4–6% span two | 0 | 27–34 |
| Dataflow | 70–78 | 2.7–3.1 | 6% | 0.2% | 36–61 |
| Locks | 79–81 | 2.7–2.8 | 7% | 0.3–0.4% | 45–64 |
| Strands | 85–90 | 2.0–2.5 | 7% | 0.1%; 1.3% of `two-markets` | 52–76 |
| No hints at all | 74–93 | 2.1–3.1 | 26% | 30% | |
| Locks, but workers report to a loop that takes the steps | 49–50 | 2.6–2.7 | 7% | 0.3% | |
| Locks; idle workers and the lock spin | 111–123 | 1.9–2.5 | 10% | 0.4% | |
| Dataflow; the same | 115–122 | 2.1–2.5 | 8% | 0.2% | |
| The pool's swaps alone, on one worker | 133–144 | 0.4–0.5 | | | |

**We guessed wrong that the serial step would be the limit.** Every way is within the budget of 6 µs, and none carried 100,000 without spinning. The limit is the pool's chain, and whatever its worker does between two swaps:
it waits for the lock, sleeps on it, and wakes other workers. A swap took 33 µs here, so the pool alone stops at 27,000 to 29,000 swaps a second.

## Several lane nodes

In the model, one node had the pool and the payments, and another the protocols. They share only users. Cells are p99 in ms.

| `peak` | One node | Two; outcomes cross in the log | Two; they tell each other in 3 ms | Follow the other node |
|---|---|---|---|---|
| 50,000 tx/s, 20 ms | 30 | 34 | 30 | 4% |
| 100,000, 10 ms | 15 | 17 | 15 | 4% |
| 100,000, 20 ms | 29 | **1,359, and growing** | 29 | 9% |
| 160,000, 10 ms | 15 | **195** | 15 | 8% |

A swap that reads the other node's unsettled write holds up every later swap, and the other node's chains wait for those in turn. Past a threshold the delays feed each other, as in [independent attempts](independent-attempts.md).
Having such an offer step aside until the write is settled was far worse (p99 of minutes, with an earlier form of the model), since busy users' nonces queue behind it. `two-markets` has no crossing at all.

## The design that we advise

Workers commit their own runs in a short step under one mutex, and are scheduled by strands. Repairs follow readers. One lane node has all that shares users. This section is still to be completed.

## To repeat

```
git apply journal/patches/p-lane.patch && go build -o /tmp/l ./lab/lanes
/tmp/l record /tmp/peak peak 1000000 60000 400000    # market 1000000 60000 300000; two-markets 100000 1000 150000; payments 1000000 100 300000
/tmp/l contention /tmp/peak; /tmp/l chains /tmp/peak; /tmp/l nodes /tmp/peak
lab/lanes/compare.sh record; lab/lanes/compare.sh ways    # and trouble, trains, trains-in-trouble
```
