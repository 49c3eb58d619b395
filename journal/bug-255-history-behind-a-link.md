# Bug 255: a repeated recovery kept a dev network's history in an abandoned folder, and did not say so

## How it showed
A tester of the fix of [bug 241](bug-241-history-in-a-dead-networks-folder.md) killed `weft recover` just after it had moved the store, and repeated it with another `--out`. That network ran.
When the killed run's folder was deleted, all that had been pruned was gone, also from after the recovery.

## Cause
The backup still named the old place, which was a link by then. A store behind a link was not moved: the new folder only got another link to it, and the command said nothing.

## Fix
Such a store still stays, since the link may be the operator's own. But the cluster file names the place where it really is, and the command says not to delete that (`followLink`, in `ops/backup/rehome.go`).

## Tests
`TestARecoverySaysWhereAStoreBehindALinkStays`, on real processes, fails without the fix. In the state that the kill had left, made by hand, the command now names the killed run's folder as the one to keep.

## Cost
None.

## Review
