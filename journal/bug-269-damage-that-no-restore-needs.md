# Bug 269: damage that no restore needs stopped a recovery

## How it showed
A tester of the fix of [bug 266](bug-266-a-recovery-spliced-two-sides.md) backed up an idle network with history in a bucket, on separate processes, and damaged the segments up to its snapshot.
`weft recover` failed with "damaged: it has no trailer". With that fix's check of snapshots taken out, it passed, and the network came back. Nothing was lost.

## Cause
That check reads the block of a snapshot's proof, and failed at any error. If that block's segment has no position beyond the snapshots, a restore does not need it. In a bucket it is then not read through, and so not left out as damaged.

## Fix
Damage there gives a warning (`checkSnapshotsSide`, in `ops/backup/sides.go`). Every segment that a restore needs has been read through by then. A store that is away still fails the recovery.

## Tests
`TestDamageInABucketThatNoRestoreNeedsDoesNotStopARecovery`, on real processes, is the first case. It fails without the fix.

## Cost
That snapshot's side is not compared, just as when the segment is missing.

## Review
The tester who found it wrote this fix. Nobody else has checked it yet.
