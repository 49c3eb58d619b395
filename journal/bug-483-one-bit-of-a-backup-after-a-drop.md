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

## Still open
A snapshot has no spare: `TestABackupWithoutHistorysStartOutlivesAFlippedBitInASnapshot` is expected to fail. Snapshots are nearly all of a backup, so spares would be a second backup on the same disk, and could fill it.
