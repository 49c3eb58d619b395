# Bug 144: a huge receipt was free for a client that had stopped waiting

## How it showed

A reviewer saw it in the code, and docs/review.md listed it as a limit. A client sends an old transaction again, whose receipt has megabytes, and hangs up or names a time-out of a millisecond.
A duplicate uses no gas, so that counted as one call, though the gateway fetched the whole outcome from a host.

## Cause

A large receipt was charged when it was given to a call. The pool goes on with a transaction whose calls have all ended, and then there was nobody to charge.

## Fix

A job keeps a way to charge the last client that stopped waiting for it (`Request.Missed`), and uses it if no call gets the outcome. So each outcome that is fetched is charged to somebody.

## Tests

`TestAnOutcomeIsChargedToAClientThatHasLeft`, in `gateway/submit`, and `TestALargeReceiptThatIsMissedCountsAsManyCallsToo`, in `gateway/ethapi`. Each fails without its half of the fix.

## Cost

Three small allocations for each send of a client whose calls are limited. One that misses a large receipt and asks again pays twice, as it is fetched twice.

## Review

A tester who had not written the fix tried it on real processes, with a limit of 100 calls a second. A client sent an old transaction with a receipt of 1 MB 40 times, and each time hung up while the hosts were paused.
Its next call was turned away 34 times. For a client that waited it was 33, and for one that hung up on a small receipt, none. Each test fails without its half of the fix.
