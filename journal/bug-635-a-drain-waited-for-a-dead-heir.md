# Bug 635: a drain waited for a dead replacement, and then left an extra sequencer

**Fixed.** A model that tested healing found it, on real processes.

A sequencer's machine was drained, and its replacement's machine died. Each run of the drain waited for ever. A drain of the second machine replaced that node one for one, and the network ended with four sequencers.

The drain took a listed replacement whatever had become of it, and its wait had no end. The second drain did not know that the node was a replacement.

The drain now gives a replacement up if its machine is dead or drained, or if it does not answer or has no room for as long as the healer would allow (`ops/membership/heirs.go`). It then chooses another machine, tries each once, and fails when none is left.
A drain that meets an unfinished replacement ends it first: it removes the old node if the new one is ready, and else the new one. It does so only if the old node's machine is drained or silent, since the operator may have kept both.

A replacement that answers and has room is still waited for without a limit, and the drain prints why. A history node may read its store for hours and show no progress, so the healer's deadline would cut honest work short. To drain its machine ends that wait.

The test is `TestADrainGivesUpADeadReplacementAndLeavesNoExtraSequencer`, in `lab/cases/operator`.
