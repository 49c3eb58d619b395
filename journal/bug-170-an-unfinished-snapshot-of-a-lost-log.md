# Bug 170: after a recovery, a backup finished a snapshot of the lost log

## How it showed
A tester of the operator's tools stopped `weft backup` while it was reading a fresh snapshot through, and recovered the network to an earlier position.
The next backup took that copy for a snapshot of the new log, and exited with status 0. A restore, or a second recovery, then served the lost log's state.

## Cause
An interrupted copy goes on where it stopped if its source has the same name. One that has all its files asks the source nothing, so nobody compared the logs.

## Fix
A recovery deletes the backup's folder `work`, which has all such copies, before it gives the backup the new log's name (`commit`, in `ops/recovery/commit.go`). Nothing else changes that name.
Hosts go on with copies too, but a host's folder of another log is refused as a whole.

## Tests
`TestARecoveryLeavesNoSnapshotOfTheLostLogInUse` fails without the fix. The tester's two cases were run again, and passed.

## Cost
None.

## Review
A tester ran the first case again on separate processes, with a restore of one group. `work` was empty after the recovery, and the count was right. The test fails without the fix.
A kill between the deletion and the new name was only read: the teams are saved in between, which syncs the folder. A copy over an earlier one can bring `work` back, and is now [refused](bug-191-a-backup-copied-over-an-earlier-copy.md).

With the lineage of [bug 209](bug-209-another-recoverys-segments.md), a tester ran the case with a second recovery again on separate processes, and it passed.
