# Bug 452: one flipped bit in the backup's `teams` stopped a recovery

**Fixed.** A tester of recoveries found it.

## How it showed
With a bit of `teams` flipped, and no sequencer's folder left, `weft recover` failed with "gzip: invalid checksum", though it had every transaction.

## Cause
Nothing else in a backup has all the teams: history has only their changes, and may have dropped those.

## Fix
The file has a second copy, as the identity has ([bug 420](bug-420-a-running-backup-lost-its-identity.md)). The old copy is removed before the file changes, so that sequencers which are restored from either get the same teams.
To keep the previous file instead would have brought back keys that the recovery had found revoked. A backup that only an earlier release has written has no second copy.

## Test
`TestOneDamagedSmallFileStopsNoRecovery` fails without the fix.

## The second fix: backups without spares
An earlier release wrote each file once. That holds for [the identity](bug-420-a-running-backup-lost-its-identity.md) and the cluster file too.
- **One flipped bit is found by trying every bit** (`backup/bits.go`). The teams and the identity have checksums. A cluster file must become valid and match the identity's hash of the genesis. If two bits give different contents, neither is taken.
- **Lost teams are made again from the genesis,** with every change and charge in history (`firstTeams`). That is refused if history has a gap or a drop, or ends under rules 1, whose batches have no teams.
  It is also refused after an earlier recovery, which may have taken a revocation that no segment has. The teams then need the operator to sponsor what they have made with factories ([bug 409](bug-409-a-recovery-forgot-who-deployed.md)).

`TestAnEarlierReleasesBackupOutlivesADamagedSmallFile`, `TestAFlippedBitInAnOnlyCopyIsMendedByItsChecksum`, `TestAFlippedBitInTheOnlyClusterFileIsReadPast` and `TestLostTeamsAreMadeAgainFromAllOfHistory` fail without the fix. It costs nothing unless a file is damaged.
On backups that each earlier release's binary had made, a flipped bit in `teams` or `cluster.json` stopped the recovery before the fix, and not after. The search of a cluster file of 9 kB took about 7 s on three busy cores.

## Still open
If more of an only copy is gone, and history can't make it again, nothing holds those bytes, so no fix is possible. `TestAnEarlierReleasesBackupOutlivesLostTeamsAfterADrop` is expected to fail.

A tester flipped a bit of a port in the cluster file. Several bits make that file valid, so the recovery stops, and names the place to edit.

The search takes only files of up to 64 KiB. Gzip's checksum is of the plain text, so each try inflates the file, and the time grows with the square of its size. It was not tried on the ledger, which has all code, nor on snapshots.
