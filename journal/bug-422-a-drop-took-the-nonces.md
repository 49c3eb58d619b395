# Bug 422: a drop of history took the nonces at kept blocks

## How it showed
A tester of recoveries asked `eth_getTransactionCount` at a kept block, for an account whose last transaction before it was dropped. It was "pruned".

## Cause
History read the nonce from that transaction's record.

## Fix
If that record is gone, `Catalog.Nonce` takes the nonce of the account's next transaction, or else the relays' count at history's end. That needs no new data, so it holds for earlier drops too.

At a dropped block, it counts the account's positions in the index. Two accounts may share a term there, so the count is used only if all the account's positions add up to that later nonce.
To keep each nonce in the index would have cost bytes for every transaction, and done nothing for earlier drops.

## Tests
`TestNoncesAtKeptBlocksOutlastADrop` fails without the fix. The tester's case passes. `TestNoncesOutlastTheirTransactions` tries every position.

## Cost
A nonce at a dropped block takes time in proportion to the account's dropped transactions.
