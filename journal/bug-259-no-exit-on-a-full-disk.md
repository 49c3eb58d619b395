# Bug 259: a node on a full disk did not exit on SIGTERM

## How it showed
A tester of the core saw hosts and relays still running 8 s after the signal. A real relay on a small, full file system showed it again.

## Cause
A node that stops saves what it has in memory. Pebble repeats a failed flush for ever, and the writes that wait for it cannot be cancelled.

## Fix
Every 3 s after the signal, `weft run` looks whether a database has just failed for lack of room. If so, it says that and ends the process. That is a crash, which every role bears. A node whose disk has room is awaited as before.

## Tests
`TestAStoppingNodeIsAwaitedUnlessItsDiskIsFull` fails without the fix, and `TestAFlushThatWaitsForRoomIsKnown` checks what it goes by. A real host and relay now exit, and catch up later.

## Cost
At its next start, the node fetches again what it had not saved.

## Review
In the runs of [bug 258](bug-258-pebble-on-a-full-disk.md), each host and relay was gone within about 3 s of SIGTERM, and caught up later with nothing lost.
A leading sequencer on a full disk ended by itself before the signal, as it could not write the Raft log, or else exited at once on it. One whose archive waits for room while its Raft log can be written was not brought about.
The first test fails with the fix taken out.
