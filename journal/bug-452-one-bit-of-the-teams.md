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

## Still open
What an earlier release wrote once can't be read twice. That holds for [the identity](bug-420-a-running-backup-lost-its-identity.md) too. `TestAnEarlierReleasesBackupOutlivesADamagedSmallFile` is expected to fail.
