# Bug 401: a drop that the manual allowed left nothing to recover, because the ledger was older than the snapshots

## How it showed
A tester of backups kept history in a bucket, and dropped it up to the groups' last snapshots, as the manual allowed. Half a minute later `weft recover` failed, with every node's folder:
"it has the nonces only as of position 1067, and history lacks positions 1068 to 6171".

## Cause
A recovery also needs every segment since the ledger, which was renewed every ten minutes. The backup was meant to renew it at once if a gap follows it, but listed only a bucket's new segments, and so never saw the drop.
And a recovery did not use the nonces that every sequencer's folder has.

## Fix
- **A snapshot gets its name in the backup only once history and the saved ledger have passed it** (`ops/backup/published.go`). Until then it waits in `work`, where restores and recoveries still find it.
  So the manual's old rule is now true by construction. That also fixes [bug 424](bug-424-a-drop-outran-the-usable-snapshot.md).
- A running backup notices that a bucket's first segment has gone, and lists it again.
- **A recovery takes the ledger from a surviving sequencer** if history does not lead on from the backup's (`rescue.go`), as for a backup of an earlier release, or a damaged ledger. Code comes from the survivors' archives.
  That ledger ends in a block that only the new log has. So it is saved as `ledger-LOG`, and counts only for logs that stem from that one.

To renew the ledger sooner would only have narrowed the window.

## Tests
`TestARunningBackupsLedgerIsAsNewAsItsLastSnapshots` and `TestARecoveryTakesTheNoncesFromASequencerIfHistoryDoesNotReachTheLedger` fail without the fix. The tester's case passes.

## Cost
The ledger is written once more for each round of snapshots, and a bucket gets one more small read every 5 s. A new snapshot shows up to a minute after its round. The second release does not see the snapshots that wait.
A relay's folder alone does not give a ledger, since it lacks unfinished transactions and moves.
