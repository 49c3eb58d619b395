# Bug 275: a damaged segment of empty blocks in a bucket stopped a recovery

## How it showed
A developer who read the fix of [bug 269](bug-269-damage-that-no-restore-needs.md) predicted it, and another showed it on separate processes. A network with history in a bucket was idle after its backup, and one of the later segments was damaged.
`weft recover` failed with "reading the nonces from …: damaged". Nothing was lost or changed.

## Cause
Of a bucket, a recovery reads through only what a restore needs, and it went by positions. But the ledger is brought forward by blocks. So it met damage in a segment without entries, which had been neither replaced nor left out.

## Fix
Every segment after the ledger's block is read through too, before anything else is read from it (`plan`, in `ops/recovery/plan.go`). A damaged one is then treated as in a folder: a survivor's copy replaces it, or else it is set aside and becomes a gap.

## Test
`TestADamagedSegmentOfEmptyBlocksInABucketDoesNotStopARecovery`, on real processes, is that case. It fails without the fix.

## Cost
Those segments are read twice.

## Review
A tester damaged, in turn, each segment and index of an idle network's bucket up to the first segment after the ledger's block: by zeros and, but for that last one, by a flipped bit. Every recovery and restore passed. With that first segment gone, history named the gap, as it should.
Random recoveries under load found one more case, in which the ledger has read the damaged segment already: [bug 290](bug-290-a-damaged-last-segment-in-a-bucket.md).

Unless an index covers such a segment, a recovery now [asks for `--join-gaps`](bug-266-a-snapshot-needs-a-link.md). The test is now `TestADamagedSegmentOfEmptyBlocksInABucketTakesAtMostTheOperatorsWord`.
