# Bug 227: a recovery believed a flipped group in the backup's own cluster file

## How it showed
A tester of the fix of [bug 188](bug-188-a-backup-with-damaged-settings.md) flipped one bit of a host's group in the backup's `cluster.json`, on real processes. The recovered network answered rightly and was healthy.
But one group was a replica short, and nothing said so. With two replicas, the loss of one disk would have stopped it.

## Cause
That file has no checksum, since operators may edit it. The backup's identity vouches for the settings, but nothing did for the list of nodes, and a recovery has no node to ask.

## Fix
The backup saves each host's group in `groups` too, with a checksum, and `weft recover` refuses a file that differs (`checkGroups`, in `ops/backup/settings.go`). A host never changes its group, so the two files need not be written at once.
If `groups` is lost or damaged itself, the recovery warns and goes on. A flipped name or address does not change how many replicas a group has.

## Tests
`TestARecoveryNoticesAFlippedGroupInTheBackupsClusterFile` fails without the fix.

## Cost
One more small file in a backup.

## Review
A tester changed a host's group in three ways, once with `--machines` too, and the real command refused each. So it did a damaged key. Without `groups` it warned and went on. A recovery that was repeated after one with `--machines` was not refused.
The test fails without the fix. Only read: `--machines` gives every group as many hosts as group 0 has, whatever it had.
