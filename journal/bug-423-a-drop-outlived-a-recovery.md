# Bug 423: a recovered network gave up its new blocks

## How it showed
A tester of recoveries dropped history, and recovered to an earlier block. A new segment was then damaged. The node stayed ready, the relays pruned over it, and half of the new receipts were lost.

## Cause
The recovery copied `history.droppedBeforeBlock`, which now named blocks of the new log. `history.vouchedBeforeBlock` had the same mistake.

## Fix
A recovery lowers both to the new log's first block, in the new cluster file and in the backup's, and says so of the first. The note that `weft history drop` leaves names its log, so a lineage judges it as it does a segment.

A history node also checks the setting as it starts, for a slip or for a network that an earlier release has recovered. If it lies beyond the log's end, the node gives up only what its store lacks already, and logs an error.
Once the log has passed such a setting, a node that starts can't tell it from a drop.

## Tests
`TestARecoveryGivesUpAndVouchesForNoBlockOfTheNewLog` and `TestNoSettingGivesUpBlocksThatTheLogDoesNotHaveYet` fail without the fix. The tester's case passes.
