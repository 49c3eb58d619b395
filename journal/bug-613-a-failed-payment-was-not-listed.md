# Bug 613: a payment that lacked funds was missing from its recipient's list

**Fixed.** A model that tested the clients' interfaces found it on real processes, and two others had it as a lead from reading.

## How it showed
A wallet with 100 wei sent twelve payments of 10 wei in one batch. The last two were included, and failed. `trace_transaction` had their frames, but `trace_filter`, `weft_getTransactionsByAddress` and `ots_searchTransactionsBefore` left them out for their recipients, with no error: 12 of 12.

## Cause
History finds an address's transactions by their claims. A run that lacks funds ends before it looks at its recipient, so it claims no key of that.
The fix of [bug 571](bug-571-an-expired-call-was-not-listed.md) made an exception for expired calls, and its comment said that there was no other.

## Fix
The index takes the signed recipient of every failed transaction, whatever the reason. Three other frames that hardly look at their account were tried, and were listed already: an inner call that lacks funds, one without gas, and a self-destruction without a balance.

Segments never change, so those of the fourth release lack these postings, and so do the indexes that it made for the first three.

| Option for those | |
|---|---|
| Seal them again | It rewrites all history, in every store and backup |
| A posting that marks a segment as complete | During a rolling upgrade either release may seal the next segment, and a merged index may stem from other copies than the store now has. Each search would first work out an index's gaps |
| Indexes beside the segments for all blocks before rules 5, and "not ready" until those are made | That mechanism exists. But until `weft upgrade`, each new block would wait for its index, and all old ones for hours |
| **The same, and where there is no index yet, read the records** | Chosen. A search is always right, and an index only makes it quick |

The new indexes are in `addresses-5`, since the fourth release would merge its own with them. For a block of rules 4 they have only the missing postings. The old folder is emptied once the log has switched.

## Cost
After the upgrade, one core of the history node that writes reads all earlier segments once, newest first. Until it has, a search of old blocks by address reads every record, so a long one may time out.
Sealing decodes the signed bytes of each failed transaction. Neither cost was timed.

## Tests
`TestATransactionIsListedForEveryAddressInItsFrames`, in `internal/ops/roles`, and `TestAFailedPaymentThatTheFourthReleaseSealedIsFoundByItsRecipient`, in `internal/history/catalog`, whose segment that release wrote. Both failed before.
`TestEachReleasesTransactionsAreFoundByAddress` demanded "not ready" before the indexes were made, and now demands the right answer.
