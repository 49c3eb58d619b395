# Bug 268: a poll behind a pile of calls took its events too late

## How it showed
A tester of the fix of [bug 252](bug-252-a-freeze-during-a-reply.md) froze a gateway for 11 s, and wrote 18,000 costly calls and then 200 polls to one WebSocket. On busy cores all 200 took their events, 12 to 15 s after they were sent, in two runs of two.
viem would have given up by then, and missed them (E2). On idle cores 3 did in one run, and none in another. Behind 3,000 such calls, or 18,000 cheap ones, none did.

## Cause
It is what is left of [bug 235](bug-235-a-poll-outlived-its-client.md). Only what a gateway read in the second after a pause counted as being as old as that pause (`afterPause`, in `jsonrpc/pauses.go`). This pile takes longer to read.

## A first fix, which was not enough
That second ran only while a WebSocket's reader waited for its client, and for 20 s at most, or a socket that is never idle would have got no poll through. A poll that was reached later still took its events.
So did one that lay unread for 10 s with no pause at all, or over HTTP, and one whose reader was kept off its core in a read.

## Fix
The gateway asks the kernel what a socket holds (`jsonrpc/watch.go`), beneath TLS, which reads ahead. No time limit is left.

- **On a WebSocket** it notes how many bytes have come, before each read. What follows those was sent later, unless the socket was so full that its client had to keep it back. So the note counts only once the socket has had room for a second (`jsonrpc/pile.go`).
  It has room while it holds no more than an eighth of its buffer, and after holding more, only once it has been emptied. Time without room counts against that second, and a pause starts it anew. Each request is as old as the last note that has been passed.
- A reader that waited through a pause may wake long after its bytes came. Those count as being as old as the pause. After any other long read, the kernel says when they came.
- **Over HTTP** a request is as old as the last data that its connection received.

What a gateway can't see remains [bug 86](bug-86-a-reply-that-is-lost.md): a request that is held up in its client, a proxy or the network while the gateway's socket has room.

## What was considered
- To end a pile at the first read that comes up short. One does so in the middle of a pile too, while the rest is on its way from the client's kernel.
- To send a ping, whose answer marks the end of the pile. A client's library may let the answer overtake its queue, or block on it just when the socket is full.

## Tests
In `internal/gateway/jsonrpc`, `TestAnEffectLapsesIfItsRequestLayBehindAPile` and `TestAnEffectLapsesIfItsPostLayUnread` use real sockets, with and without TLS. All four cases fail without the fix.
`TestASocketsRequestsAreAsOldAsAPauseUntilItsPileIsRead` has the bounds, on a fake clock. It was rewritten for the new mechanism, and takes in the test that was expected to fail. Two of its cases had asked for the old limits:
a request after 5 s in which nothing was read, or after 20 s of a pile, counted as new.

The first case is `TestAPollBehindAPileOfCallsAtAFrozenGatewayTakesNoEvents`, in `lab/cases/reads`. For a longer pile, a real gateway was frozen for 12 s with 50 polls behind 28,000 costly calls, and then stopped twenty times for 1.5 s.
With only the first fix all 50 took their events, after 45 s. With this one none did, and a second later the next polls had them all.

## Cost
Availability. Polls that have events fail with -32603 on a WebSocket whose socket has been mostly without room for 8 s, for as long as that lasts, also if each has waited less. It takes no fault, only a client that sends faster than a busy gateway reads: see the review. That is [bug 298](bug-298-polls-starve-on-a-full-socket.md).
The first poll may also fail after a pause on a WebSocket that has been silent since.
Each read of a WebSocket takes one or two more system calls, and each request over HTTP one; that was not measured. No format or message changed.

## Review
Of the first fix: a tester froze a real gateway for 11 s, with 100 polls behind 18,000 costly calls. On busy cores it answered them 3.5 s after it went on. No poll took its events, and the next poll of each filter had its one event, all within 1.5 s.
So it was with a second freeze of 3 s amid the pile, and on idle cores. On a socket that sent a call about every millisecond, polls worked again 1.3 s after a freeze.
The tester did not run the build without the fix, a pile of over 20 s, TLS or several gateways. The changed test only lost its mark as expected to fail.

Of this fix: a reviewer spread 20 polls among 28,000 costly calls, froze the gateway for 11 s, and then stopped it fifteen times for 1.5 s. Up to 18 polls took their events too late, on a plain socket and behind HAProxy.
A socket that has been full may stay shut to its client until it is nearly empty, and a stop in that last stretch counted as a second of room. Such a socket now has no room until it has been emptied, and two cases of the test of the bounds fail without that.
The reviewer's case was run again, twice on a plain socket and twice behind HAProxy, once with TLS. No poll took its events late, and each filter then gave its event once.

That reviewer then ran the case fifteen times with the mended build: on a plain socket, with TLS, and behind HAProxy with and without TLS. None of the 300 polls took its events, and each filter then gave its event once, within 1.4 s.
So it was in two runs with only the short stops.

The reviewer also polled four times a second on a healthy WebSocket that always had some calls in flight, for 25 s on busy cores. No event was missed or came twice, but **the cost is real**:

| In flight | Polls |
|---|---|
| 100 cheap calls with TLS, or 1,000 or 5,000 without; 200 costly ones; 8 of 100 kB; large requests or replies on a link of 500 kB a second | None failed |
| 1,000 cheap calls with TLS, at 15,000 to 22,000 a second | In one run of two, nearly all failed after the first 8 s, though each was answered within 0.2 s. In the other, 10 of 70 did |
| With TLS, 5,000 cheap calls or 1,000 reads of a balance. Without, 30,000 cheap calls or 200 of 100 kB | Nearly all failed after the first 8 s, until the load ended |

Before this fix none failed with 1,000 cheap calls and TLS, or 30,000 without. A poll on another connection then had every event.

The real sockets' tests fail without the fix, and passed five times, and three under the race detector. The rewritten test of the bounds is as strict: each old pile must still count as at least as old, and each case of recovery is still there.
The two exceptions are those named above: a socket that is never dry now counts as 250 ms old, and one that is not read at all as old. No test shows the question to the kernel after a long read. A pile over HTTP was not tried on real processes.
