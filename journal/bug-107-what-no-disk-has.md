# Bug 107: a recovery loses what no surviving disk has

**Open.** It is from the inventory of documented limits, and is what [bug 16](bug-16-recovery-ignores-survivors.md) leaves.

## How it shows
Every sequencer and relay loses its disk, which is more than the promises cover. `weft recover` keeps what history and the backup have, and says where that ends. Later transactions are gone, though they had receipts.
Their signed bytes can run again, perhaps with another result, and their blocks' numbers are used again.

## Why no fix is possible
The signed transactions are then on no disk: hosts keep only results. One more synchronous copy would only raise the number of disks that must be lost, as more sequencers do.
Nor can the new log refuse the lost transactions, or skip their blocks, since nothing that is left says which they were.

The rest of that row of the inventory is fixed: what survivors have is kept (bugs 16, 101 and 105), and a frozen history node's late segment counts for nothing ([bug 15](bug-15-a-late-segment-of-the-old-log.md)).

## Test
`TestARecoveryKeepsReceiptsOfWhichNoDiskIsLeft`, which is expected to fail.
