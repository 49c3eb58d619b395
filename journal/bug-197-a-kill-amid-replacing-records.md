# Bug 197: a kill amid a write that replaced Raft records marked a whole disk as old

## How it showed
A tester of the fix of [bug 49](bug-49-a-majority-waits-for-a-dead-sequencer.md) suspected it by reading, and a developer showed it in the simulation of consensus. Its review then showed it with real processes.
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
A tester who had not written the fix found no disk that passes and has broken a promise.
- With real processes, on disks whose syncs hang: `TestAKillAmidReplacingRecords`, which was added. A former leader is killed once its disk has the write, and the new leader is paused. With its own disk it goes on, which it did not without the fix.
  With an old disk, or with a copy from amid the write that is put back after it has saved more, it waits over two starts, `give-up` is refused, and nothing is lost. That last case fails if `Instead` is never dropped.
- In the simulation, with 40 seeds of cuts, kills and old disks: each memo that had vouchers was tried against up to 60 copies of its node's disk, also from amid writes, at 275 moments with such a write under way and at others.
  Of 158,566 copies 8,567 passed, and each of those had all that the node had saved and had not been told to drop. Both of the fix's own tests fail without it.
- Only by reading: a snapshot with real processes, and an old disk that has the record because it was replaced and then came back. That disk too lacks only what a later leader had dropped, which can't have been committed.
