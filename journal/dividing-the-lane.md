# Dividing the lane

A prototype. [What was built](lane-workers.md) differs from it. [p-lane.patch](patches/p-lane.patch) applies to `d9dab741`, and has the workload `peak` and `lab/lanes`, which made every figure here.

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
it waits for the lock, sleeps on it, and wakes other workers. A swap took about 33 µs here, so the pool alone stops at 27,000 to 29,000 swaps a second.

So we added trains, which pay for the lock and the wake-ups once in several runs. The second comparison also has shorter steps for offers and ends, reuses the claims' memory, and touches a job's cells before its run.
We did not time those three apart, and the machine may have been another. Together they seem to give one worker and batches about 15%, and strands nothing that shows.

| Second comparison | `peak`, sleeping | `peak`, spinning for 50 µs | Serial µs | Meet | Thrown away | `two-markets`, and its serial µs |
|---|---|---|---|---|---|---|
| One worker | 46–55 | | all | | | 17–23 |
| Batches | 82–92 | 91–101 | 1.4–1.8 | | 0 | |
| Owners | 61–78 | 79–94 | 1.9–2.6 | 5–8% span two | 0 | |
| Dataflow | 73–103 | 109–132 | 1.9–3.0 | 6–8% | 0.2% | 38–39; 7.2–7.7 |
| Locks | 80–96 | | 2.2–2.7 | 7–8% | 0.3% | |
| Strands | 75–99 | 119–128 | 1.7–2.8 | 6–10% | 0.1–0.2% | 50–65; 4.4–5.9 |
| **Trains** | **111–129** | **120–154** | **1.7–2.1** | 5–9% | 0.3–0.5%; 6–7% of `two-markets` | **65–71**; 4.0–4.7 |
| Trains, four workers | 122–139 | | 1.5–2.0 | 3–5% | 0.3–0.5% | |
| Trains, with a loop that takes the steps | 90–96 | | 1.9–2.2 | 6% | 0.2% | |
| The pool alone, on one worker | 146–170 | | 0.3–0.4 | | | |

**The goal of 160,000 is missed.** Trains reach about three quarters of what the pool's chain alone allows, and that is 29,000 to 34,000 swaps a second, against a goal of 60,000. No division of the lane can mend that.
A swap through the router, on the stablecoin's proxy, took 22 µs bare on this machine, and 28 to 33 in the stage. We have not split that gap. It has cold memory, the cells, and the one run in 256 that the interpreter repeats.
`entry-point` alone passed 11,000 bundles a second, with its signatures remembered. Trains took 26 to 30 µs of CPU, which must still find room for decoding and the finisher within the process's 40.

With arrivals at their own times, trains without spinning carried 100,000 tx/s with a wait in the stage of p50 0.4 to 0.5 ms and p99 7 to 18, and 130,000 with 0.4 and 13 to 17. Each run lasted only two seconds.
Spinning gave a p99 of 6 to 11 at 100,000, for 8 µs more CPU. Dataflow and strands, spinning, were alike.

**An overloaded pool.** Offered 200,000 tx/s, with no bound on the jobs that the scheduler holds, the median wait of transactions that are *not* swaps was 248 to 397 ms with dataflow, 4 to 25 with trains, and under 1 with locks.
Dataflow fixes the order on arrival, so a payment waits for its user's queued swap, and the merchant's chain waits for that payment. The 90th percentile was 400 ms or more in all three, probably for senders whose own earlier swap waited.

**A fault of locks.** A job that needs several busy keys goes from one queue to the next. Letting one such job at a time keep the keys that it gets cut the worst case on `two-markets` only from 51–56 moves to 32–50. Strands have no such case.

### What a wrong prediction costs

A repair here follows readers. Each version lists the attempts that read it. One worker runs stale attempts again, in the chain's order and within their claims, and passes on only the outputs that changed.
A strand waits while its key is being repaired. The news comes 435 attempts later, which is 5 ms at 160,000 tx/s. A void attempt is not tried again, nor does it doom its sender's next.

| Trains on `peak` | Rate | Serial µs | Reruns for each |
|---|---|---|---|
| Nothing is wrong | 111–129 | 1.7–2.0 | |
| A gateway changes the user's balance under a tenth of the swaps and payments | 104–116 | 2.2–2.4 | 1.1 |
| The same, with today's walk: two passes over 870 attempts, and reruns within the step | 48–58 | **8.4–10.7** | 1.1 |
| Following readers, and one in 5,000 also has no effect after all | 108–118 | 1.8–2.2 | about 150 for each of those, by subtraction |

So **a changed balance costs one run,** since the pool's outputs stay the same. A lost swap spoils every later swap in flight, in series. At 100,000 tx/s, about seven losses a second, four of them swaps, took p99 from 8–13 ms to 26–79.

## Several lane nodes

In the model, one node had the pool and the payments, and another the protocols. They share only users. Cells are p99 in ms.

| `peak` | One node | Two; outcomes cross in the log | Two; they tell each other in 3 ms | Follow the other node |
|---|---|---|---|---|
| 50,000 tx/s, 20 ms | 30 | 34 | 30 | 4% |
| 100,000, 10 ms | 15 | 17 | 15 | 4% |
| 100,000, 20 ms | 29 | **1,359** | 29 | 9% |
| 160,000, 10 ms | 15 | **195** | 15 | 8% |

