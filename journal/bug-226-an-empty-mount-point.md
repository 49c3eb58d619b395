# Bug 226: a recovery took an empty mount point for a lost disk

## How it showed
A developer followed up what [bug 207](bug-207-a-link-to-nowhere.md) had left. A surviving machine's folder was given to `weft recover`, but the disk of its sequencer's folder, or of that one's `raft`, was not mounted.
The recovery ended at position 134 of 461, with no warning. Had the new log then run, the rest would have been lost for good.

## Cause
An empty directory in a machine's `nodes` was passed over as no relay's, sequencer's or host's. An empty `raft` or `relay` was read as one with no records.

## Fix
A node that has run has files in each of those places. So the recovery refuses an empty one, and names it (`checkMounted`, in `ops/recovery/survivors.go`). It is an error, as a link to nowhere is, since only the operator knows whether the disk is lost.

An empty folder that is itself given with `--log` or `--history` was refused already. A store's `segments` can't be a mount point, since objects are renamed into it from the directory beside it.
A shared store that is empty or away gives a warning as before: to have lost it is a common reason for a recovery.

## Tests
`TestAnEmptyMountPointIsNotTakenForALostDisk` tries three places, and fails for each without the fix.

## Cost
If the disk is lost, the operator has to delete the empty directory first, or leave that folder out.

## Review
A tester gave the real command a machine's folder with an empty `nodes`, sequencer, `raft`, `relay` or host, and each was refused. An empty `table` lost nothing, and a host's empty `state` gave a warning. A folder that was restored but never started is accepted.
If `nodes` is itself the root of a disk, its empty `lost+found` was refused too: that is [bug 267](bug-267-lost-and-found.md). The test fails without the fix.
