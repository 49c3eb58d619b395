# Bug 601: a drop deleted what a backup needed for a group that had been removed

**Fixed.** A model that tested backups found it on real processes, in 3 runs of 3.

## How it showed
A backup, `weft group remove 0`, and `weft history drop --backup` all succeeded. A recovery then said *the backup has the state of group 0 only as of position 50, and history lacks positions 51 to 72*.

## Cause
The drop went by the running network's groups, and the recovery by the backup's ledger and list of nodes, which still had group 0. The backup's own check and its manifests had the drop's blind spot.

## Fix
- `Occupied` gives the groups that have state as of a ledger. A drop, the check, a manifest and a recovery all add those to their own list.
- A recovery does without a group that has no start, if the ledger *at the log's end* shows it empty. Its state went to other groups in steps of moves, whose records have all their inputs. The new network has that group as removed, and the command says so. That mends the backups that version 4's drops have harmed.

| Other option | Why not |
|---|---|
| Only the first | Harmed backups stay useless, though all their data is there |
| Only the second | `--until` a time before the removal needs the group |
| Have a drop read the backup's list of nodes too | With the second, a group that the ledger shows empty needs nothing, whatever that list says |
| Give the empty group new hosts | Their digests cover every result since the genesis, which nothing has any more |

At first the second also removed an empty group that has an archive host, and its old state with it, even if the uploads' store was merely not mounted. A model that tested the fix found that. Such a group can't be removed, so it needs a start as before.

The second reads the segments after the ledger once more, and only where the recovery would have failed.

## Test
`TestABackupOutlivesTheRemovalOfAGroupAndADrop`, with a case for each.
