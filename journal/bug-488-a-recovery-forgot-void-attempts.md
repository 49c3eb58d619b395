# Bug 488: a recovery reset the count of void attempts

## How it showed
A tester found it by reading. In a test, a transaction with three void attempts had one after a recovery. So it could have had 16 attempts, where nine are promised.

## Cause
The ledger kept only the last attempt.

## Fix
It counts them too, in a field that the second release ignores. An unknown count is taken as the highest, so the next attempt must be exact.
That holds under rules 3. Before them, the second release may restore some of the sequencers, and all must get the same state.

## Test and cost
`TestAResumedMachineGoesOnCountingVoidAttempts` fails without the fix. The ledger has one more number for each unfinished transaction.
