# Bug 207: a recovery took a link to nowhere for an absent folder

## How it showed
A tester of the recovery's fixes made a surviving sequencer's `raft` a symbolic link to nowhere, as it is when its disk is not mounted. `weft recover --log` gave no warning, and ended at position 15 of 65.
The same happened with a link for a node's whole folder, or for the `segments` of a surviving store.

## Cause
Through such a link the system says "does not exist", which [bug 182](bug-182-a-survivor-that-cannot-be-looked-at.md) had left as the one error that means absent.

## Fix
`ExplainAbsence`, in `platform/snapshot/links.go`, turns that error into another if a link on the way leads nowhere. `exists` and the other functions that look at a backup or a survivor use it, and so does history's store in a folder.
So a recovery or a restore fails, and names the link. It still goes on without what it can make again, or does not need: the ledger, a survivor's label, and the teams if a survivor has them.
A host's state behind such a link, and a shared store that is away as a whole, give a warning as before.

An empty directory on which a disk should have been mounted is no link: that is [bug 226](bug-226-an-empty-mount-point.md).

## Tests
`TestALinkToNowhereIsNotTakenForAnAbsentFile` tries nine paths, and fails for each without the fix. The tester's case was run again with the real programs, for some twenty paths.

## Cost
If the disk behind a link is lost, the operator has to delete the link first. A history node whose store has such a link takes the store to be away, and no longer to have a gap.

## Review
A second tester ran the case again on separate processes, for 21 paths. Each command either failed and named the path, or recovered all 65 positions. For the ledger it warned and succeeded, and the position was not noted.
Links that do lead somewhere still work: with `segments` behind one, in the backup and in the history node's store, three recoveries in a row kept all 120 receipts. The test fails with the fix switched off.
Not tried: a link that breaks under a running history node.
