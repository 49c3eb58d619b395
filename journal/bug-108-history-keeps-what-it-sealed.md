# Bug 108: history keeps what it sealed before a node was seen to compute wrongly

**Open,** and outside the fault model: nodes crash, pause and lose disks, but here one computes wrongly. It is from the inventory of documented limits.

## How it shows
- An entry is sealed before its settlement comes, and the two differ. History stops and says so, but goes on giving its own receipt, which is not the one that the client had.
- A release with other rules forks the log, and over four blocks of the wrong side reach history before that is noticed. The node stops, and the segment stays.

## Why it stays
In both cases history can't tell which side is right. To replace a sealed segment by itself would be worse: a log that has [gone back](bug-06-a-log-that-has-gone-back-is-continued.md) looks the same as a fork, and then the segment is the last copy of saved transactions.
To wait for every settlement would let one group that is down stop all sealing and pruning, and at last [all transactions](bug-110-the-log-fills-without-history.md).

The guide to upgrades had no way on from such a segment but to wipe the node, which may hold the last copy of history. It now says to take out only that segment.

## Tests
`TestHistoryGivesNoOtherReceiptThanALateSettlements` and `TestASegmentOfAForksWrongSideIsReplaced`, which are expected to fail. `TestHistoryGoesOnOnceASegmentOfAForksWrongSideIsDeleted` follows the guide.
