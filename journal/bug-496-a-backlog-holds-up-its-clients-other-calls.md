# Bug 496: a client's backlog in the lane holds up its calls of other contracts

**It is open.** It is a wait, and other clients are not held up.

## How it showed
A developer restored [a check that was loosened](loosened-checks.md) when lanes came: while one client has very many unfinished calls of a busy contract, its call of another must be prompt.
On a fake clock, with 6,024 unfinished, it was not. The architecture says that only the overloaded flow waits. It has not been shown on real processes.

## Cause
A gateway bounds the bytes that a client has under way, at 16 MiB, and one contract's calls may take all of them. The client's next call then waits for room, whatever it touches.

## Fix
None was tried. A flow could be held to a part of its client's bytes.

## Test
`TestAClientWithManyUnfinishedAttemptsStillCallsAnotherContract`, in `gateway/txpool`, is expected to fail.

## An attempt that is not in
[A patch](patches/active-bytes-by-flow.patch) shares a client's active bytes between its flows. The marked test passes with it, but `TestNoncesBehindAGapLeaveTheirClientItsCores` fails, with a wait of 297 ms where 50 are allowed. By reading, nonces behind a gap fill the flow's share, and the missing one then gets no credit.
