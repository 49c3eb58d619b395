# Bug 178: a store that was refilled after a recovery did not know where the old log had ended

## How it showed
A tester of the operator's tools recovered a network, and replaced each history node's disk in turn. Then an old node's store was merged into theirs, as the guide allows.
The lost log's segments took the place of the new log's, and receipts became null while every node was ready.

## Cause
Only `weft recover` and `weft restore` wrote a store's `ends`. A node that copied another's store took the segments alone, and so did a backup that was begun after the recovery.

## Fix
A copy takes the source's ends first (`copyEnds`, in `history/catalog/copy.go`).

## Tests
`TestACopyKnowsWhereEarlierLogsHaveEnded` fails without the fix. The tester's case was run again, and passed.

## Cost
`SegmentsReply` has a new field, and each copy makes one more small request.

## Review
