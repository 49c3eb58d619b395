# Bug 52: requests that waited for a group used up their client's bytes

## How it showed

While a group was down, one client had 2,200 transactions of 40 KB waiting for it, a third of what `waiting` allows. Its transactions that did not touch the group were then told that the gateway had no room.

## Cause

A send kept its request's share of `heldBytes` until its reply: the hex text, rounded up to a power of two. That ran out long before the pool's own limits, which keep room for new transactions.

## Fix

The pool counts a transaction itself, so a request's text is given back once all its sends have been handed to the pool, and its reads have ended (`jsonrpc/holding.go`). What stays is a kilobyte for each send.
Nothing refers to the text from then on, and a resend drops its own copy of the transaction for the job's.

## Tests

`TestASendThatHasBeenHandedOverNeitherCountsNorKeepsItsRequest` in `internal/gateway/jsonrpc` checks the count and the live heap, for lone sends and batches, on both transports. The reproducer is in `lab/cases/pool`.

## Cost

A few allocations for each send whose request has over 1 KiB; not measured. A gateway can now hold as many large transactions as `waiting` says, which takes more memory than before.

## Review

A tester who had not written the fix tried the same with reads. While a group was paused, one client made calls of 17 KB to it. After 1,600 of them, its transactions that did not touch the group were told that the gateway had no room.
A read needs its text while it waits, and since [bug 63](bug-63-a-gateways-memory.md) it counts for more.

Now a read that takes over 16 KiB, with its batch, starts only while its client holds no more than a third of the room (`holdDecoded`). The rest is left for sends, and the same run refuses none.
`TestReadsThatWaitLeaveTheirClientRoomForSends` shows it. The cost is that a client with over 170 MiB of large reads in flight is told to try again, where that was 256.

A second tester repeated that run. No send was refused, but the client's other large reads were: [bug 122](bug-122-large-reads-that-wait.md).
