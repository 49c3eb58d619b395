# Bug 169: a recovery left a new group's lost snapshot in use

## How it showed
A tester of the operator's tools added a group, moved a contract there, and lost every disk within 20 s. `weft recover` went back to before the move, but left that group's snapshot under its ordinary name.
The group was added again, and later restored. It then had the lost log's state: a count read 103 where it should have been 8, and `weft status` passed.

## Cause
The recovery set snapshots aside only for the groups that the backup's list of nodes or the recovered log knew.

## Fix
It goes by the names in the backup's folder (`setSnapshotsAside`, in `ops/recovery/plan.go`).

## Tests
`TestARecoveryLeavesNoSnapshotOfTheLostLogInUse` fails without the fix. The tester's case was run again, and passed.

## Cost
None.

## Review
A tester ran the first case again on separate processes, and it passed. So did two runs of random procedures under load, each with one recovery. The test fails without the fix, and no test was loosened.
The tester then looked for whatever else of a lost log can outlast a recovery. A copy of the backup that is made over an earlier one brought the lost snapshots back: that is [bug 191](bug-191-a-backup-copied-over-an-earlier-copy.md).
The ledger, the unsealed batches, merged indexes, the record of seeds and a second backup of the old log were only read about, and each is checked against its log or its end.

With the lineage of [bug 209](bug-209-another-recoverys-segments.md), a tester ran the first case again on separate processes, and it passed.
