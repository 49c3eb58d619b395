# Bug 298: polls fail on a WebSocket that is kept full

**Narrowed, and still open.** It costs availability, and no event is missed or comes twice. The fix of [bug 268](bug-268-a-poll-behind-a-pile.md) caused it. That fix stays, since a skipped event is worse than an error.

## How it showed
The reviewer of that fix polled four times a second on a healthy WebSocket with TLS, which always had 1,000 cheap calls in flight. From 8 s on, polls failed with -32603, though each was answered within 0.2 s.
That can last as long as the load does. Without TLS it took 30,000 cheap calls. A poll on another connection then had every event.

## Cause
A full socket holds requests back in their client, where the gateway can't see how long they have waited. So a request counts as new only once its socket has had room for a second (`jsonrpc/pile.go`).
A client that sends a call for each reply can keep it from ever having that.

## Two attempts, which skipped events
A developer built both. What follows the answer to a ping was written to the connection after that ping was sent, whether or not the socket has had room.

1. While a socket's requests count as over a second old, the gateway keeps one ping with a random payload under way. Requests after its pong are no older than that ping.
   [The patch](patches/ping-marker.patch) applies to `9c61cad3`. A client that never answers is treated as it is now.
2. The same, but a ping only keeps a socket young. None is sent once its requests count as 4 s old, and a pong that took over 2 s is ignored.

Each case ran once, on real processes and busy cores. A pile has 20 polls spread among costly calls, and "late" is a poll that took its events after more than 10 s.

| Case | As it is | With pings |
|---|---|---|
| TLS, 1,000 cheap calls in flight for 25 s | 13 of 70 polls failed | None of 70 (first attempt) |
| TLS, 5,000 in flight | 31 of 44 failed | None of 45 (first) |
| 28,000 calls, a freeze of 11 s, and fifteen stops of 1.5 s | None late | None late, also behind HAProxy with TLS (first) |
| 28,000 calls and that freeze, from a client with a queue of its own | None late | **16 late** (first) |
| 100,000 calls from that client, and no fault | None late | **16 late** (second) |

That client uses `ws`, and hands it the next call only while fewer than 64 have yet to be written. That is an ordinary way to heed a full socket, and its pongs overtake its queue.
Its calls were padded, by 500 and 2,000 bytes, so that the kernels' buffers could not hold the pile.

So a pong says when a request was written, and not when its caller began to wait. A client with an old queue and one that makes each call afresh both keep the socket full, and both answer pings promptly.

## The fix, for a client that waits for its replies
Only one thing tells those two clients apart: the second stops sending when replies stop. So the gateway stops them (`jsonrpc/rundry.go`).

Once a crowded socket's requests count as 3 s old, its reader begins no more. It moves all that comes into memory, until no more than 16 KiB have come in a second without a pause. The socket has then had room for a second, which is what the rule of bug 268 asks.
What follows is no older than that moment. What was read ahead stays as old as it was, and counts as a crowded socket until it has been taken.

If the client still sends after a second, or its share of 64 MiB is full, nothing is concluded. The time until the next try then doubles, up to a minute, so that a client which does not wait for replies is hardly held up.
Only a socket on which a poll has found events is treated so. A larger buffer alone was not built, since it would have hidden an old queue behind a slow link.

On real processes and busy cores, without TLS, a client polled for 25 s:

| In flight | Polls that failed before | Now |
|---|---|---|
| 30,000 cheap calls | 17 of 24 | None of 26, and none of 19 |
| 2,000 of 2 kB | 43 of 60 | None of 55 |
| 200 of 100 kB | 48 of 67 | None of 62 |

The last two rows are from a first version, which still failed 19 of 34 in the first. It did not try while a socket was below the mark for crowding but had not been emptied since.

The two cases that the pings had failed were run too, with a client in Go that had polled before and wrote its queue as the socket took it. No poll took its events late behind 28,000 padded calls with a freeze of 11 s and eight stops, or behind 140,000 with no fault.
Neither `ws` nor a proxy was tried.

## Cost
Such a socket's calls wait for a second in every four, sends included, or for up to two if the try fails. A gateway may take 64 MiB more. No format or message changed.

[Bug 86](bug-86-a-reply-that-is-lost.md) is a little wider. A client with an old queue now looks new if it too falls silent for that second: because it is frozen itself, or because it takes a call from that queue only for each reply, and its time-outs run meanwhile.
The second sends the same bytes as the client that this fix is for, so no fix could have told them apart.

## What is left
The first polls with events fail on a socket that has been full for 8 s by then. To prevent that, every full socket would have to be held up, also those that only send.
Polls still fail for as long as a client keeps the socket full without waiting for replies, or has more in flight than its share of that memory.

## Tests
All are in `internal/gateway/jsonrpc`, on real sockets with and without TLS. `TestAPromptPledgeHoldsOnASaturatedSocket` fails without the fix.
`TestAPledgeLapsesBehindAQueueThoughItsSocketIsLetRunDry` has a queue that fits in memory, one that does not, and one on a slow link. It fails if what was read ahead counts as new, or if a try that failed counts.
`TestTheFirstPledgeHoldsOnASocketThatHasLongBeenSaturated` is expected to fail.
