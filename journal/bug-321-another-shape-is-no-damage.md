# Bug 321: a record of another shape was taken for damage

**Fixed.**

## How it showed
The commit `5f19178` was never released, but marks its folders as version 1. Its head has 10 fields, and the release's has 12. A relay on such a folder failed to decode the head, set its archive aside as damaged, and went on with an empty archive.
The next archive to be set aside would have replaced it. The code of hosts and history also called any failure to decode damage, though the release's host set nothing aside in a trial of 2 s.

## Cause
`database.IsDamage` calls every error damage that is not the system's. But Pebble, zstd and gzip have checked those bytes, so they are as they were written. Only the reader can be wrong.

## Fix
- Bytes that have passed a checksum and don't decode are `compat.ErrUnknown`. A sequencer, relay, host or history node that meets them says so and exits, at its start or later. Nothing is set aside.
- That alone was not enough. By the time of the first read a node has raised its folder's marks to version 2, and Pebble has written a new manifest, so the binary that wrote the folder would refuse it too.
  So a folder with an older label is first **inspected, read only**: the Raft log's snapshot and records, the archive's head and last batch and entry, the store's head, proof and last result, and the footer of history's last segment.

## What failed
- I expected the host to fail on its head. That is packed by hand, so another layout may decode to other numbers. The store of `5f19178` is told by its missing proof.
- The first inspection of history went through its catalog, and passed. Segments of `5f19178` have names of another form, which a catalog skips, so the store looked empty. It now lists the store itself.

## Cost
Another database's blob file of the same name and size passes its checksums too. If a value in it doesn't decode, the node now stops, where it used to fail that read or mend itself. That costs time, and no data.
The inspection reads samples. A folder in which only other records differ is marked, and its node stops when it meets the first of them.

## Tests
`TestAFolderOfAnUnreleasedCommitIsRefusedAndKept` starts each role on a real folder of `5f19178`, and compares every file's bytes afterwards. `TestARecordOfAnotherShapeIsNoDamage` does without the inspection. Both are in `ops/roles`.

## Review
Old copies and a replica's files were laid over folders on real processes, and none was taken for another version: see [the review of the upgrade](freezing-version-1.md#review).
No such run met a blob file of the same name and size with other kinds of values. For that case the message now says to empty the folder. `TestAnEntryOfAnotherShapeIsReportedAndIsNoDamage` covers a record that a running relay meets.
