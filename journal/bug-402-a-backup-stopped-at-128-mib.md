# Bug 402: `weft backup` exited with 0, but lacked transactions that had receipts

**Fixed.** A reviewer suspected it, and a tester showed it.

## How it showed
History's node was cut off while clients sent 200 MiB. `weft backup` succeeded, and a recovery from it lacked a third of the receipts.

## Cause
The fix of [bug 349](bug-349-a-backup-lacked-what-follows-an-unsettled-entry.md) put the unsealed batches in one object, stopped at 128 MiB, and returned no error.
It had three more ways to claim too much. With a bucket it saved nothing, and trusted history's writer to have done so, even one that was cut off. It took the end of a relay that was behind for the log's. And it stopped without a word if the relays had pruned the next batch.

## Fix
The unsealed batches are now a series of objects, each deleted once it is sealed. A round saves them up to the batch that the leader named, or fails. Beside a bucket they go to the backup's own folder `recent`.
A recovery holds them in memory, so beyond 2 GiB the round fails, and says how far it got.

## Cost
The second release reads only the last object of a series. So recover with this release from a backup or a store that it has written to.

## Test
`TestABackupHasAllThatACutOffHistoryLacks` fails without the fix, with 160 MiB and with a bucket.

## Review
A tester flipped a bit in one object of the series. The running backup never noticed, and a recovery ended there with only a warning.
Each round now reads up to 128 MiB of the series, and fetches it again if it is damaged. A recovery needs `--until-gap` if sound objects follow a damaged one that nothing makes up for.
`TestDamagedUnsealedBatchesAreFetchedAgainOrStopARecovery` fails without either. History's writer does not read its own series again.
