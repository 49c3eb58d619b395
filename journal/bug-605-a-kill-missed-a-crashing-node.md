# Bug 605: `weft up kill` did nothing to a crashing node, and its folder was then deleted

**Fixed.** A model that tested healing found it, on real processes.

## How it showed
A host ended at each start. The operator killed it, and the command exited with 0. It was still started every 2 s, was replaced after the healing delay, and lost its folder.

## Cause
The wish was a flag on the process, and was set only on a live one. A crashing node is nearly always between two lives. `wipe` and `pause` failed likewise, and any restart of `weft up` forgot every wish.

## Fix
A *hold* belongs to the node's name (`ops/launch/holds.go`). `kill`, `wipe` and `pause` make one. `start` and `restart` end it, and `resume` ends that of a pause.
A node that is held is not started, is not reported to the healer, and keeps its folder even if it is replaced, since its repair may have begun before the kill.

Holds are empty files in `held/`, so they outlast `weft restart --skip` and a reboot, and a full disk still takes them. Keeping them only in memory was turned down: a reboot in the middle of a restore would start the host on half a folder.
`weft dev` saves none, since it always starts its whole network.

The look at the nodes' readiness took the launcher's lock, which is held while a log is opened. So a machine whose disk hung might never report its failing nodes. It needs no such lock now.

## Cost
A killed node no longer comes back with a restart of `weft up`, which says so when it starts. The check of the promises had relied on that in two places: its loss of power now has `CutPower`, and `broken-disk` starts its dead history node itself, at its end.

## Tests
`TestANodeThatIsKilledOrPausedBetweenTwoLivesStaysAsItIs` and `TestTheFolderOfAKilledNodeStaysThoughItIsReplaced`, in `ops/launch`.
