# Bug 551: a block filter gave a block that still took transactions

**Fixed.** It was a hole in the fix of [bug 534](bug-534-the-newest-block-was-open.md), whose page said that block filters waited already.

## How it showed
A client polled a block filter, and only then sent a transaction. In 13 of 25 rounds the receipt was in a block whose hash the poll had given. A client that takes that block for the newest, and searches from the next, misses its own event.

## Cause and fix
A block has its hash from its beginning, so a poll took the open block's from the head, and asked nobody. `newHeads` needs the block's bounds, and so did wait.
A poll now waits for the end of the last block that it gives, before it takes its lease. On a busy network that costs up to 100 ms.

To leave the open block to the next poll would cost no wait. But a poll after a receipt would then lack that receipt's block, which [bug 272](bug-272-the-open-block-was-not-announced.md)'s test demands.

## Test
`TestABlockFilterGivesNoBlockThatStillTakesTransactions`, in `internal/gateway`, failed before the fix.
