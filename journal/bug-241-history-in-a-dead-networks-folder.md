# Bug 241: a recovered dev network kept its history in the dead network's folder

## How it showed
A tester of the operator's tools recovered a dev network into a new folder, ran it, and deleted the old folder. All that the new network had pruned was gone, also transactions from after the recovery.

## Cause
A dev network's store is `history`, beside its cluster file. The backup saves the whole path, so that a recovery finds the store, and `weft recover` gave that path to the new network.

## Fix
The backup notes that the store is inside the network's folder. `weft recover` then moves it into `--out`, leaves a link behind, and names the new place in the backup's cluster file (`Rehome`, in `ops/backup/rehome.go`).
It is moved and not copied, so a second recovery finds what the new log has sealed even if no backup has run since, and a repeated one still finds all of the old log's.
By then the backup has all that the new log begins with, so a kill at any point loses nothing.

If the move fails, as across file systems, the new network uses the old place as before, and the command says not to delete it. A store that the operator has named by its whole path is never moved, and neither is one that another network has by now.

## Tests
`TestARecoveredDevNetworkOutlivesTheOldFolder`, on real processes, fails without the fix, and the tester's case now gives the logs. `TestARecoveryLeavesAnotherNetworksStoreWhereItIs` has a new network in the old folder.

## Cost
One more small file in a dev network's backup.

## Review
