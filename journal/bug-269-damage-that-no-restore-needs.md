# Bug 269: damage that no restore needs stopped a recovery

## How it showed
A tester of the fix of [bug 266](bug-266-a-recovery-spliced-two-sides.md) backed up an idle network with history in a bucket, on separate processes, and damaged the segments up to its snapshot.
`weft recover` failed with "damaged: it has no trailer". With that fix's check of snapshots taken out, it passed, and the network came back. Nothing was lost.

## Cause
That check reads the block of a snapshot's proof, and failed at any error. If that block's segment has no position beyond the snapshots, a restore does not need it. In a bucket it is then not read through, and so not left out as damaged.

## Fix
Damage there gives a warning (`checkSnapshot`, in `ops/backup/sides.go`). Every segment that a restore needs has been read through by then. A store that is away still fails the recovery.

## Tests
`TestDamageInABucketThatNoRestoreNeedsDoesNotStopARecovery`, on real processes, is the first case. It fails without the fix.

## Cost
That snapshot's side is not compared, just as when the segment is missing.

## Review
The tester who found it wrote this fix. A second developer tried to break it **by reading only**, and ran nothing. The fix only turns one refusal into a warning, and the checks that a restore has all its positions are untouched.
A bucket that does not answer, or a folder that is not mounted, gives no error that counts as damage, so it still fails the recovery. Three things are left, of which none was tried.

- **The cost is a little wider than it says.** The block is read only from the copy in use, so the sides go uncompared even if a survivor has a good copy of that segment. So they do after an `EIO` that would have passed, in a segment that has just been read through.
  That matters only if the snapshot is of another side too, which is [bug 266](bug-266-a-recovery-spliced-two-sides.md#what-is-not-compared).
- **Not quite every segment that is needed has been read through.** That goes by positions, but `advanceLedger` reads every segment after the ledger's *block*.
  So if the network has been idle since the backup, a damaged segment of empty blocks in a bucket should still stop the recovery, with "reading the nonces from". Neither `--until-gap` nor a survivor's good copy would help, but moving that segment out of the bucket would.
  That is older than this fix, and changes and loses nothing. The test avoids it by its second backup. It did show, and is fixed as [bug 275](bug-275-damaged-empty-blocks-in-a-bucket.md).
- The test does not look for the warning, so it would also pass if the check no longer read that block.

A tester later ran it on separate processes. Each segment and index of a bucket up to the ledger's block was damaged in turn, by zeros and by a flipped bit. All 26 recoveries and restores passed, and ten gave the warning.
After each by zeros the network was started, and its state and nonces were right.
