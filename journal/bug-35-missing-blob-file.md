# Bug 35: one missing blob file crashed a node at every start

## How it showed

A host or a sequencer came back without one `*.blob` file. Its database opened, and the first read of a value in that file ended the process with a panic in Pebble. So did every later start.

## Cause

Pebble lists its folder when it opens, checks only that its tables are there, and panics on a blob file that it has not seen listed. Our guard sat in `Open`, which Pebble never calls for such a file.

## Fix

`database.Open` first opens the database to read only, when nothing runs in the background, and compares the files that its catalog names with the folder. It reports a missing one as damage.
The guard then lists it all the same, so that a read of it gets to the guard, and fails with an error. A host sets its store aside and rebuilds. A relay serves the rest until it has a whole copy ([bug 1](bug-01-copies-spread-damage.md)).

## Tests

`TestAHostThatLacksABlobFileRebuilds` and `TestASequencerThatLacksABlobFileGoesOn` in `lab/cases/hosts`; `TestAMissingBlobFileIsReportedAndTheRestCanBeRead` in `internal/platform/database`;
the case `missing` of `TestADamagedArchiveServesWhatItCanUntilAWholeOneArrives` in `internal/relay`.

## Cost

Each start reads the catalog twice, at most 4 MiB. Not measured. The list of blob files comes from a method that Pebble offers for debugging, so an upgrade of Pebble must keep those tests passing.

## Review

A reviewer read the guard, and what follows when a store does not open. A host's last store that lacks a blob file does not open, and is kept: that disk is not whole, so it is beyond the promises.
The same crash at each start could come from a bad sector, which is [mended](bug-01-copies-spread-damage.md#review).

To count a bad sector as damage brought [bug 124](bug-124-a-store-given-up-for-read-errors.md).

## The residue: a group's last store
A host that lacked one blob file set its store aside even if nothing could replace it, and its group was down for good. Its last try at opening such a store now passes over the missing file. It serves the rest, and is not ready, as with any other damage.
`TestTheLastStoreOfAGroupOutlivesAMissingBlobFile` fails without that. A read of what is missing still makes the host open its store again.
