# Bug 462: a snapshot at `finalized` was in the middle of a block

## How it showed
A tester of clients called Multicall3's `aggregate` at `finalized` under load. In 18 of 20 calls the state was not that of the block whose number came with it. An indexer that follows the logs from the next block then misses events.

## Cause
`safe` and `finalized` meant `latest`, which is the log's end, in the block that is still open.

## Fix
A read of state at those tags waits for the latest block to end, and reads there. To name the block before would need no wait, but such a read could miss a transaction that already has its receipt.

## Test
`TestASnapshotAtFinalizedIsOfAWholeBlock`, in `internal/gateway`, fails without the fix.

## Cost
On a busy network such a read takes up to 100 ms longer, and waits while the log saves nothing.

## A regression: a new account's nonce
A tester of this fix asked for an unused account's nonce at `finalized` while its group was down, and mostly got a time-out. The block's end lies past the head that the read began with, and only a read at that very head asked the sequencers in place of the group.
Any later read now does too. `TestANewAccountsFinalizedNonceNeedsNoGroup` fails without that.
