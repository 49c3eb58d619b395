# Bug 51: when the log became slower, gateways stopped for a hundred times the delay

## How it showed

The log's answers came to take 400 ms. A gateway's only transaction then took 31 s.

## Cause

The log counts as congested while a request has waited for twice the quickest round trip and 50 ms, and no prediction begins then. The quickest trip was forgotten at 4 ms a second.
Heartbeats leave every 100 ms, so one was always too old.

## Fix

A request that is sent while the node has no attempts in flight shows the delay that holding back cannot cure. The quickest trip is now at least the least of those in the last one or two seconds.
A congested node soon has nothing in flight, so it learns the new delay within two seconds. Trips behind the node's own attempts do not count, or its own queue would pass for the usual.

## Tests

`TestCallsThatReadTheBlockGoOnWhateverTheLogsDelayBecomes` and the reviewers' `TestTransactionsGoOnWhenTheLogBecomesSlower`, both in `gateway/txpool`.

## Cost

If other nodes keep the log slow for seconds, a node now takes that for the usual delay, and submits again. What it has under way stays bounded by its room for active bytes. This was not measured under overload. No format changes.

## Review

A reviewer tried a delay that jumps at random every 10 ms, 0.7 s or 3 s, and steady ones of 0.9 and 1.5 s. No gateway stopped. What broke was [the aim at a block](bug-50-a-distant-log.md#review).
Overload by many gateways was not tried.

A tester overloaded real processes through two gateways, at 9,000 tx/s of `hot-pool` on four cores. They carried 3,568 tx/s, and the build before these fixes 3,507. While the backlog drained it was 3,471 against 3,888. That is one run each, on a busy machine.
