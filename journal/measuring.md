# Making round trips visible, and measuring against R

All figures are from a 32-core machine that was busy with other work, with a load average of 12 to 38.

## A round trip on loopback

**Problem.** Uniswap V3 held 1,000 tx/s on loopback and under 200 on machines 3 ms apart. Figures from one machine misled us about the design.

| Option | Verdict |
|---|---|
| The kernel's netem, or `TCP_TX_DELAY` | Not tried. Both need root and a queueing discipline on the whole interface, and our kernel has no netem |
| A proxy on every link, as chaos has | Not tried. It doubles the sockets and wake-ups, and its own scheduling delay grows with the load |
| The sender holds bytes back | Not tried. A busy or paused sender would hold back what it had already "sent", and a quiet host has one core |
| **The sender stamps bytes, and the receiver holds them until they are due** | Chosen. A receiver that is late anyway waits no more, as on a real network |

Go's timers can't do the waiting. An idle process waits for them in epoll, whose time-out is in whole milliseconds. A timerfd in the same poller
wakes the reader as a packet would. `BenchmarkRoundTrip` in `platform/rpc`, p50 of 500 echoes:

| Asked for | With Go's timers | With a timerfd |
|---|---|---|
| 0.5 ms | 2.36 ms | 0.60 ms |
| 2 ms | 2.39 ms | 2.13 ms |
| 3 ms | 4.64 ms | 3.15 ms |

We first measured only 2 ms, where each half is a whole millisecond, and Go's timers looked nearly good enough.

Under load: 8 groups, `hot-pool` at 5,000 tx/s for 12 s, with pings to every node. The runs alternated.

| `--rtt` | Ping to a host: p50, p90 | CPU of all nodes, µs/tx | A transaction's p50 |
|---|---|---|---|
| none | 0.23, 0.38 ms; 0.23, 0.59 ms | 2,392; 1,753 | 5.7; 8.3 ms |
| 2ms | 2.22, 2.32 ms; 2.21, 2.30 ms | 2,397; 2,214 | 13.9; 13.8 ms |

The delay is right to 0.02 ms at the median. Its cost is less than the difference between two runs without it, which is all that these runs can say.
TCP's own handshake is not delayed, and there is no jitter and no limit on bandwidth.

## R

The check already runs go-ethereum, but on all cores and with bookkeeping, so its speed is not R. A second, serial run needs the state as it was
before the load. Copying a million slots for that is wasteful, and the check's pipeline sees every value that a transaction reads. So it keeps the first
value read of each key, and the serial run uses only those, on one bare `StateDB`. The same reads and writes give the critical path.

Each choice makes R higher, and so the goals harder: no tries, no receipts, a state that fits the caches better, and only the thread's own CPU time,
which leaves out the collector's other threads. A short run has a lower R, since nothing is warm. A search reports the highest that it saw.

The critical path ignores a sender's nonces, which are known in advance. It also misses a contract that only reads a balance.

## anvil's best case

We meant to give anvil the same state as Weft. With 60,000 slots it carried 71 tx/s of `uniswap-v3`, with a p50 of 3.5 s; with 7,000 it held 500,
with a p99 of 70 ms. Twice nothing is no goal, so the table gives anvil the least state.

## Several generators

Generators with seeds of their own were possible already, but each has its own hot pool, so together they are an easier load. Now each draws the whole
stream, and sends its share of the senders. Drawing takes 1 to 7 µs a transaction, so one core keeps up with 100,000 a second. The exception is
`entry-point`, at 33 µs.

Against a server of canned receipts, `market` with a million senders at 100,000 tx/s for 15 s, each generator on 8 cores, one run each:

| Generators | Carried | CPU, µs/tx | Sent late, p99 | Waits, p99 |
|---|---|---|---|---|
| 1 | 99,922 | 30 | 1.1 ms | 2.1 ms |
| 3, while the machine was oversubscribed | 99,917 | 38 | 2.4 ms | 24 ms |

We had expected to need several for that rate, and on loopback one is enough. No real network has been offered it yet.

## The search

Short trials find a candidate, and a full-length run confirms it. At first a failed confirmation only stepped down, by growing steps, and took the first
rate that held. That gave 502 tx/s for anvil where the lowest failure was 1,130, which would have made the goal too easy. Now both phases narrow the gap.
A noisy machine still lowers the result, since a rate that has failed once is not tried again.
