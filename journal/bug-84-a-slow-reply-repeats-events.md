# Bug 84: a filter's events came twice if a gateway failed while its reply was slow

## How it showed
A tester of the fix of [bug 23](bug-23-filters-skip-events.md) found two ways, on real processes, and each showed at every try.

- A reply of 20 MB went to a client that was slow to read it. The gateway was paused, or cut off from the log, so its lease expired and another gateway gave the events. Then the first finished its reply. HTTP and WebSocket were alike.
- A reply waited in a batch for 2 s, and meanwhile its gateway was cut off from all other nodes. It gave the events, could tell nobody, and they came again.

## Cause
The lease was checked once, before the reply was begun, but a write may take 30 s. And the check passed on a grant that was up to 3 s old.

## Fix
A reply is of no use without its last bytes. Those are held back until all others have left, and the lease is then checked again. If it no longer holds, the connection is closed.
A check renews the lease through the log, unless a grant has arrived in the last 20 ms. Over WebSocket a reply now also counts as written if it has left and a *later* message fails, and is not finished for a client that has hung up.

A poll used to give up on another's lease as soon as that had been renewed. The check of the promises saw one fail so with no fault, on a busy machine, and more renewals would have made that likelier.
It now waits for about 8 s, which is also what a batch that polls one filter twice takes to get its error.

What is left is the moment between that check and the news of the write: [bug 86](bug-86-a-reply-that-is-lost.md).

## Tests
- `TestAReplyIsNotFinishedOnceItsEffectHasLapsed`, in `internal/gateway/jsonrpc`, and `TestAGatewayThatCannotReachTheLogFinishesNoReply` and `TestAPollWaitsForOneThatHasRenewedItsLease`, in `internal/gateway/filters`.
- `TestAReplyThatWasOvertakenIsNeverFinished` and `TestAGatewayThatIsCutOffGivesNoEventsThatItHasHeld`, in `lab/cases/reads`, first showed the bug.

## Cost
A poll that has events takes one more system call, and up to two more records in the Raft log if its reply is slow. It fails if no sequencer leads for 3 s just then. That was not measured. No format or message changed.

## Review
A tester who had not written the fix followed the gate through pings, close frames and failed writes. On real processes five pollers overlapped on one filter, over HTTP and WebSockets that were pinged every 2 ms, and 1,500 filters were polled at once on one socket. Nothing was lost or repeated.
The moment that this fix left was wider than it had to be, and the check of the promises met it: see [bug 126](bug-126-a-lease-was-broken-after-its-write.md).
