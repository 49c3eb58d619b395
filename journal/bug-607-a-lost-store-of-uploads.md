# Bug 607: a lost store of uploads, or only its label, stopped a recovery that could do without it

**Fixed.** A model that tested backups found it on real processes, and so did a model that tried other systems' bugs.

## How it showed
Without the label, which a rule that expires old objects takes first, no snapshot could be read. Without the store, a recovery failed though history and the hosts were whole. After the operator gave another store, as advised, each round still failed, `weft backup list` called the lost backup whole, and a restore failed after the recovery had ended the log.

## Cause
A snapshot was whole or damaged, and any other answer ended the search.

## Fix
A store that can't be opened is *away*. That leads on to the next source, and lets nothing be deleted or set aside.
- A store is known by its label, or else by the series' turns or the snapshot's layers. A round writes a lost label again.
- A recovery and a restore try the next snapshot, a host's store, or the genesis, with a warning. If none will do, the error is the store's. A recovery keeps such a snapshot if history confirms its description, since the store may come back.
- A round only warns of an earlier series. At first it went by the address, and a model that tested the fix found that every round then failed after a recovery, which makes the lost store again at the same one. `weft backup list` asks each series once, and marks the manifests that are out of reach.
- A drop and `weft verify --group` still fail: the first deletes, and the second is meant to show it.

| Other option | Why not |
|---|---|
| Set the old series aside once a new one is whole | A lost mount looks just like a lost store |
| A flag that declares the store lost | The fallback gives the same state, so there is nothing to decide |

The cost: on a machine that merely lacks the credentials, a restore replays from the genesis if it can, where it used to fail at once. Its first lines say why.

## Test
`TestANetworkComesBackThoughItsUploadsAreLost`, with a case for each of the three.
