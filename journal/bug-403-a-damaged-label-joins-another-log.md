# Bug 403: a folder from before a recovery joined the new log if its label was damaged

## How it showed
Found by a tester of disks. A host came back with its folder from before a recovery, with one bit of `label` flipped. It served state that the recovery had given up, and a receipt was built on that. A relay with such a folder stopped the log for good.

## Cause
Only `label` named a folder's log. A node without one took the name of whatever log was running.

## Fix
Each store now names its log itself: see [bug 415](bug-415-a-store-of-another-group.md). A node without a label follows the log that its stores name, from before its first call. If that is not the sequencers', it says so, as it does with a whole label.
An earlier release's stores have no marks. There the name comes from the file `reached`, or else from the proof in a host's store.

## Tests
`TestAFolderWithoutItsLabelJoinsNoOtherLog` fails without the fix, and also shows that a node's own folder still works without its label. `TestAnEarlierReleasesStoreAloneNamesItsLog` has a store with neither file. The tester's cases on real processes were run once more, and passed.

## Cost
A few listings of folders at each start.

## Attempts that failed
None.
