# Bug 208: a store that had lost its ends counted the lost log's segments

## How it showed
A tester of the fix of [bug 178](bug-178-a-refilled-store-had-no-ends.md) suspected it, and another showed it on separate processes. After a recovery, the only history node's store lost its object in `ends`, and the old log's store was merged in.
Of 235 receipts, 20 changed or became null, while the node was ready. With the object in place, none did.

## Cause
That object was the store's only record of where the old log had ended, and a log that `ends` did not name counted in full.

## Fix
No store has ends any more. Every node has them from the log, and counts only what they vouch for: see [bug 209](bug-209-another-recoverys-segments.md).

A first fix took a log that `ends` did not name to end before the first segment that contradicted it. That needed such a segment, and is gone.

## Tests
`TestNoStoreThatIsMergedInChangesAReceipt`, on real processes, and `TestSegmentsThatAreMergedInCountOnlyIfTheyAreOfTheLogsPast`.

## Cost
That of bug 209.

## Review
This was of the first fix. A second tester asked whether the rule can hide true history, on separate processes, and found no such case. The first case now gives 235 right receipts.
Four networks were recovered three times each, losing their last blocks each time. In one the backup's `ends` were deleted before each recovery. No receipt of 120 changed or became null: not after a recovery,
nor with all of the store's `ends` deleted, nor with those put back and the three old stores merged in. The only errors were for a segment that had been removed on purpose.
Two more networks dropped history after a recovery, one within the old log and one beyond its end, lost their `ends`, and were recovered from a new backup. No receipt was wrong, and neither step added errors. In the second, every receipt had been dropped.

The test fails with the rule switched off. Only read: a store with segments of one log, as in a network that was never recovered, is not subject to the rule. Buckets, several history nodes and kills during a recovery were not tried.

The review of the present fix is on the page of [bug 209](bug-209-another-recoverys-segments.md).
