# Bug 14: an old index hid a recovered log's blocks

## How it showed

A network was recovered as of an earlier block than its backup had once reached. Later transactions had null receipts, `eth_getLogs` lacked their events, and a restore gave a wrong state.

## Cause

A merged index of the old log's later blocks stayed in the store. The catalog went by block numbers alone, and the new log used those again.

## Fix

An object's name ends with the name of the log that its last block came from. The new log records at which block each earlier one was ended, and every listing leaves out whatever reaches beyond its log's end
(`internal/history/catalog/lineage.go`). At first the store had that record, until [bug 209](bug-209-another-recoverys-segments.md). [Bug 15](bug-15-a-late-segment-of-the-old-log.md) has the same fix.

An index that has both dropped blocks and lost ones is the only record of the former. The recovery cuts it at the end (`segment.Cut`), so unknown hashes stay null.

## Tests

`TestRecoveryLeavesNoIndexOfLostBlocks`, on real processes; `TestObjectsBeyondTheEndOfTheirLogDoNotCount`; and `TestAnIndexOfBothDroppedAndLostBlocksIsCut`.

## Cost

Objects have other names, so older stores can't be read. Objects of lost blocks stay on the disk.

## Review

A reviewer took one network through three recoveries in a row, under load and with moves under way: with a shared folder, with stores of their own, and with a bucket. The third began from a backup that had not seen the first two.
After each, every earlier receipt was the same (about 3,000 at the end), and `weft verify` passed. Nothing broke.
