# Bug 170: after a recovery, a backup finished a snapshot of the lost log

## How it showed
A tester of the operator's tools stopped `weft backup` while it was reading a fresh snapshot through, and recovered the network to an earlier position.
The next backup took that copy for a snapshot of the new log, and exited with status 0. A restore, or a second recovery, then served the lost log's state.

## Cause
An interrupted copy goes on where it stopped if its source has the same name. One that has all its files asks the source nothing, so nobody compared the logs.

## Fix
A recovery deletes the backup's folder `work`, which has all such copies, before it gives the backup the new log's name (`commit`, in `ops/backup/recover.go`). Nothing else changes that name.
Hosts go on with copies too, but a host's folder of another log is refused as a whole.

## Tests
`TestARecoveryLeavesNoSnapshotOfTheLostLogInUse` fails without the fix. The tester's two cases were run again, and passed.

## Cost
None.

## Review
