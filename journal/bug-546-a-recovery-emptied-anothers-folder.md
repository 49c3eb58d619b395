# Bug 546: a recovery took any folder with a file `ledger` or `teams` for a backup, and deleted its `work`

**Fixed.** A tester found it on real processes, before any release had it.

## Cause
A recovery needs no `network` file, so it told a backup from somebody's own folder by the names in it. One text file called `ledger` or `teams` was enough. It then deleted the folder `work` there, and replaced `teams`.

## Fix
Without its identity, a folder counts as a backup only by what nobody else makes (`ops/recovery/identify.go`): the mark of its format, teams or a ledger that pass their checksum, or a lock beside a snapshot or a recovery's drafts. Any other must be empty.

## Test
`TestARecoveryTakesNoFolderForABackupByItsNamesAlone` tries seven names.
