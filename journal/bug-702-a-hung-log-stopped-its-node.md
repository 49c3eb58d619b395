# Bug 702: a hung disk stopped a node at its next log line

**Fixed.** No data was at risk. A model that tested the operator's tools found it on `cb4b4296`, by freezing one machine's file system.

`weft up` puts each node's log on the data disk, and `slog` writes each line under one lock. So code that was built to do without a hung disk stopped at its own log line:

| Node | What happened | With the log on another disk |
|---|---|---|
| A gateway, at the next change of the list of nodes | No receipt for 65 s, until the disk was back | The slowest took 0.1 s |
| The leader, as it handed over | It stayed on its Raft loop, and went on exporting that it led. `WeftLogStandsStill` paged, though another led | |

Our own tests of hung disks missed it, since they hang the node's `vfs`, which the log does not go through.

| Option | Why, or why not |
|---|---|
| Move the two lines out from under their locks | There are hundreds of others, and the handler's own lock is enough to stop a loop |
| Write the log in the background | A crash or a kill would lose the last lines, which matter most |
| **Wait for each line, but for 100 ms at most** | Taken. After one such wait nobody waits until the log has caught up. 4,096 lines are kept, and the rest counted |

It costs a hand-over between two goroutines for each line. The main job logs nothing.

The test is `TestALogThatHangsHoldsUpOneLineBriefly`, in `internal/platform/node`. The finder ran both cases again on real processes, and neither shows any more.
