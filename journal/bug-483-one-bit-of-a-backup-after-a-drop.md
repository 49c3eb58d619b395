# Bug 483: after a drop, one flipped bit stopped a recovery from the backup alone

## How it showed
A tester of the operator's tools began a backup after a drop of history, and flipped one bit of its `ledger` or newest segment. With no other survivor, `weft recover` failed, even with `--until-gap`. A bit of `cluster.json` did the same in any backup.

## Cause
A damaged ledger, or one beyond a damaged segment, is made again from the genesis, which such a backup lacks. Each of these files had one copy.

## Fix
The ledger and the cluster file get spares, as the teams have. A backup that lacks history's start also keeps a second copy of the segments since its snapshots (`backup/spares.go`).
A spare stands in only for damage. An operator who deletes the ledger or a segment means it, and may edit the cluster file: one that still loads, and is of this network, gets only a warning.

An older ledger was the other option. It needs older snapshots too, and then gives up what follows the damage.

## Tests
`TestABackupWithoutHistorysStartOutlivesAFlippedBit` and `TestARecoveryGoesByTheSpareOfADamagedClusterFile` fail without the fix. The test of bug 477 now damages both copies of the ledger.

## Cost
The ledger is written twice. After a drop, the segments since the snapshots are kept twice. A bucket's segments are not copied.

## The second fix: parity for snapshots
A snapshot had no spare, so after a drop one flipped bit in it lost the group. Worse, the manual has the operator run the backup once more before a restore, and that run set the group's only snapshot aside.

| Option | |
|---|---|
| A spare | Snapshots are nearly all of a backup, so it would double the disk |
| Keep the snapshot before | As large, and it holds drops back |
| Parity for each file | It can't bring back a lost file |
| Reed-Solomon over the whole folder, 32 shards and 2 of parity | **Chosen** (`platform/parity`, on `klauspost/reedsolomon`). It mends any two blocks, or a run or a lost file of up to 6% |

The parity lies in a folder inside the snapshot, which both earlier releases pass over. A recovery or a restore mends its own copy, and then checks it like any other, so parity can't give wrong state.
The backup's scrub puts a mended copy in place. It also renews parity that is damaged or missing, so an earlier release's snapshots get theirs in the first round. A drop still demands a snapshot without damage.

`TestABackupWithoutHistorysStartOutlivesAFlippedBitInASnapshot`, `TestADamagedSnapshotBringsItsGroupBackAfterADrop` and `TestABackupMendsTheSnapshotOfALostGroup` fail without the fix.
The first version failed two of them: the recovery mended its copy, and then read the side of the log from the damaged original.
On real processes, a flipped bit in a snapshot after a drop stopped the recovery before the fix. With it, the recovery and the restore succeeded.

A snapshot takes a sixteenth more disk, and is read once more when it is taken. To mend one takes disk for a copy.

## The third fix: the parity's index is kept twice
A reviewer flipped one bit in a table and one in the parity's index, and lost the group. The index has the files' names and the blocks' checksums, so nothing can be mended without it.

It now has a copy in a file of its own, `blocks.index`. A copy inside the parity file could share a sector with the first, and would have changed that file's format. The scrub renews parity that lacks either copy.
A trailer of zeros also passed its checksum, as an empty index. It now counts as damage, so that the spare is used.

`TestASnapshotIsMendedThoughItsParitysIndexIsDamaged` fails without the fix. The copy takes about 11 bytes for each block.

## What is still open, and why no fix is possible
After a drop, a snapshot is all that the backup has of the entries before it. If more of its bytes are gone than its parity has, many states fit what is left, and no code can tell which was the group's.
More parity, or a second copy, moves that bound and does not remove it: whatever deletes a snapshot's tables can delete a copy on the same disk. A copy on another disk is a second backup, which the manual advises.
The recovery refuses, and names the group. It gives no wrong state.

`TestABackupWithoutHistorysStartOutlivesTheLossOfASnapshotsTables` is expected to fail. At first it passed in 2 runs of 15, probably because parity made up for small tables. It now removes the parity too.
