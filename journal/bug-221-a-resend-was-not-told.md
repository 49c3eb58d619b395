# Bug 221: a resend stayed put off after another call had got its receipt

## How it showed
A tester of the fix of [bug 72](bug-72-resends-feed-an-overload.md) noted it, on real processes. A client was beyond its allowance of resends on a WebSocket, and a call over HTTP got the receipts of 30 of its transactions.
12 s later the socket was still told "unknown" of 11. That answer is never wrong, but the wait had no bound.

## Cause
The pool told only the last call that had given up, and only if no other call got the outcome. That is right for charging a client, which is what it was for.

## Fix
The pool names each transaction whose outcome a client may have missed (`txpool.Config.Late`), and the server remembers those hashes as long as it does the sends (`Server.Ended`). A resend of one is served, whoever sends it and in whatever words.

## Tests
`TestAResendIsServedOnceAnotherCallHasGotItsReceipt`, in `lab/cases/reads`, fails without the fix. The tests in `jsonrpc/resends_test.go` tell of an outcome in the new way, and demand the same.

## Cost
A hash for each such transaction, for up to 20 s: about 40 MiB at most with the default limits. No format or message changed.

## Review
A tester only read this fix, and ran the tests of `jsonrpc`: two of them fail if the server does not remember an ended hash. A call that gives up always marks its job, so the pool names every transaction that it then takes to an outcome.
If a job was shed before that, and another gateway ran the transaction, this one is not told, and the resend stays within its client's allowance. Its answer is still only "unknown".
