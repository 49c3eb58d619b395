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
