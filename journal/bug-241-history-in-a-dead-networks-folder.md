# Bug 241: a recovered dev network kept its history in the dead network's folder

## How it showed
A tester of the operator's tools recovered a dev network into a new folder, ran it, and deleted the old folder. All that the new network had pruned was gone, also transactions from after the recovery.

## Cause
A dev network's store is `history`, beside its cluster file. The backup saves the whole path, so that a recovery finds the store, and `weft recover` gave that path to the new network.

## Fix
The backup notes that the store is inside the network's folder. `weft recover` then moves it into `--out`, leaves a link behind, and names the new place in the backup's cluster file (`Rehome`, in `ops/recovery/rehome.go`).
It is moved and not copied, so a second recovery finds what the new log has sealed even if no backup has run since, and a repeated one still finds all of the old log's.
By then the backup has all that the new log begins with, so a kill at any point loses nothing.

If the move fails, as across file systems, or the store is [behind a link](bug-255-history-behind-a-link.md), the new network uses the old place as before, and the command says not to delete it. A store that the operator has named by its whole path is never moved, and neither is one that another network has by now.

## Tests
`TestARecoveredDevNetworkOutlivesTheOldFolder`, on real processes, fails without the fix, and the tester's case now gives the logs. `TestARecoveryLeavesAnotherNetworksStoreWhereItIs` has a new network in the old folder.

## Cost
One more small file in a dev network's backup.

## Review
A tester, on separate processes, repeated a recovery into another folder, and into the same one after deleting it. With the old and the abandoned folders deleted, all events were there. Across file systems the command said what to keep, and the network ran.
A kill just after the move left history in the abandoned folder, with no word of it: that is [bug 255](bug-255-history-behind-a-link.md).
The state between the move and the link was made by hand. A repeat into the same folder then passes, but the restore refuses the store, and says to move it away first.
