# Bug 569: an upload on an idle network spoiled the snapshot that it repeated

**Fixed.** It was found [by reading](a-reading-of-the-newest-code.md), before any release had [uploads](uploaded-backups.md).

## How it showed
Three rounds of `--upload` ran on an idle network, and then `weft recover --until` the first manifest's time. It found that "no hash links" either group's snapshot to history, and replayed both from the genesis.
With early history dropped, that time could not have been reached, though its manifest was kept. By reading, a plain recovery met the same until history had sealed the last round's block.

## Cause
An idle log has new blocks and no new positions. So a new upload had the name of the published snapshot, and took its place at once, since its objects had just been read.
But a snapshot also says which block its host has seen, and a recovery uses it only if history reaches that block.

## Options
| Option | |
|---|---|
| **Keep the old snapshot if it is whole** | Taken. A host has just read the layers that the two share. The command reads the snapshot itself only if it has others: when its changes outweigh its first layer, or it has twelve |
| Take the new layers, and keep the old block in the description | The store in those layers has the new block too, so the two would differ |
| Name snapshots by their blocks too | Every command that reads a backup knows them by position |

## When the series changes
With another `--upload`, the new snapshot must replace the old, whose store may be lost. Version 4 then lost the earlier times of that idle stretch.
Now the second option holds there: the description takes the new layers, and keeps the old block. That the two differ does no harm once history confirms both, since they are then the same state; a host whose store has seen more of an ended log is nothing new either. So that round waits for history to seal the new block. To keep both descriptions instead would have needed the old store.

## What is left
The command's own reading mends nothing, and has no `--rate`.

## Tests
`TestAnIdleNetworkGoesBackToItsFirstManifest`, `TestAnIdleNetworkGoesBackToBeforeItsUploadsMoved` and `TestAnIdleNetworksSnapshotIsReadThoughNoUploadBuildsOnIt`, in `ops/backup`.
