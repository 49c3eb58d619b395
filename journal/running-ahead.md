# Several cores within one lane

## The problem

`market` at 25,000 tx/s and 400 groups kept the lane's loop 100% busy, at 110 µs a transaction, and p99 was 3.2 s. A bare loop had taken 42 µs on a fast machine, so this was the slow machine that the design had warned of.
A profile showed the EVM as most of it.

## The options

| Option | |
|---|---|
| A second lane | `market`'s hot keys are nearly one connected set. Each transaction that is hot in both would be an outside write to one of them |
| The old scheduler, with locks | It costs as much as the EVM, also when nothing is in the way |
| Run a batch ahead on several cores, then take it serially | Chosen |

Keys are connected over minutes, but few of the next 96 transactions share one. When at least eight wait, the lane divides them into sets that share no written key, going by what their gateways' runs touched.
It runs each set on a core, over a map that does not change meanwhile. Then the loop takes the transactions in their order, as ever. If a run's inputs are the map's values, it stands, and otherwise the loop runs it again.
So a batch can waste time, but can't change a prediction, and there is still one way to recover.

## The result

| `market`, 25,000 tx/s, the same 37 machines | The loop is busy | p99 of each second |
|---|---|---|
| One core | 100% | rising; 3,201 ms over the run |
| With batches, on up to six cores | 79% | about 1,000 ms for four seconds, then 54 to 98 |

97% of the runs that were made ahead stood. Without a queue there are no batches, so a quiet lane pays nothing.
One pool is one set, and gains nothing.

The simulation later found that a batch of slow runs could outlast the block of attempts that were waiting to be sent. A batch now ends after 6 ms, and gives the rest back to the queue.

## Looking keys up elsewhere

A profile of the loop on `market` had a fifth of its time in cache misses: finding an offer's cells, making new ones, and searching the map for each update. The table of cells is now safe for concurrent use, so
the goroutines that decode offers and read updates do that. It has two generations in place of a sweep, and runs ahead use the same reader as the loop.

On `hot-pool`, with cores of its own, the loop took 49 and 44 µs a transaction before, and 37 and 37 after, in alternating runs. At 400 groups it then finished 33,000 to 38,000 a second while a backlog drained.

## A batch beside the loop

The loop waits for a batch, and runs its longest set. We tried leaving all sets to other cores, while the loop sends, repairs and takes events: [the patch](patches/batch-beside-the-loop.patch).

| | The loop takes part | It goes on meanwhile |
|---|---|---|
| `hot-pool` on one machine, the loop's µs a transaction | 41; 48 | 31; 28 |
| `hot-pool` at 400 groups, the most that the lane finished in a second. One was a drain, and the other an overload | 38,000 | 22,000, with the loop two thirds busy |
| `market` at 400 groups, on a lane that lost under 5% of its CPU | 12,400 a second, 98% busy | 11,700, 86% busy |
| `uniswap-v3` at 7,000 tx/s on one machine, p99 | 398 ms | 709 ms |

All are single runs, and a comparison on a separate machine was spoiled by stolen time. The loop had less to do, but the lane did no more: each batch cost two wake-ups and cold caches, and one run in seven was overtaken by a repair. So the simpler one stays.

## What else was changed

- A sender's next nonce is old, and so goes to the front of the queue. In a backlog one chain filled each batch, and that is one set. With at most 12 of a sender, `exchange-safes` at 15,000 tx/s had a p99 of 142 ms in place of 1,569, and `entry-point` at 5,000 caught up within three seconds (single runs).
  We had first guessed that stale keys joined the sets, and divided such jobs by sender alone. That gained nothing.
- When a job steps aside for a witness, the runs of its later nonces were thrown away. Now their missing keys are fetched too.
- The lead for the next block stayed at 40 to 60 ms for seconds after a few misses. It now shrinks faster the longer it is. On `market` at 19,000 tx/s, p50 went from 23 and 21 ms to 19 and 18.

## What limits `market`

At 400 groups the loop takes 80 µs for each of its transactions on a quiet machine, and 130 on one that loses a fifth of its CPU. It gets 40% of all. Of 83 µs in one profile, the longest set of each batch took 23, and that was nearly always `entry-point`'s;
runs that did not stand took 9, scanning the chain in walks 12, runs in walks 12, and all the bookkeeping 27. No part is large enough to halve it. More than about 30,000 tx/s needs a second lane.
