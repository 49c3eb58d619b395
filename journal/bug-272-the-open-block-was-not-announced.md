# Bug 272: a new block filter or `newHeads` subscription passed over the block that was still open

## How it showed
A tester of clients subscribed to `newHeads` and installed a block filter, beside 30 transactions a second, and only then sent a transaction. Of 40, the subscription never announced the block of 24, and the filter that of 25 (E2).
`eth_getLogs` from the block after `eth_blockNumber` missed 26.

## Cause
The open block counts as the latest once it has an entry, so that no receipt is ahead of `eth_blockNumber`. Both feeds began after the latest block, though that still took transactions.

## Fix
They begin after the last sealed block (`Head.LastSealed`).

`eth_blockNumber` is as it was: it can't be lower without being below a receipt's block, and to wait for the seal would add up to 100 ms to each call. [The differences](../docs/differences.md) then said to search from that block. It has since been made to wait: see [bug 534](bug-534-the-newest-block-was-open.md).

## Tests
`TestATransactionAfterAGrantIsInABlockThatIsAnnounced`, in `internal/gateway`, failed in ten rounds of ten for both feeds without the fix. In the tester's case, run once more, neither missed any of 40.
The fake log of `subscriptions` gave each block's header at once, but named it as open. It now names it as sealed. No expectation changed.

## Cost
A feed's first block may be the one that `eth_blockNumber` has just named. No format or message changed.

## Review
A tester ran the first case with each build. Of 40 transactions, the subscription missed 28 and the filter 30 without the fix, and neither missed any with it. A search from the block after `eth_blockNumber` still missed 23, as the differences say.
The new test fails without the fix, and passed five times. The changed fake log gives the same latest block as before, and no expectation changed, so those tests are as strict. It no longer has an open block with entries, which the new test has.
Only read: a subscriber that joins a running feed can miss only blocks that were sealed before its grant.
