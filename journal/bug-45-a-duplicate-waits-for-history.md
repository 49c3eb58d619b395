# Bug 45: a new transaction at two gateways waited for history

## How it showed
While history was down, the gateway that lost the race answered "unknown" after 5 s, though the transaction had run at once.

## Cause
Its first search for the original reached only as far as it had heard of the log. That missed the original and went on to history, whose error ended the transaction.

## Fix
The first search asks only the relays. The second, which reaches as far as the leader's word on the nonce, goes on to history. So does a last one if the leader does not answer.

## Tests
`TestANewTransactionAtSeveralGatewaysNeedsNoHistory`, which depends on timing, and `TestADuplicateOfANewTransactionNeedsNoHistory`, which is exact.

## Cost
A duplicate that is older than the retention takes a round trip to the leader and one to a relay more. While no sequencer leads, it is answered only after the question to the leader has failed. Not measured.

## Review
A reviewer read the three searches: a refusal still needs the leader's word and a search of the whole log. The fake network of `internal/evm/execute` lacked the new search, so one of its tests crashed; it has it now.
