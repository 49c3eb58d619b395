# Bug 159: a flipped bit in a file that nothing needs cost a whole store

## How it showed
A developer of the hosts flipped one bit in every byte of every file of a small store, some 13,000 cases, and each time asked the store all that a host would. No answer was wrong.
But with 181 of the 3,087 flips in Pebble's `OPTIONS` file the store did not open. A host then sets it aside, even its group's last, and a relay does the same with its archive.
A running node with such a file could give no copy either, and its scrub found nothing.

The plan of an unfinished copy, `plan.json`, had no checksum either. With a flipped bit in a file's name, a copy that was resumed had a wrong mark of its version, and passed its check.

## Cause
That file is text without a checksum. Pebble parses the last one when it opens a database or makes a checkpoint, only to see that the comparer and the merger have the same names as before.

## Fix
Those never change here, and a folder's version is marked elsewhere. So `database` gives Pebble an empty file in its place. A plan has a checksum, and a copy whose plan is damaged begins again.

## Tests
`TestDamagedOptionsCostNeitherTheDatabaseNorItsCopies`, in `internal/platform/database`, and `TestNoFlippedBitBecomesAnAnswer`, in `internal/host/store`, which tries one byte in 23. `TestDoesNotResumeByADamagedPlan` is in `internal/platform/snapshot`. None of this was shown with real processes.

## Cost
Format: one more field in a plan. A copy's file of options is empty until the copy is opened.

## Review
A tester overwrote every `OPTIONS` file of a running network with nonsense, on real processes. A new host and a new relay became ready, and a backup took every snapshot. Then all nodes were killed, the files were overwritten again, and all started.
No store was set aside, and `weft verify` found no mismatch. The plan's checksum was only read.
