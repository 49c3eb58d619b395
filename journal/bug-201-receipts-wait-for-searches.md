# Bug 201: receipts of transactions with much gas waited for their own client's searches

## How it showed

A tester of clients noticed it by reading, and a tester of the tests showed it on real processes. A client asked for 900 searches of 150,000 events, and then for two receipts.
That of a small transaction took 2 ms, and that of one with 770,000 gas 1.1 s. [reads.md](../docs/reads.md#reads-that-cost-other-nodes) promised that receipts don't wait for searches. For a short while it named this exception instead.

## Cause

The outcome of a transaction that may have used over 524,288 gas can be large, so it is fetched at the client's turn. That turn was in the account of its searches.

## Fix

Such outcomes have an account of their own when a transaction is looked up by its hash. In the same case both receipts then took under 3 ms.

## Tests

`TestAReceiptOfMuchGasWaitsForOtherReceiptsButForNoSearch` fails if they share the account.

## Cost

A client can have eight more requests open at each group, and one more core's worth of outcomes through each gateway.

## Review

A tester who had not written the fix ran the first case again with real processes: both receipts took under 4 ms, three times. The test fails without the fix. The rest was only read.
