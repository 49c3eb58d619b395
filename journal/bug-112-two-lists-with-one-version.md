# Bug 112: a cluster file that was edited by hand gave two lists of nodes one version

## How it showed
The tester of the operator's tools found it by reading; it was not shown with real processes. To give a lost sequencer a new address, the operator edits the cluster file and adds 1 to its version.
If that file was one change behind, it now has the log's version, with another list. A node that was started with it took that list, with a removed node on it, and as the leader would have built the next change on it.

## Cause
Of a file and a remembered list with the same version, the file won unseen.

## Fix
A node refuses to start if the two name different nodes, and says where the present list is. Addresses may differ, as a dev network may have to change its ports.
So a file that lacks only a change of address is still taken, and that address has to be given again. The edit is seldom needed now: [`weft node give-up`](bug-49-a-majority-waits-for-a-dead-sequencer.md) does without it.

## Tests
`TestAFileThatReusesAVersionIsRefused`.

## Cost
None.

## Review
Only by reading. A folder that has learned no list of that version has nothing to compare, so a node with an empty disk still takes such a file,
and keeps its list when it hears the log's. That is open, with `TestAnEmptyFolderDoesNotKeepAFileThatReusesAVersion`, which is expected to fail. No fix has been tried.
