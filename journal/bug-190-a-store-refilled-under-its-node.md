# Bug 190: a store that was refilled while its node ran got no ends

## How it showed
A tester of the fix of [bug 178](bug-178-a-refilled-store-had-no-ends.md) deleted each history node's store after a recovery, and then the file that the node names, with no restart.
The nodes refilled their stores and were ready, but often without `ends`. An old store was then merged in, and in two runs of four 33 and 72 receipts changed or became null.

## Cause
A copy wrote only the ends that the node did not have in memory, and its memory had outlived the store. A node that only copies made up for that after its next listing, but the writer copies nothing more.

## Fix
No store has ends any more. Every node and every backup has them from the log: see [bug 209](bug-209-another-recoverys-segments.md). A first fix had a copy compare the source's ends with the store's, and is gone.

## Tests
`TestNoStoreThatIsMergedInChangesAReceipt`, on real processes, merges old stores into one that has nothing but its label and its objects.

## Cost
That of bug 209.

## Review
This was of the first fix. A tester ran the first case again on separate processes, and a variant with ten minutes of retention. Both stores had their ends each time, and after the merge no receipt changed. The test fails without the fix.
A store that loses only its ends is [bug 208](bug-208-a-store-that-lost-its-ends.md).

With the present fix, a tester took both stores away under their running nodes, let them refill, and merged the lost log's store in. All 72 receipts were right, and the 60 lost ones null, also after a restart.
