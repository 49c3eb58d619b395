# Who steps the pool

The transaction pool is a step function, so that the simulation can run the same code. Something has to call it, one step at a time, while EVM runs go on beside it on other cores.
Figures are single runs of 8 s on separate machines, with 32 groups.

| Option | Result |
|---|---|
| Every worker and every reply takes a `sync.Mutex` | `uniswap-v3` stopped at 3,800 to 5,100 tx/s, with the machine half idle. Once a waiter has starved, the mutex hands itself over in order, and every step then waits for a goroutine to wake |
| A spin lock | 8,000 tx/s. But steps took 62 to 80 µs a transaction, since the pool's memory moved from core to core. `vaults` at 10,000 had p99 204 to 249 ms |
| **One goroutine makes all steps,** and hands tasks to workers | Steps take about 26 µs on `vaults`, whose p99 at 10,000 fell to 46 ms |

Waking a worker takes about as long as a swap, and a run on a contended key would wait for two such wake-ups. So while the loop is busy, it and its workers spin for 60 µs before they sleep.
That costs about a core on a busy gateway, and nothing on a quiet one.

Two things that we took for the lock's fault were not. The table of guesses was allocated whole, and its page faults took 0.5 s of the first 4, inside steps; it now grows.
And evicting old keys took shard locks inside a step; a worker now does it.

**The price:** one gateway orders at most 10,000 to 13,000 transactions a second, however many cores it has, and so does one set of leases.
That is above go-ethereum's rate for most real protocols, but below what [the first core carried on a constant-product pool](loose-keys.md).
