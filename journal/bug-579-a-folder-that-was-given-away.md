# Bug 579: a folder that was given away was deleted

**Fixed,** before any release had it. It deleted a listed host's data, which might have been its group's only copy.

## How it showed
A machine died, and its host was healed away. It came back while the group's other hosts were down, and rightly kept the old folder.
As an operator would to use that copy, we added a host there, with `ln -s host-0-4.m6 nodes/rescue`. All four became ready. Two seconds after `weft up kill rescue`, its data was gone.

## Cause
The old name was still a leftover, so the leader named it to the machine for as long as the group was ready. Only the folder's lock kept it. The verdict outlasts a node's end by a second or so, and the lock does not.

## Fix
A folder stays while another path among the nodes' folders leads to the same directory. That covers links and bind mounts, and a folder that was moved is not found at all.

Going by the folder's label would not have done: it still had the old name, since it is written only when the list of nodes changes.

## Test
`TestAFolderThatWasGivenToAnotherNodeStaysWhileThatIsDown`, in `internal/ops/launch`.
