# Bug 531: a recovery does not take a lost ledger from its spare

**Fixed.** The refusal was loud, and nothing was lost.

## How it shows
A tester of the operator's tools dropped history, made a backup, and then lost all nodes and the backup's file `ledger`. In three runs of three, `weft recover` asked for segments that had been dropped for good, though `ledger.spare` was whole.
A copy of the spare by hand cured it. A recovery also stops, with no advice, if the empty file `format-2` or the folder's `history/network/LOG` is lost.

## Cause
Two refusals tell the operator to delete `ledger`, so that it is made again from the genesis. So `readLedger` takes a missing file for that wish, even where history's start is gone.

## Fix
The spare counts whenever the file can't be read, and both refusals now name the spare too. To let it count only where history can't make the ledger again would have kept the old advice, but given a missing file two meanings.

A recovery also does without the mark of the format, since each checked file has its own version, and without the label of the folder's history, since each object names its log. That is part of [a recovery that needs no particular file](recovery-without-a-backup.md).

## Tests
`TestABackupWithoutHistorysStartOutlivesTheLossOfItsLedger` was expected to fail, and has lost its mark. `TestARecoveryNeedsNoParticularFileOfABackup` removes each name in the folder in turn, with its spare.
