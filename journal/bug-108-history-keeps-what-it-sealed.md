# Bug 108: history keeps what it sealed before a node was seen to compute wrongly

**Partly fixed.** The rest is outside the fault model: nodes crash, pause and lose disks, but here one computes wrongly. It is from the inventory of documented limits.

## How it showed
- An entry is sealed before its settlement comes, and the two differ. History stopped and said so, but went on giving its own receipt, which is not the one that the client had.
- A release with other rules forks the log, and over four blocks of the wrong side reach history before that is noticed. The node stops, and the segment stays.

## Fix
History can't tell which receipt is right, but it need not give either. A writer that finds such a difference leaves a note in the store (`history/catalog/disputes.go`).
From then on that receipt, the events at its position and the list of its block are errors, as they would be had the settlement come in time. Replays and restores still use the entry.

Relays used to prune the right side's blocks on the word of the wrong segment. That is [bug 161](bug-161-pruned-for-another-block.md).

## What stays, and why
Until the settlement comes nobody can know of the difference. To wait for every settlement would let one group that is down stop all sealing and pruning, and at last [all transactions](bug-110-the-log-fills-without-history.md).
Nodes with stores of their own each make the note when they try to write. It is not copied, so a store that is filled after the operator has given the block up lacks it.

A fork's segment is not replaced without an operator. A log that has [gone back](bug-06-a-log-that-has-gone-back-is-continued.md) looks the same to history, and then the segment is the last copy of saved transactions, and the only proof of their loss.
Nothing is lost meanwhile, and the guide to upgrades says to take out only that segment.

## Tests
`TestHistoryGivesNoOtherReceiptThanALateSettlements` fails without the fix. `TestASegmentOfAForksWrongSideIsReplaced` is expected to fail. `TestHistoryGoesOnOnceASegmentOfAForksWrongSideIsDeleted` follows the guide.

## Cost
A new kind of note in the store's directory `damaged`.

## Review
A tester only read the change, since it takes a node that computes wrongly. The test fails without the fix, and was made stricter.
By the code, a note names a position but no log. One in a shared store outlasts a recovery that gives that position up, and the new log's receipt there is then an error until the note is deleted. A backup does not copy the notes.
Another tester read that through, and gave it no number. A note can only turn an answer into an error, never into a wrong one, and only after a node has computed wrongly.
A recovery keeps every segment of a shared store, so the note goes on naming the same receipt, unless `--until-gap` gives it up. The guide now says to delete the note then. That notes are not copied is in "What stays" above.
