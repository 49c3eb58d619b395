# Bug 524: a host gave up a store that did not open, though nothing could replace it

## How it showed
A tester of the operator's tools dropped history, and flipped one bit in the footer of a table of the only archive host. The host set its store aside, and stayed down at position 0, in three runs of three. No value was wrong.

## Cause
After its last way of opening the store had failed, the host no longer asked whether anything could replace it.

## Fix
It always asks. Until a replica, the log or history can stand in, it keeps the store in its place, and tries again.

## Test and cost
`TestAStoreThatDoesNotOpenIsKeptUntilItCanBeReplaced`, in `internal/host`, fails without the fix. Such a host serves nothing, as before. It logs an error at each try.
