# Bug 246: a recent system transaction's lookup waited for history

## How it showed
A tester of clients stopped history, and asked for the receipt of the newest block's first transaction. It came after 5 s, and a user's after 4 ms (L1, O4).

## Cause
A hash was first looked for among users' transactions, in the relays and then in history. Only after that were the relays asked for a system transaction.

## Fix
Before history is asked for a user's transaction, a relay is asked whether the hash is a recent block's or system transaction's. If so it is no user's (`Chain.Attempts`).

## Tests
`TestARecentSystemTransactionIsNotLookedForInHistory`, in `internal/gateway/chain`, fails without the fix.

## Cost
One more question to a relay for each hash that history is asked about.

## Review
A tester ran the first case again. With history killed, a system transaction's receipt took 3 to 4 ms. Old users' transactions are still found by their hashes, as [bug 237's review](bug-237-a-block-with-much-calldata.md#review) needed. The test fails without the fix.
