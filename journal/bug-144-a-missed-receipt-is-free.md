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
