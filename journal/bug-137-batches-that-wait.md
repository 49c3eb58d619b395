# Bug 137: batches that wait shut out their client's other large batches

## How it showed

A tester of the fix of [bug 122](bug-122-large-reads-that-wait.md) paused a group, on real processes. One client sent 450 batches of 100 calls of 2 KB, each with one call to that group.
All of its next 25 batches of that size, which needed only a healthy group, were told that the gateway had no room (P5). Its smaller requests were answered. Without the pause none was refused.

## Cause

A batch keeps its bytes until its last read has ended, and counts against the third of `heldBytes` that large reads may have. But only a read that is large itself makes way.

## Fix

None yet: it is open, and no fix has been tried. To mark a large batch's reads as large is not enough. Its bytes come back only after all its reads have ended and its reply is written, so a newcomer would end many reads, and might still be refused.
A batch must make way as a whole, without losing the answers of its sends and polls.

## Tests

`TestBatchesThatWaitShutOutNoneOfTheirClientsOthers`, in `internal/gateway/jsonrpc`, is marked as expected to fail.
