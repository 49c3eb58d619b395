# Bug 137: batches that wait shut out their client's other large batches

## How it showed

A tester of the fix of [bug 122](bug-122-large-reads-that-wait.md) paused a group, on real processes. One client sent 450 batches of 100 calls of 2 KB, each with one call to that group.
All of its next 25 batches of that size, which needed only a healthy group, were told that the gateway had no room (P5). Its smaller requests were answered. Without the pause none was refused.

## Cause

A batch keeps its bytes until its last read has ended, and counts against the third of `heldBytes` that large reads may have. But only a read that was large itself made way.
The answers that such a batch had so far filled its client's room for replies in the same way.

## Fix

A batch's reads make way together (`batchReads` and `endForMemory`, in `jsonrpc/running.go`). One is chosen as a large read is: it has run for 250 ms, and is not of the oldest request.
All of that batch's unfinished reads then get -32002, and the newcomer waits until they have let go of the text. The answers that it has, its polls' included, are still given, and its sends go on.

While a client's replies take over a third of their room, each of its requests has one such batch make way, if that holds over 16 KiB of answers.

No two wait for each other: only a read that has been told to make way is waited for, and such a read chooses no other and waits for no batch.

## Tests

In `internal/gateway/jsonrpc`, on a fake clock: `TestBatchesThatWaitShutOutNoneOfTheirClientsOthers`, `TestBatchesOfEveryShapeMakeWay` and `TestABatchThatMakesWayKeepsItsOtherAnswers` fail without the fix.
`TestBatchesThatEndEachOtherAllEnd` looks for a deadlock. On real processes, with 450 such batches waiting for a paused group, all 25 others were refused before, and none is now.

## Cost

A client that has its share of bytes loses all the unfinished reads of a batch, also those that were only slow or had not begun. No format or message changed.

A batch that also has a send which waits keeps its answers, and 512 bytes for each read, until that send ends. Those can't make way, since a send's answer must not be lost.

## Review
A tester paused a group, on real processes, and sent 700 batches of 400 KB over HTTP, and then over WebSockets. Each had calls to that group and to another, a send and two polls. Most batches had to make way.
Each time all 700 sends got their own receipts, and every call got one answer with its own ID. Over 900 polls got -32002, and yet none of the 120 filters skipped or repeated an event or a block.
The three tests fail if a batch's reads don't count as large.
