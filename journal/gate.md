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

The figures for each event are in [docs/results.md](../docs/results.md).

The baseline was not run through these events: it could not carry 5,000 tx/s without them.

![p99 of the others, second by second](../docs/pictures/pause.svg)
