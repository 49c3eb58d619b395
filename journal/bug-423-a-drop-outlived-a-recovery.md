# Bug 423: a recovered network gave up its new blocks

## How it showed
A tester of recoveries dropped history, and recovered to an earlier block. A new segment was then damaged. The node stayed ready, the relays pruned over it, and half of the new receipts were lost.

## Cause
The recovery copied `history.droppedBeforeBlock`, which now named blocks of the new log. `history.vouchedBeforeBlock` had the same mistake.

## Fix
A recovery lowers both to the new log's first block, in the new cluster file and in the backup's, and says so of the first. The note that `weft history drop` leaves names its log, so a lineage judges it as it does a segment.

## Test
`TestARecoveryGivesUpAndVouchesForNoBlockOfTheNewLog` fails without the fix. The tester's case passes.
