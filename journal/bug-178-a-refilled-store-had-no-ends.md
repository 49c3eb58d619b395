# Bug 178: a store that was refilled after a recovery did not know where the old log had ended

## How it showed
A tester of the operator's tools recovered a network, and replaced each history node's disk in turn. Then an old node's store was merged into theirs, as the guide allows.
The lost log's segments took the place of the new log's, and receipts became null while every node was ready.

## Cause
Only `weft recover` and `weft restore` wrote a store's `ends`. A node that copied another's store took the segments alone, and so did a backup that was begun after the recovery.

## Fix
No store has ends any more. Every node and every backup has them from the log: see [bug 209](bug-209-another-recoverys-segments.md). A first fix had a copy take the source's ends before its segments, and is gone.

## Tests
`TestNoStoreThatIsMergedInChangesAReceipt`, on real processes, merges old stores into one that has nothing but its label and its objects.

## Cost
That of bug 209.

## Review
This was of the first fix. A tester ran the first case again on separate processes, and it passed. A backup that was begun after the recovery had the ends, and so had stores whose nodes were killed eight times while they refilled them. The test fails without the fix.
A store that was refilled without a restart of its node did not get them: that is [bug 190](bug-190-a-store-refilled-under-its-node.md).

Two things were only read, and not shown. Nothing notices if a shared store, or the writer's, loses just its object in `ends`. And a store that is merged in from another recovery of a copy of the same backup is of a log that `ends` does not name, so its segments count.
Both were shown later, as bugs [208](bug-208-a-store-that-lost-its-ends.md) and [209](bug-209-another-recoverys-segments.md).

With the present fix, a tester ran the first case again on separate processes, and no receipt changed.
