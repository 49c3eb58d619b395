# Bug 268: a poll behind a pile of calls at a frozen gateway takes its events too late (open)

## How it showed
A tester of the fix of [bug 252](bug-252-a-freeze-during-a-reply.md) froze a gateway for 11 s, and wrote 18,000 costly calls and then 200 polls to one WebSocket. On busy cores all 200 took their events, 12 to 15 s after they were sent, in two runs of two.
viem would have given up by then, and missed them (E2). On idle cores 3 did in one run, and none in another. Behind 3,000 such calls, or 18,000 cheap ones, none did.

## Cause
It is what is left of [bug 235](bug-235-a-poll-outlived-its-client.md). Only what a gateway reads in the second after a pause counts as being as old as that pause (`afterPause`, in `jsonrpc/pauses.go`). This pile takes longer to read.

## What was considered
Neither was tried, for lack of time.

- To allow more than a second. Every poll then fails for that long after a freeze, and a larger pile still gets past.
- To count a socket's requests as old until a read of it comes up short. That needs a bound, or a socket that is never idle would get no poll through.

## Tests
`TestAPollBehindAPileOfCallsAtAFrozenGatewayTakesNoEvents`, in `lab/cases/reads`, is expected to fail. It may pass on idle cores.

## Review
