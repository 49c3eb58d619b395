# Bug 140: a replay stopped a page short of a damaged segment

## How it showed
A tester of the fix of [bug 104](bug-104-a-store-given-up-for-a-history-with-a-gap.md#review) suspected it from reading, and the test below then showed it.
History claims all before a damaged segment, and relays keep only what follows that. But a replay ended up to a page earlier. So a host that had given up its store on history's word, or that was stranded, stayed down, though every entry was there.
`eth_getLogs` failed in the same way, for a range that began just before the damaged segment.

The tester's tries had missed it because their whole history was one page, which the host tries before it gives anything up.

## Cause
A page reached into the damaged segment, with its search of the index or with its records, and then failed as a whole.

## Fix
A page ends before a segment that is known to be damaged, as it does before a gap (`reach`, in `history/catalog/events.go`). A page of a replay also ends before any record that can't be read.
Damage to an index that nobody knew of fails one page, which makes it known.

## Tests
`TestPagesReachTheLastPositionBeforeADamagedSegment` fails without the fix.

## Cost
None.

## Review
On real processes a tester damaged a segment a third of the way into a history of 21,000 transactions, and emptied the disks of all six groups. Each host replayed to the last position before that segment, or up to its own first entry in it, said that it was down, and gave no answer.
With the segment put back, every count was right. The case in which relays still have what follows the damage was only read.