A swap that reads the other node's unsettled write holds up every later swap, and the other node's chains wait for those in turn. Past a threshold the delays feed each other, as in [independent attempts](independent-attempts.md).
Having such an offer step aside until the write is settled was far worse (p99 of minutes, with an earlier form of the model), since busy users' nonces queue behind it. `two-markets` has no crossing at all.

## The design that we advise

Points 1 to 4 were built and measured, but for what is marked. The rest is **reasoned.**

1. **One core, with short steps under one mutex.** The steps are `take(offers)`, `pick(worker)`, `finish(worker, runs)` and `hear(events)`. They return assignments, and the driver wakes workers after it has unlocked.
   The worker that made a run takes its step itself: a loop between them cost a fifth of the rate with trains, and over a third without. No step runs the EVM or scans the chain, and each takes at most eight offers or ends.
   Decoding, finding cells and the hottest key, and building claims and reports are on other goroutines. Start with four workers, which sleep when idle.
2. **A cell points to its newest version,** atomically. A version has a value, its writer and its readers. `commit` compares pointers, publishes, lists the readers and appends to the chain. Workers keep no maps of their own but for a train.
3. **Strands and trains.** A job joins the strand of its hottest key, and its keys that are 0.7 times as hot take that strand too. A job with no key above 50 writes a second has none. A sender's next nonce enters when the last has committed.
   A train has at most eight jobs and about a million gas, and halves after a failed commit. A worker goes on with its strand unless others have waited much longer. Nothing is owned, so nothing merges or is handed over.
   After four failures the prototype runs a job within the step, a few times in 110,000. Build that as a short hold of its keys instead.
4. **Repairs follow readers,** as above. Reads of what the log gave are not listed unless the attempt writes the key too, or code's lists would be endless. So an outside write of a key that was only read needs a scan: flag such cells, and keep that rare case.
   Drop a version's readers when its writer ends. A wrong guess and a missed block are to be stale attempts too; an unsent attempt may change its claims.
5. **The simulation** calls the same steps. A run is a function of the versions that it read, so the simulation makes it at `pick`, and calls `finish` after a drawn delay, with other steps between.
   It should also let commits fall between a run's reads: such a run can only fail its commit. Its check is the prototype's `verify`.
6. **Fairness.** The prototype has the fair queue in front of a window of 1,024 jobs, with one client. That is wrong for real use, since a full pool would fill the window. Give each strand its own queue by clients' virtual time,
   serve ready strands by their first job's, and charge each run, failed run and repair in `finish`. Credit by flow already bounds what waits. Nothing has a place until it commits, so the choice is made at the last moment.
7. **Holds and reservations become one thing: a set of cells that only one job may write.** `commit` already visits each written cell, so it parks any other writer there, as strands wait at a key under repair.
   A hold then stops a few keys and no longer the whole lane. Scouts and heavy runs take a worker, and at most half of the workers. Their shares of time stay as they are.
8. **The finisher must be divided with it.** It runs every entry again, which would double the 20 µs of runs, and it repeats a run with a changed input inside its loop. Let it take the prediction as the outcome when every input and the block are confirmed, and take repaired runs from the workers.
   That touches what a receipt rests on, so a prediction must then be a whole run under the entry's claims.
9. **Heat.** Call a key hot at about 100 writes a second, for 128 ms. Send any transaction that meets a write in flight to the lane at once, without today's one wait. Use a fixed flight of 10 ms: a measured flight grows in a stall, and would move work into it.
   That gives 16% of payments between a million users at 50,000 tx/s, and no worse a p99. With 100,000 users 24% really follow a write, so a fifth is possible only by waiting, for a p99 of 16 ms in place of 13.
   Keys that have spoiled a prediction, and structures, must stay hot as today: most claims of mints are wrong.
10. **Shorten the swap next.** It is the only way to 160,000. A train is the place to replay a slice, since its worker has the last swap's outputs at hand. Trains could also take a sender's next nonce in the same strand, which `busy-sender` needs. Neither was tried.
11. **Keep `peak` on one lane node.** Give a second node only strands whose transactions almost never follow the first's, as in `two-markets`: the sequencers map hot keys to nodes, and a gateway offers to the node of the hottest key.
    Count crossings, and take the strands back above about 3%. If one machine's cores or bytes run out on `peak`, lane nodes must first send each other their final outputs directly.

Not tried: several clients, guesses, changes of block that make an attempt late, `dynamic`, and the stage on `market`. The runs were too short to show the collector's cost.

## To repeat

```
git apply journal/patches/p-lane.patch && go build -o /tmp/l ./lab/lanes
/tmp/l record /tmp/peak peak 1000000 60000 400000    # market 1000000 60000 300000; two-markets 100000 1000 150000; payments 1000000 100 300000
/tmp/l contention /tmp/peak; /tmp/l chains /tmp/peak; /tmp/l nodes /tmp/peak
lab/lanes/compare.sh record; lab/lanes/compare.sh ways    # and trouble, trains, trains-in-trouble
```
