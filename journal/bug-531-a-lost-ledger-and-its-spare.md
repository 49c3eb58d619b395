# Bug 531: a recovery does not take a lost ledger from its spare

**It is open.** The refusal is loud, and nothing is lost.

## How it shows
A tester of the operator's tools dropped history, made a backup, and then lost all nodes and the backup's file `ledger`. In three runs of three, `weft recover` asked for segments that had been dropped for good, though `ledger.spare` was whole.
A copy of the spare by hand cured it. A recovery also stops, with no advice, if the empty file `format-2` or the folder's `history/network/LOG` is lost.

## Cause
Two refusals tell the operator to delete `ledger`, so that it is made again from the genesis. So `readLedger` takes a missing file for that wish, even where history's start is gone.

## Test
`TestABackupWithoutHistorysStartOutlivesTheLossOfItsLedger`, in `ops/backup`, is marked.

## Left to try
No fix was tried. The spare could count whenever history can't make the ledger again.
