# Bug 298: polls fail on a WebSocket that is kept full

**Open.** It costs availability, and no event is missed or comes twice. The fix of [bug 268](bug-268-a-poll-behind-a-pile.md) caused it. That fix stays, since a skipped event is worse than an error.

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

## A third attempt, which was undone
Only one thing tells those two clients apart: the second stops sending when replies stop. So another developer had the gateway stop them. [The patch](patches/run-dry.patch) has it.
Once a crowded socket's requests counted as 3 s old, its reader began no more, and moved all that came into memory until the socket had been quiet for a second. What followed counted as new.

It ended the errors. On real processes and busy cores, without TLS, a client polled for 25 s:

| In flight | Polls that failed before | With the patch |
|---|---|---|
| 30,000 cheap calls | 17 of 24 | None of 26, and none of 19 |
| 2,000 of 2 kB | 43 of 60 | None of 55 (an earlier version) |
| 200 of 100 kB | 48 of 67 | None of 62 (an earlier version) |

A client in Go that wrote its queue as the socket took it had no late poll. But a client that takes a call from an old queue only for each reply, while its time-outs run, also falls silent when replies stop, as does one that is frozen.
It sends the same bytes as the client that the patch was for. So its polls would count as new, and could take events after it had given up on them. That was reasoned, and not run.
A skipped event is worse than an error, so the change was taken out again. It had also held such a socket's calls up for a second in every four.

A larger buffer for each socket was not built. It only moves the limit, and lets a stalled gateway's sockets take more of the kernel's memory.

## Test
`TestAPromptEffectHoldsOnASaturatedSocket`, in `internal/gateway/jsonrpc`, is expected to fail. It uses real sockets, with and without TLS, and both cases pass with the first attempt.

## It is only an error
By reading `effects.drop`: a poll that counts as late has its result replaced by the error, and its lease is settled as unwritten, so the cursor stays. The code is -32603, on which viem keeps its filter. The tests in `watch_linux_test.go` assert both the error and that the effect did not hold.
