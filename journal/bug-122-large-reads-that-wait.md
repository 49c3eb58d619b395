# Bug 122: large reads that waited shut out their client's other large reads

## How it showed

The author of the second fix of [bug 52](bug-52-waiting-sends-kept-their-bytes.md#review) suspected it, and a tester of that fix showed it. While a group was paused, one client made 2,500 calls of 17 KB to it.
Of its 25 calls of that size to a healthy group, 15 were told that the gateway had no room.

## Cause

Large reads have a third of `heldBytes`, and kept it for all of the 30 s that they may wait. Since [bug 98](bug-98-waiting-reads-shut-out-others.md) a read makes way at the limit on reads, but not at the limit on bytes.

## Fix

It does so there too (`endForMemory`, in `jsonrpc/running.go`). Large ones that have run for 250 ms get -32002 until the new one fits, from near the middle of the client's reads by age, as in [bug 115](bug-115-a-slow-read-made-way.md). The oldest is never ended for its bytes.

## Tests

`TestLargeReadsThatWaitShutOutNoneOfTheirClientsOthers` in `internal/gateway/jsonrpc`, on a fake clock. On real processes all 25 calls are now answered.

## Cost

A client that has its share of bytes loses the work of the reads that make way.

## Review

Another tester paused a group on real processes. With 1,400 waiting calls of 34 KB, all 25 to a healthy group were answered. But there were two holes.

- If 2,000 small reads had waited longer, they filled the older half, so no large one made way, and all 25 were refused. Now one of the younger half is then taken, if it has run for 250 ms and is not the oldest large one
  (`nearMiddle`). All 25 are answered, and `TestLargeReadsMakeWayThoughSmallOnesHaveWaitedLonger` fails without that.
- Batches of small calls never make way: [bug 137](bug-137-batches-that-wait.md).

By reading only: two reads can't wait for each other to end. A read for which the client's sends leave no room may end others in vain.

A third tester went through `nearMiddle`, by reading only, and found nothing. Whether the older half has no large read, one or many, it takes neither the oldest large one nor one that has run for less than 250 ms.
It walks all of a client's reads under the lock that all clients share, which took 0.1 ms for 4,096 reads on a busy machine. It happens only while that client has its third of the room.
