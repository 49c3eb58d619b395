# Bug 123: one client's many large requests held up all others

## How it showed

A tester of the fix of [bug 63](bug-63-a-gateways-memory.md) sent transactions of 128 KB on 3,500 connections, within the limits of `weft init`, on four busy cores.
A bystander in a process of its own waited up to 6 s for receipts that otherwise take 7 ms, and ever longer. It was the same over HTTP and WebSockets.

## Cause

Each such request takes a core for nearly a millisecond, to be validated, decoded and hashed, before the pool's turns apply. A client's share of `heldBytes` lets hundreds do that at once.
They took nine tenths of the gateway's time, and each step of anyone else's transaction queued behind them for a core.

## Fix

A request of over 32 KiB waits for a turn before it is taken apart, as a batch does before it starts (`awaitTurn`, in `jsonrpc/exchange.go`). There is a turn for each core, and a client has half of them at most.
The turn ends before the call waits for anything.

That left smaller requests (see the review), and any threshold has some just below it. So there is a second set of turns, in which nothing waits behind megabytes. It is for every request of over 2 KiB,
and over HTTP for any request of a client that holds over 256 KiB of them, which 256 small ones do. Only a WebSocket's small requests never take a turn: a few dozen of those start at once, and they are most of the honest traffic.

## Tests

`internal/gateway/jsonrpc/turns_test.go` counts the sends that start at once, on both transports. In the same flood the bystander's longest wait is now 0.24 s over HTTP and 0.64 s over WebSockets, in one run each.

These are a bystander's waits for a receipt before and after the second fix, on four busy cores that the flood's sender shared, in one run each. The flood had 3,000 requests in flight on WebSockets, and 1,500 over HTTP.

| Flood | Median before | After | Longest before | After |
|---|---|---|---|---|
| Sends of 31 KB, WebSocket | 461 ms | 6 ms | 965 ms | 21 ms |
| Sends of 31 KB, HTTP | 438 ms | 7 ms | 549 ms | 58 ms |
| Reads of 31 KB, HTTP | 4.3 s (one receipt) | 7 ms | 4.3 s | 60 ms |
| Reads of 1.8 KB, HTTP | 148 ms | 13 ms | 545 ms | 316 ms |
| Sends of 2 KB, HTTP | 85 ms | 20 ms | 182 ms | 1.4 s |
| Sends of 2 KB, WebSocket, which take no turn | 58 ms | 62 ms | 100 ms | 124 ms |

With turns for the last too, the median was 5 ms. But the gateway then took 39,000 small sends a second from one client, in place of 67,000, so that was not kept.

## Cost

One client's requests that take turns are taken apart on half of the cores at most, and its WebSocket is not read while one of them waits for its turn.
In the runs above the gateway took 4,300 to 6,100 sends of 31 KB a second from one client's WebSockets, in place of 10,200. Over HTTP it took about a tenth fewer small requests, and in one run half as many.

## Review

Another tester sent transactions from 3,000 callers on 300 WebSockets, on real processes, in one run each. With requests of 34 KB a bystander usually waited 5 ms, and at most 0.14 s.
With 31 KB, which take no turn, it usually waited 0.3 s, and at most 1 s. That did not grow. That led to the second fix, which `TestRequestsJustShortOfLargeDoNotAllStartAtOnce` and `TestOneClientsManyPostsDoNotAllStartAtOnce` show.

By reading only: each path ends its turn before it waits for a group, for the pool or for its client.

A third tester tried the second fix with 200 callers of one client, half of whom hung up early, on real processes. They sent calls of 30 KB, and then 9 KB that were no JSON.
A bystander's calls of 4 KB, which take the same turns, waited 39 ms at most. The client itself was answered at once afterwards, so its turns had come back. Those two tests fail without the second fix.
