# Bug 544: once the folder of a recovery was lost, nothing could be recovered from its bucket

**Fixed.** A tester found it on real processes, before any release had it.

## What happened
A recovery without a backup gave a bucket to its new log. Its `--from` folder was lost before any machine was restored. A second recovery then asked for that folder, or for a node of a network that had never run.
The bucket and all the old nodes' folders were whole, and no flag led on.

## Fix
If the store's log has left neither a segment nor an unsealed batch, the recovery goes on from the logs that have (`ops/recovery/identify.go`). The other is noted as ended at block 0, as earlier tries are.
It may have run without history and given receipts, so the recovery asks first. `--first-recovery` already says just what is needed.

**What stays.** A try that has sealed an open block under its own name looks like a log that ran. The second recovery goes on from its end, so it takes nothing from survivors that turn up only then. With the first folder it would. That is [bug 552](bug-552-late-survivors-after-a-lost-recovery.md).

## Test
`TestABucketOutlivesTheFolderOfARecoveryThatWasNeverStarted`, with and without survivors.
