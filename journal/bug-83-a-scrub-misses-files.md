# Bug 83: a scrub could miss files, and so forget known damage

## How it showed

The race detector found it, in the tests of hosts, relays and sequencers. It came with the fix of [bug 1](bug-01-copies-spread-damage.md).

## Cause

A scrub listed the files of Pebble's current version without holding that version. If a flush replaced it meanwhile, Pebble emptied it, and the list lacked the blob files.
A pass over too few files ends well, which clears the note of damage. And a damaged file that is missing from the second list passes for one that was compacted away.

## Fix

`liveFiles` holds the version with an iterator while it reads it. Pebble installs a version and gives it to iterators under one lock, so an iterator has the version that was current both before and after its making.

## Tests

`TestTheListOfFilesIsWholeWhileTheDatabaseChanges`, in `internal/platform/database`, fails within a second without the fix.

## Cost

An iterator that reads nothing, for each listing. Not measured.

## Review

Held. The change was read, and its test passed three times under the race detector. The iterator reads nothing and is held only while the names are collected.

`TestEveryMethodMayBeCalledAfterClose` is as strict as before for every method that it had. Only `RunScrubber` takes a context, which must end before `Close`, and is now given one that has.
