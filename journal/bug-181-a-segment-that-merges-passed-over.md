# Bug 181: a segment that had been damaged was never merged into an index

## How it showed
A tester of the operator's tools damaged a segment, put a good copy back, and later dropped history as the guide says. From then on every unknown hash was an error, and not null.

## Cause
A merge joins four neighbours, and passes over damage or a gap. So up to three segments stayed between merged indexes for ever, while the guide takes all before the last index to be in one.

## Fix
When there is nothing else to merge, a whole segment that lies before a merged index gets an index of its own (`mergeable`, in `history/catalog/merge.go`).
A segment that is still damaged can get none, so the guide now says to drop history only while the nodes are ready.

## Tests
`TestASegmentThatMergesHavePassedOverIsMergedOnceItIsMended` fails without the fix. The tester's case was run again, and passed.

## Cost
None: a search read those segments' own indexes before.

## Review
A tester ran the first case again on separate processes, and it passed. The test fails without the fix. That the new merge ends, also with segments that overlap, was only read.
