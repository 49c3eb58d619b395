# Bug 419: with an old cluster file, a host took an archive host's folder, and pruned it

## How it showed
Found by a tester of an operator's slips. A host with its first cluster file was started on the folder of an archive host that had been added later. The old state was pruned.

## Cause
A removed node's folder may go to another node, and a name that the file lacked counted as removed.

## Fix
The newer of the two lists decides, the file's or the label's. If they have one version, a name on either counts as listed.

## Tests
`TestAnOldFileDoesNotMakeAFoldersOwnerARemovedNode` fails without the fix. The tester's case on real processes was run once more, and passed.

## Cost
A node that takes over a removed node's folder needs a cluster file from after the removal, unless the folder's label has heard of it.

## Attempts that failed
None.
