# Bug 27: `weft status` and `weft verify` passed for what they had not checked

## How it showed
The only gateway could not reach the only group, so no transaction got through, and `weft status` said that every node was healthy. It said the same while sealing had stopped.
With a cluster file from before a `weft node add`, both commands left the new host out.

## Cause
Status judged groups by the operator's own links, and transactions only once they were in the log. Nothing compared history with the log. Both commands took the nodes from the file.

## Fix
- Each gateway reports the transactions that have had no outcome for 5 s, by what they wait for. Time spent waiting for an earlier nonce does not count, since that may be the client's doing. Any such transaction is a severe problem.
- The leader's relay reports when its seal trails by more than two segments and 20 s. That is severe too.
- Both commands take the list of nodes from the leader, and fail if they can't.
- `weft status` also exits 1 while any node on that list is down. That is not marked as severe in the report, since the network works.

## Tests
`TestStatusFailsWhileNoTransactionGetsThrough`, `TestVerifyAndStatusSeeNodesThatWereAdded`, `TestStatusFailsWhileANodeIsDownAndSaysWhenSealingTrails`, `TestWhatWaitsForAGroupIsHeldUpButNotWhatWaitsForItsSender`.

## Cost
A script that runs `weft status` now sees a failure for one dead replica, and for an overload that keeps transactions for over 5 s. With no leader, the command takes 3 s longer.
A gateway's loop looks at each of its transactions for each report. `HealthReply` has two more fields. Speed was not measured.

## Review
A reviewer looked for false alarms: over 100 runs of `weft status` on networks that were idle, just started, resumed in other shapes, back from a restart of a sequencer or of all history,
and under `hot-pool`, `one-sender` and `mint` at 500 to 1,500 tx/s on four cores. All passed.

A gateway looked at only 4,096 of its transactions, so a few that were held up could go unseen among many that wait for a nonce. It now looks at all:
`TestAllThatAreHeldUpAreSeenAmongManyThatWaitForTheirSenders`.
