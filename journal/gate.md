# Waiting outside the log

Rule 9: an overloaded pool, or the backlog after a pause, must delay nobody else. The gate is at the gateway, and counts each
key's unfinished work from the dry runs' cost. All runs are `hot-pool` on real Uniswap V2.

| Budget for a key | What happened |
|---|---|
| fixed, 40 ms shared by the gateways (baseline) | On separate machines the way to the hosts and back is longer than that, so by our sums the pool would idle. |
| follows the delay, as a TCP window does (`e147940`) | The pool ran at about 2,000 swaps a second, which is what its floor allows; we did not watch the budget itself. The delay that it saw was mostly not its own queue, so shrinking never cured it. |
| five trips to the sequencer and 25 ms | The round trip grows under load, and so the budget, and so the queue: a second of work in the log, and a storm of recomputation. |
| the same, capped, and also closed while the key's oldest work is older than that | Kept. The age needs no model of the hosts' speed. |

## Who waits behind whom

A swap on another pool shares the hot pool's fee account. With one line for each key it waited behind the whole backlog. With
one line for each *set* of congested keys, taking turns, its p99 during a drain was still 3 to 7 s, on a busy machine, for three reasons:

- It needed room on several keys at once, and the backlog refilled each as it came free. Now whoever finds no line for its own set
  is held to looser limits.
- "Backlog" meant "older than 500 ms", so one stall moved an innocent transaction behind 50,000 others. Now it means that its
  sender has waited for a group or at the gate.
- A gateway busy with its backlog missed two pings, its neighbour took over its senders, and a quarter of all transactions were
  handled twice. Now that takes 500 ms of silence.

A backlog is also full of senders with several transactions. Chained across groups, each makes the busy chain wait for a verdict,
so while others wait at the gate such a transaction first waits for its predecessor. Before that change 25,000 tx/s offered carried
about 15,000; after it, no more. It was kept for the drain after a pause, which reaches 20,000 tx/s, but that was not measured without it.

The figures for each event are in [first-core-results.md](first-core-results.md).

## Against the baseline

A group of `hot-pool` is paused for 10 s on a quiet 32-core machine; one run each. The baseline cannot carry 5,000 tx/s, so it was given 2,000.
A p99 is that of the transactions that do not touch the group, in their worst second.

| Paused | | tx/s | p99 while it is down | p99 afterwards | Backlog gone |
|---|---|---|---|---|---|
| the pool's group | baseline, `754e492` | 2,000 | 154 ms | 5,952 ms | 11.6 s |
| | `bad56da` | 5,000 | 67 ms | 1,294 ms | 5.0 s |
| | `9f585cf` | 5,000 | 11 ms | 89 ms | 2.8 s |
| a cold group | baseline, `754e492` | 2,000 | 157 ms | 2,107 ms | 3.5 s |
| | `bad56da` | 5,000 | 23 ms | 264 ms | 2.3 s |
| | `9f585cf` | 5,000 | 66 ms | 155 ms | 1.3 s |

![p99 of the others, second by second](../docs/pictures/pause.svg)
