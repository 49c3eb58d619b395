# Bug 268: a poll behind a pile of calls at a frozen gateway takes its events too late (open for a pile that takes over 20 s to read)

## How it showed
A tester of the fix of [bug 252](bug-252-a-freeze-during-a-reply.md) froze a gateway for 11 s, and wrote 18,000 costly calls and then 200 polls to one WebSocket. On busy cores all 200 took their events, 12 to 15 s after they were sent, in two runs of two.
viem would have given up by then, and missed them (E2). On idle cores 3 did in one run, and none in another. Behind 3,000 such calls, or 18,000 cheap ones, none did.

## Cause
It is what is left of [bug 235](bug-235-a-poll-outlived-its-client.md). Only what a gateway read in the second after a pause counted as being as old as that pause (`afterPause`, in `jsonrpc/pauses.go`). This pile takes longer to read.

## Fix
On a WebSocket, that second now runs only while the socket's reader waits for its client (`jsonrpc/pile.go`). Until it has waited for a second in all, each request counts as being as old as the pause.
A second pause before then adds to the first. A socket that is opened after a pause has no pile. No request counts as younger than it did before, so the fix can only make a poll fail, which leaves its filter where it was.

## What is left
A pile counts as read 20 s after the pause (`longestPile`), or a socket that is never idle would get no poll through. A poll that is reached later still takes its events.
So may one whose reader is kept off its core for a second in all during reads, since that looks like waiting. And a poll that lies unread for 10 s with no pause at all is not noticed: a gateway does not know when the bytes came.

## What was considered
Neither was built.

- To allow more than a second everywhere. Every poll would then fail for that long after a freeze.
- To end a pile at the first read that comes up short. One does so in the middle of a pile too, while the rest is on its way from the client's kernel.

## Tests
`TestAPollBehindAPileOfCallsAtAFrozenGatewayTakesNoEvents`, in `lab/cases/reads`, failed in two runs of two on busy cores without the fix, and passes with it. `TestASocketsRequestsAreAsOldAsAPauseUntilItsPileIsRead`, in `internal/gateway/jsonrpc`, has the bounds, on a fake clock.
The tester's case was run twice with each build, side by side on busy cores. Without the fix all 200 polls took their events too late, and with it none did. After a freeze of 3 s all 200 got them in time.

`TestAPileThatTakesVeryLongToReadIsStillAsOldAsItsPause` shows what is left, and is expected to fail.

## Cost
Availability. After a pause of 2 s or more, polls that have events may fail with -32603 on a WebSocket that its client keeps full, for up to 20 s. On one that is mostly idle it is about a second, as before.
Each read of a WebSocket and each of its requests takes a shared lock once more; that was not measured. No format or message changed.

## Review
A tester froze a real gateway for 11 s, with 100 polls behind 18,000 costly calls. On busy cores it answered them 3.5 s after it went on. No poll took its events, and the next poll of each filter had its one event, all within 1.5 s.
So it was with a second freeze of 3 s amid the pile, and on idle cores. On a socket that sent a call about every millisecond, polls worked again 1.3 s after a freeze.
The tester did not run the build without the fix, a pile of over 20 s, TLS or several gateways. The changed test only lost its mark as expected to fail.
