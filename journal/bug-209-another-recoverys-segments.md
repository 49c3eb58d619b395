# Bug 209: segments from another recovery of the same backup count as history

**Partly fixed.**

## How it showed
A tester of the fix of [bug 178](bug-178-a-refilled-store-had-no-ends.md) suspected it, and another showed it on separate processes. A copy of a backup was recovered and run, as in a rehearsal, and then the backup itself.
The first network's store was merged into the second's. Of 235 receipts, 85 changed or became null, while the node was ready. When the copy was an earlier one, 170 of 355 did.

## Cause
The other recovery's log is not in `ends`, and such a log counted in full. To copy `segments` and `ends` leaves behind the label, which would have given it away.

## Fix
The rule of [bug 208](bug-208-a-store-that-lost-its-ends.md) ends that log where it contradicts the store's own past. `weft recover` applies it too.
An earlier recovery also brings a second, earlier end of the old log. The blocks between the two are then a gap, and give errors. Delete the earlier object in `ends`.

## What stays, and why
- The other network was itself recovered again, so the `ends` that come with it name its first log. They look like the store's own.
- No segment of the store's own log, or of a named one, contradicts the foreign ones: none has been sealed yet, those blocks have been dropped, or they are of an earlier log whose end is lost too.

These follow from the code, and only the first has a test. An end does not say which log's past it describes. To mend that takes a new format for `ends`, or a record of the earlier logs in the log itself. Neither has been tried.
To count no unnamed log at all was rejected: a store that has lost an end would lose that whole log, and the first case would stay.

## Tests
`TestAnotherRecoverysSegmentsDoNotCount` and `TestARecoveryTakesNoSegmentOfAnotherRecoverysLog` fail without the fix. In the tester's two cases no receipt changes now, and in the second 120 are errors.
`TestAnotherRecoverysSegmentsDoNotCountThoughItWasRecoveredInTurn` is expected to fail.

## Cost
That of bug 208.

## Review
A second tester ran the first case again on separate processes: all 235 receipts were right. Both tests fail with the rule switched off. [Bug 208](bug-208-a-store-that-lost-its-ends.md#review) has the runs that looked for true history being hidden.
The case of an earlier copy, and those that stay, were not run.

Only read: if the store has lost the end of a middle log, and another recovery's store brings a later end of the first log, with its segments, then the whole middle log stops counting. That is a form of the second case that stays.
