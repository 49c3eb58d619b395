# Bug 420: a running backup that had lost its file `network` logged no error

**Fixed.** A tester of recoveries found it.

## How it showed
The folder of a running backup was emptied, or one bit of its file `network` flipped. The backup went on taking snapshots, and logged no error. `weft recover` then said that the folder was no backup, and no flag got past that.

## Cause
The identity, the format's mark and the store's label were written once, at the start, and never read again. The identity had one copy.

## Fix
What the start did is now part of every round (`backup/upkeep.go`): it writes whatever is missing or damaged, and reads the identity as a recovery would. An emptied folder is locked again, and logged as an error, since a lost mount looks the same.
The identity has a second copy, `network.spare`, for damage that comes after the backup has stopped. A backup of an earlier release gets it in its first round.

## Cost
A few small reads every 5 s.

## Tests
`TestARunningBackupFillsAnEmptiedFolderAgain` and `TestOneDamagedSmallFileStopsNoRecovery` fail without the fix.
