# Bug 98: reads that waited for a group shut out their client's other calls

## How it showed

The tester of clients and connectors paused a group, and called one of its contracts 300 times a second. After 14 s all the client's other reads were told "reads in flight limit exceeded":
calls to healthy groups, receipts and polls of filters. viem could no longer send to a healthy group, since it reads first. A client is a whole team.

## Cause

A read kept its place among the client's `reads` for all of the 30 s that it may wait.

## Fix

If a client has its share, a read that has run for 250 ms makes way for the new one, and gets -32002 as if it had timed out (`jsonrpc/running.go`). That holds whatever it waits for: a group, history or the log.
The youngest such read goes, so a client that is only asking too much still gets answers to its oldest. Nothing is ended while there is room.

## Tests

`TestReadsThatWaitShutOutNoneOfTheirClientsOthers` in `internal/gateway/jsonrpc`, on a fake clock. In the tester's script, on real processes, every other call is now served within 25 ms.

## Cost

Two more locks and a list element for each read; not measured. A client at its share loses the work of the reads that make way.
Reads of over 16 KiB are also bounded by their bytes, and make way for those too: see [bug 122](bug-122-large-reads-that-wait.md).

## Review
A tester who had not written the fix read what a read that makes way leaves behind: a poll gives its lease back, and its filter does not move. On real processes, a read that was only slow made way before those that were stuck: [bug 115](bug-115-a-slow-read-made-way.md).
