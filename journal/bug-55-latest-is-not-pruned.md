# Bug 55: a call at `latest` was told "pruned"

## How it showed
A call waited for a paused group for longer than the retention. The next group that it needed had by then pruned the call's position.

## Cause
`latest` was turned into a position once, when the read began.

## Fix
A read of state at `latest` or `pending` that is told "pruned" begins again at the new end of the log, up to four times in all and within its time-out. That is still a position
between its start and its end. It holds for calls, estimates, access lists, simulations, traces of calls, balances, slots, code and nonces. Each try has its own copy of the overrides.

## Tests
`TestOnlyAReadOfTheLatestStateBeginsAgainWhenItIsPruned`, in `internal/gateway/ethapi`. `TestACallAtLatestIsNotToldThatItIsPruned` first showed the bug.

## Cost
Such a read is run, and charged, again. No format or message changed.

## Review
A tester who had not written the fix checked that every method which reads state at `latest` goes through `whileLatest`, and that a second try sees nothing of the first: overrides are copied, and a simulation starts from its arguments.
Blocks and logs need no second try, since history has them. Nothing was found, and the test lost only its mark.
