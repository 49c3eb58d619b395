# Bug 255: a repeated recovery kept a dev network's history in an abandoned folder, and did not say so

## How it showed
A tester of the fix of [bug 241](bug-241-history-in-a-dead-networks-folder.md) killed `weft recover` just after it had moved the store, and repeated it with another `--out`. That network ran.
When the killed run's folder was deleted, all that had been pruned was gone, also from after the recovery.

## Cause
The backup still named the old place, which was a link by then. A store behind a link was not moved: the new folder only got another link to it, and the command said nothing.

## Fix
Such a store still stays, since the link may be the operator's own. But the cluster file names the place where it really is, and the command says not to delete that (`followLink`, in `ops/recovery/rehome.go`).

## Tests
`TestARecoverySaysWhereAStoreBehindALinkStays`, on real processes, fails without the fix. In the state that the kill had left, made by hand, the command now names the killed run's folder as the one to keep.

## Cost
None.

## Review
A second tester, on separate processes, killed a recovery once its link was there, and put the backup's cluster file back. The repeat named the killed run's folder as the one to keep.
One more repeat moved the store into its own folder, and that network had all events, also after the old folder was deleted. The test fails without the fix.

A recovery was also killed between the move and the link, as it asked for the link. A repeat warns that it goes by the backup's copy alone, which has everything by then. Into another folder, all went well.
Into the same folder, the restore refuses the store that was moved, and says to move it away. After that all events were there. So this costs one step, and was left.
