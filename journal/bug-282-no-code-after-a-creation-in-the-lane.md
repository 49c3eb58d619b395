# Bug 282: a gateway predicted that a contract which the lane had just created for it had no code

## How it showed
The review of [bug 232](bug-232-a-prediction-missed-its-own-gateways-code.md) said so, from reading. A developer held the sequencers' updates back, and called a factory that was hot. The first call of its new contract, sent after the receipt, was saved and void.

## Cause
That fix was in `Pool.learn`, which sees only the pool's own attempts. The lane's report gave the receipt, and taught the gateway nothing.

## Fix
On that report, the pool notes the entry as the writer of the code of each contract that it created (`Pool.finished`). Other gateways still learn of it from the updates.

## Tests
`TestAContractThatWasCreatedInTheLaneIsNotPredictedToHaveNoCode`, in `internal/gateway/txpool`, fails without the fix.

## Cost
None.

## Review
A tester ran the test ten times, and saw it fail without the fix. A busy factory made 600 contracts on real processes, with gateways killed, and every call succeeded. The first call of such a contract was not tried there.
