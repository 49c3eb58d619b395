# Bug 254: a filter with a long backlog does not get on while its group is down (open)

## How it showed
A tester of the fix of [bug 235](bug-235-a-poll-outlived-its-client.md) let a filter fall behind by 1,800 transactions of 16 million gas, and killed their group. Six polls in a row failed, each after about 10 s. Before that fix one poll gave them all, in 11 s.
With 250 such transactions a poll took 2 s. Distance does it too: with a round trip of 0.3 s from the gateway, 2,400 cheap transactions took 25 s, and under 2 s while their group was up. No answer is wrong, and no event is skipped.

## Cause
A poll searches from its cursor to the end of the log, and only the size of its reply ends that sooner. If it is late, what it has found is dropped, and the next poll begins again. The fix of bug 235 lowered the bound from 30 s to 8 s.
That fix stays, since viem gives up after 10 s anyway, and then missed those events.

## What was considered
Neither was built.

- To give what has been found when time runs short. Then a poll of any size might not cover a receipt that was given before it (E2).
- To keep a late poll's events at its gateway, so that the next searches only the rest. That keeps the promise, but needs memory that is counted against its client and outlasts the request.

## Tests
`TestAFilterWithALongBacklogGetsOnWhileItsGroupIsDown`, in `lab/cases/reads`, is expected to fail.

## Review
