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
A first mend took any twin once the last way of opening the store had failed. A tester of that had the only whole archive give way to a twin that began later, so old reads became "pruned" while all looked well.

Now an archive that begins late says so in the name of an empty file in its store, `OLDEST-N`, and takes a twin that begins no later. A store that only earlier releases have opened has no such file, so it waits for a twin that begins at 0, or for its operator to move it away.
On real processes, `TestAnArchiveHostWhoseStoreDoesNotOpenCopiesItsTwin` fails without a mend, and `TestAnArchiveHostKeepsAStoreThatHadMoreOfThePastThanItsTwins` with the first one.
