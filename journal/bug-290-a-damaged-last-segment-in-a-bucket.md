# Bug 290: a damaged last segment in a bucket stopped a recovery, though a survivor had its blocks

## How it showed
A tester of the fix of [bug 275](bug-275-damaged-empty-blocks-in-a-bucket.md) lost a network with history in a bucket just after a backup, on separate processes, and damaged the last segment.
`weft recover --log` failed with "damaged", also with `--until-gap`. With that segment whole, or deleted, it passed. Nothing was lost or changed.

## Cause
The ledger and the snapshots were past that segment, so it was not read through. But what a survivor has is sealed from history's last block on, and from the last before each gap, and that block is read.

## Fix
If there is anything to seal, those blocks are read first (`checkEdges`, in `ops/recovery/plan.go`). Where one is damaged, its segment is read through like the others: a good copy replaces it, or it is set aside and sealed again from the survivor.
So the fix acts only where the recovery would have failed.

## Test
`TestASurvivorMakesUpForADamagedLastSegmentInABucket`, on real processes, is that case. It fails without the fix. The tester's case now passes, with every receipt right.

## Cost
One more small read for each gap, and one for the end.

With no survivor, that segment was the only copy of its blocks. The recovery passes as before, and the history node then names the segment and seals nothing. Once that was deleted and its blocks
[dropped](../docs/history.md#dropping-history), the node went on. To refuse instead would leave no way back for a network that has dropped history, since its ledger can't be made again.

## Review
The tester who found it wrote this fix.
In 17 random recoveries of a bucket with it, one was rightly refused, since the relay had pruned the damaged blocks. One passed over damage that nothing read, which history found later: a bucket's older segments are still not read through.

A second tester found nothing, with real processes and a bucket of six segments. The damage was in the last segment, the last two, one before a gap, that and the last, or all six. Once the recovery was also interrupted four times, within its first 0.2 s.
Each time the network came back with every receipt right, took a transaction, and passed `weft verify`. The test passed five times, and fails without the fix.
