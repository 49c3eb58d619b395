# Bug 404: a kept transaction lost its receipt by hash with a dropped void attempt

## How it showed
A tester of backups dropped history between a transaction's void attempt and the block in which it ran. `eth_getTransactionReceipt` then said "pruned history unavailable", and a resend was ambiguous. A lost segment did the same.

## Cause
The index lists every attempt, and the lookup failed at the first that was gone. Lookups of blocks and of code had the same mistake.

## Fix
All three go through `Catalog.lookUp`, which now passes over a candidate that is gone, damaged or unlinked. That is an error only if no other candidate is the answer.

## Test
`TestAKeptTransactionIsFoundThoughItsVoidAttemptIsGone` fails without the fix. The tester's case passes.

## Cost
A transaction's attempts are read one after another, and no longer fetched ahead together.
