# Bug 425: a repeated recovery lost the index of dropped blocks

## How it showed
A tester of recoveries dropped history in a bucket, recovered, started only the history node, and repeated the recovery with a late survivor. Unknown hashes were then errors for good.

## Cause
A merged index takes the log's name of its last part. The node had merged the old indexes into one of the first try's log, and the second recovery ignored that log's objects.

## Fix
Where blocks have no index, a recovery takes the part of an earlier try's index that both logs share (`takeTriedIndexes`). To merge nothing until the log has run would not have mended the stores that exist.

## Test
`TestARepeatedRecoveryKeepsTheIndexOfDroppedBlocks` fails without the fix. The tester's case passes.
