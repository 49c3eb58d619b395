# Bug 197: a kill amid a write that replaced Raft records marked a whole disk as old

## How it showed
A tester of the fix of [bug 49](bug-49-a-majority-waits-for-a-dead-sequencer.md) suspected it by reading, and a developer showed it in the simulation of consensus. It was not shown with real processes.
A former leader has records that no quorum saved, and the new leader replaces them, with its own or with a snapshot. The process is killed once its disk has that write, and before its memo has heard of it.
The next life takes its disk for old. With another of three sequencers down it waits, and `weft node give-up` is refused. Nothing is lost.

## Cause
The memo named the last durable record, which the write had just removed. The simulation saved a write and the memo in one step, so it never met that moment.

## Fix
Before such a write goes to the disk, the memo gets its first record, or its snapshot's, in `Instead`. It is dropped once the write is saved. A disk must have the memo's end or one of those (`consensus/memo.go`).

A disk that has that record has the node's log up to it, as the node had it after the write. What it may lack of the earlier log is what Raft had told the node to drop.
Nothing from the write is acknowledged before it is saved, and by then the memo has the new end. A copy from before the write that lacks the memo's end is still old.

## Tests
`TestAKillAmidReplacingRecordsLeavesAWholeDisk` failed before, for records and for a snapshot. It also demands that an old disk is still found out at that moment.
`TestRandomKillsAmidWrites` kills nodes amid such writes while one gets old disks. It fails without the fix. With `-seeds 600`, of which it takes 120, it passed, and so did all the other tests of consensus.

## Cost
The memo has one more field, and is written once more for each write that replaces records. A memo without the field is read as before.

## Review
