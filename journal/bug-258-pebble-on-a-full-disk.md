# Bug 258: Pebble crashed on a full disk, at each start too, and left a compaction running

## How it showed
A tester of the core saw hosts crash on a full disk, twice at their start. A developer then failed each write of an opening in turn, and filled the small file systems of a real host and relay. Three things showed:
1. Each start ended in `panic: MANIFEST flush failed`.
2. If `Open` failed a little later, a compaction ran on and panicked with `integer divide by zero`. Until then it could write in a folder that the host opens again a second later.
3. A running host panicked with a nil pointer.

## Cause
All are in Pebble 2.1.7.
1. Each opening writes a new catalog, and a failure of that is fatal.
2. The flush within `Open` starts compactions. A failed `Open` frees the caches and the lock, but neither stops nor awaits them.
3. If the last write of a blob file fails, Pebble closes the file twice.

## Fix
In `platform/database/full.go`:
1. `checkRoom` first writes and removes a file of the size of the catalog, and 64 KiB more. Without room, a host says that the disk is full and tries again, and a relay exits with that error.
2. No compaction is granted until `Open` has succeeded. So after a failure nothing uses the folder.
3. A blob file always has room reserved for its last write, so an earlier step fails instead, and Pebble tries again.

A node still ends if the disk fills just as the catalog is written. That message names the disk, and nothing is lost. The nil pointer is still possible if the file system cannot reserve room, if the sync of a blob file fails, or if the last write is of exactly 4,096 bytes.
Letting such writes wait for room was rejected: closing the database would then wait too, and a failed sequencer would not end.

## Tests
`TestOpeningOnAFullDiskIsAnErrorAndNoCrash`, `TestAFailedOpeningLeavesNoCompactionRunning` and `TestTheDiskMayFillAnywhereInABlobFile` each panic without their fix. The real host and relay no longer panic, and are healthy once there is room.

## Cost
One more write at each opening, which needs up to a catalog more room than before. A few calls of `fallocate` for each blob file, which may take 3% and 4 KiB more room. Speed was not measured.

## Review
A tester gave each node of a real network a small file system, and under load filled those of the leading sequencer, a host and a relay: eight times, four of them with a relay, with 0 to 900 KiB left.
Each was stopped and started again on the full disk, and some were then killed. None panicked, and each was ready about a second after there was room. In the run with a relay, receipts, logs and old reads of 1,352 transactions were right, also after a kill of every node, and `weft verify` found no mismatch on either host.
The three tests panic with the fix taken out. Only tmpfs was tried.

What is left breaks no promise: it is a crash of a node whose disk is full or failing, and [the guide](../docs/operators.md) says that such a node stops.
