# Bug 254: a filter with a long backlog did not get on while its group was down

## How it showed
A tester of the fix of [bug 235](bug-235-a-poll-outlived-its-client.md) let a filter fall behind by 1,800 transactions of 16 million gas, and killed their group. Six polls in a row failed, each after about 10 s. Before that fix one poll gave them all, in 11 s.
With 250 such transactions a poll took 2 s. Distance did it too: with a round trip of 0.3 s from the gateway, 2,400 cheap transactions took 25 s, and under 2 s while their group was up. No answer was wrong, and no event was skipped.

## Cause
A poll searches from its cursor to the end of the log, and only the size of its reply ends that sooner. If it was late, what it had found was dropped, and the next poll began again. The fix of bug 235 lowered the bound from 30 s to 8 s.

## Fix
A gateway keeps the events that a poll has rebuilt from the log, by filter, group and page of up to 64 entries (`chain/rebuilt.go`). The next poll of that filter there rebuilds only the rest, also if the client of the first has left.
Saved events are final and a filter's criteria never change, so nothing that is kept goes stale. It has no part in moving the cursor, and to lose it only costs time.

A gateway keeps 32 MiB, which is not shared out between clients. A poll needs up to about 7 MiB for each group that is down.
Each gateway does the work for itself. A search of a group that is up, or of history, is not kept.

To give what has been found when time runs short was turned down: a poll of any size might then not cover a receipt that was given before it (E2).

## Tests
`TestAFilterWithALongBacklogGetsOnWhileItsGroupIsDown`, in `lab/cases/reads`, failed without the fix, and now counts the events too. `chain/rebuilt_test.go` counts the entries that are rebuilt, and shows the bound.
The first case was run again. A client that gives up after 10 s got all 1,800 events at its second poll, and one that gives up after 2.5 s at its fifth. They were the same as before the kill.

## Cost
Up to 32 MiB at a gateway, and a copy of each event that a poll rebuilds. No format or message changed.

## Review
A tester polled five filters with different criteria on real processes, in four rounds, with one or two of three groups down. In each round every filter's first three polls were given up half-way.
Three filters were then left behind while their groups returned and more events came. Some events had 120 KB, one contract was moved, and two gateways were polled.
Every filter gave exactly the events of the receipts, in order and once: 3,840 for the widest. The test with real processes fails if nothing is kept.
That a kept page can't be stale beside a relay that lags was only read: a relay answers only once it has the last position asked for. Filters that push each other out were not tried.

A developer tried that later, in `TestFiltersThatPushEachOtherOutMissNothing`. There 24 filters need over four times what is kept, and every other poll is given up half-way. Each got exactly its events.
A page is kept only whole, and under the position at which it begins, so one that is gone is rebuilt and never passed over.

## The residue: filters pushed each other out
At first a gateway dropped what was used longest ago. So many filters that were each megabytes behind lost their stretches in turn, and hardly any got on until the group was back.
Filters now queue for the room. The one that has been stuck for longest keeps its stretches, and goes to the back once its cursor moves. One that is not polled for a minute loses its claim.
`TestFiltersThatNeedMoreThanIsKeptAllGetOn`, in `gateway/chain`, fails without that: nine of ten had not moved after 40 polls each.
