# Bug 600: after a drop, an idle group's next entry made the whole backup useless

**Fixed.** A model that tested backups found it on real processes, in 3 runs of 3.

## How it showed
A running backup takes no new snapshot of an idle group, and a drop passes over that group's old one. The group then got one transaction, and lost its disks. After one more `weft backup`, which the manual advises, neither a restore nor a recovery worked: *history lacks positions 9 to 38*.

## Cause
Only the ledger said that the group had no entry in those positions, and it knows only a group's first and last entry. So it forgot that with the next, after history had been deleted on its word.

## Options
| Option | |
|---|---|
| Save "idle through N" with the snapshot, or every idle stretch in the ledger | A new stored field. It does nothing for backups that have already forgotten, and version 4 would drop it on its next round |
| Let a drop keep all since each snapshot, and renew idle groups' snapshots | It copies unchanged state in each round, and again mends no existing backup |
| **Ask history's indexes** | Taken. They have each group's positions, and a drop deletes a segment only once an index that has been read through covers it. So the knowledge was never lost |

## Fix
`CheckGroupFrom`, which a backup's check, a drop, a recovery and a restore share, asks `Catalog.IsIdle` when it meets a gap. That believes only indexes that cover every position and are linked to history's end by hashes. A store that is away gives another error than a gap, so `--until-gap` gives up nothing for it.
It costs a page of each index over the gap, and only where the answer was an error before. A manifest's `NeedsAfter` and `weft verify --group` go by the same function.

## What stays
If the index is lost too, no hash links the snapshot either, and only the ledger can speak for it.

## Tests
`TestAGroupThatWasIdleInDroppedBlocksComesBackFromItsOldSnapshot`, and `TestAGroupThatWasBusyInDroppedBlocksIsNotRestoredFromItsOldSnapshot` for the opposite mistake.
The first draft of the former dropped nothing: its snapshot had been taken before the hosts had stored the end of a move, so the group was not idle.
