# Bug 524: a host gave up a store that did not open, though nothing could replace it

## How it showed
A tester of the operator's tools dropped history, and flipped one bit in the footer of a table of the only archive host. The host set its store aside, and stayed down at position 0, in three runs of three. No value was wrong.

## Cause
After its last way of opening the store had failed, the host no longer asked whether anything could replace it.

## Fix
It always asks. Until a replica, the log or history can stand in, it keeps the store in its place, and tries again.

## Test and cost
`TestAStoreThatDoesNotOpenIsKeptUntilItCanBeReplaced`, in `internal/host`, fails without the fix. Such a host serves nothing, as before. It logs an error at each try.

## A regression: an archive waited for a twin that begins at 0
A tester of the operator's tools flipped a bit in a table's footer at one of two archive hosts, which both began after a drop. It stayed down beside its whole twin, in two runs of two. Before this fix it had been ready in 5 s.
Once its last way of opening the store has failed, an archive host now takes any twin's. The old store may have had more of the past, so the host never deletes it (bug 521).
`TestAnArchiveHostWhoseStoreDoesNotOpenCopiesItsTwin`, on real processes, fails without that.
