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

## Tests

`internal/gateway/jsonrpc/turns_test.go` counts the sends that start at once, on both transports. In the same flood the bystander's longest wait is now 0.24 s over HTTP and 0.64 s over WebSockets, in one run each.

## Cost

One client's large requests are taken apart on half of the cores at most, and its WebSocket is not read while one of them waits for its turn. The effect on honest work was not measured.

## Review

Another tester sent transactions from 3,000 callers on 300 WebSockets, on real processes, in one run each. With requests of 34 KB a bystander usually waited 5 ms, and at most 0.14 s.
With 31 KB, which take no turn, it usually waited 0.3 s, and at most 1 s. That did not grow. It is still open: `TestRequestsJustShortOfLargeDoNotAllStartAtOnce` is marked as expected to fail.
A lower threshold would help, but ordinary batches would then stop their WebSocket, which has not been measured.

By reading only: each path ends its turn before it waits for a group, for the pool or for its client.
