# Bug 477: one flipped bit in the backup's ledger stopped a recovery, though every folder had survived

## How it showed
A tester of the operator's tools dropped history, began a backup, and flipped one bit of its `ledger`. `weft recover` failed with every node's folder: "block 14 is no longer in history's store".

## Cause
Nonces and code came only from the ledger or from history. The survivors' tables and archives had both.

## Fix
That of [bug 401](bug-401-a-drop-outran-the-ledger.md): a recovery takes both from the survivors. It still fails if no sequencer's folder is left.

## Test
The case `damaged` of `TestARecoveryTakesTheNoncesFromASequencerIfHistoryDoesNotReachTheLedger` fails without the fix. The tester's case passes.
