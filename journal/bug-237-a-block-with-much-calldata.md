# Bug 237: a block with much calldata had no receipts or traces

## How it showed
A tester of clients sent transactions of 130 kB while their group was paused, and 320 landed in one block. Its receipts and traces were "response too large" for good (H3), though they have under 400 kB.

## Cause
Both are made from the signed bytes. A gateway fetched all of those at once, and counted them twice against `replyBytes`. Relays and history refuse to list over 48 MiB of them, so no setting helped beyond that.

## Fix
If a block's signed bytes are over an eighth of `replyBytes`, have no room in the reply, or are refused, the gateway takes 32 transactions at a time, by their hashes (`inParts`). A receipt keeps none of those bytes.

A block with its full transactions does hold them all, so from 32 MiB on it is still too large: that is [bug 91](bug-91-a-block-that-fits-in-no-reply.md). It is fetched in parts too, so raising `replyBytes` now helps at any size.

## Tests
`TestABlocksCalldataDoesNotCountAgainstItsReceiptsOrTraces`, in `lab/cases/reads`, fails without the fix. The tester's program now gets the receipts and traces, also of a block of 92 MiB.

## Cost
Such a block takes a lookup for each transaction. No format or message changed.

## Review
A tester gave one of two gateways a `replyBytes` of 7 MB, and compared their answers for five blocks of 13 to 41 transactions, most of 100 kB. Those had three types, creations, reverts and void attempts.
Receipts and three kinds of trace were the same: while the blocks were recent, while sequencers, a group or history were killed, and once they were pruned. Two of 175 calls timed out, during those kills, and none was partial.
A block of 224 transactions and 29 MB had the right receipts at the default limit. A block with its full transactions was only seen whole, so its fetch in parts was only read. The test fails without the fix.
