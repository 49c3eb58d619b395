# Bug 553: a recovery took another network's cluster file, if the genesis was the same

**Fixed.** A tester found it on real processes.

## How it shows
Two networks have one chain ID, genesis and number of groups. `weft recover --cluster` is given the survivors of one, and the file of the other. It succeeds, with the right log.
But the new network has the other's nodes, unless a survivor's list has a higher version, and all its settings. One of those is `history.droppedBeforeBlock`, so blocks that nobody has dropped count as dropped.

By reading only: the check that the old network is stopped asks the other's nodes, and the file replaces the backup's own.

The manual promises only that the genesis is confirmed. It is a fault all the same, since a recovery is not to guess, and a survivor's label has a list of nodes that contradicts the file.

## Cause
A cluster file is written before its log has a name, so it names none. Labels and marks hold only the hash of the chain ID, the number of groups and the genesis.

## Options
The second was built.

| Option | |
|---|---|
| Refuse a file whose nodes differ from a survivor's of the same version | The manual lets operators mend the file by hand, and an old file has other nodes too |
| Ask if the file shares no node's address with any survivor's list | It catches the usual mistake. It misses two networks that ran on the same addresses, one after the other |
| Give each network a random `instance`, as dev networks have, and keep it in labels and marks | It is exact, but only for new networks |

## Fix
A recovery asks for `--same-network` unless one address of the given file is in the backup's file, in a survivor's label, or among the marks that history nodes now leave in their store's `writers/`.
The given file is judged as it came, before the backup's newer list replaces its nodes: its settings would stay. An earlier release's store has no marks at all, and already makes the recovery ask for `--same-genesis`.

## Test
`TestARecoveryTakesNoClusterFileOfAnotherNetworkWithTheSameGenesis`.
