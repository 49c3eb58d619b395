# Bug 191: a recovered backup that was copied over an earlier copy had the lost log's snapshots in use

## How it showed
A tester of the fix of [bug 169](bug-169-a-new-groups-lost-snapshot.md) kept a copy of the backup, with history in a bucket. After `weft recover` the backup was copied there again, with `cp -a`.
That deletes nothing, so `group-1-38` stayed beside `lost-group-1-38`. A group that was restored from the copy read 23 where it should have read 3, and `weft status` passed. A whole network that was restored from it had every group down.

## Cause
A recovery puts the lost log's snapshots out of use by renaming or deleting them, and a restore trusts the names. With history in a folder, the copy has two labels and is refused. With a bucket, nothing gave it away.

## Fix
`weft backup` writes the file `log-NAME` before it takes any snapshot. A recovery deletes it after it has set the snapshots aside, and before it gives the backup the new log's name.
So a folder that has another log's mark is a mixture, and every command refuses it (`identity`, in `ops/backup/identity.go`).

If the mixture is all that is left, delete that mark, `work`, and each `group-…` that is further than the recovered position and older than the recovery.

To go by the log that a snapshot's own proof names was considered. But the snapshots that a recovery keeps name the old log too, and the backup records where that ended only as a block.

## Tests
`TestARecoveredBackupThatIsCopiedOverAnEarlierCopyIsRefused` fails without the fix. In the tester's case the restore now refuses.

## Cost
One more small file in a backup. An older backup gets it at its next round, and copies from before that are not given away. An older release's `weft recover` leaves the mark, which then has to be deleted by hand.

## Review
A tester, with history in a bucket, started twelve recoveries of one backup and killed six of them, at times that were not aimed at the mark. The next recovery passed, and a fresh copy was restored.
Five mixtures of a copy from before with one from after, in both orders and with `cp -a`, `-an` and `-au`, were all refused, three by the mark and two by the bucket's label. The test fails without the fix.

With the lineage of [bug 209](bug-209-another-recoverys-segments.md), a tester made three more such mixtures, with a bucket, and all were refused.
