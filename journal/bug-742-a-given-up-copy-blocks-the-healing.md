# Bug 742: a given-up replacement's folder blocks its group's healing

**Open.** A model that tested small disks found it on real processes.

The only spare machine had room for one store. It froze as the copy ended, its host was given up, and it returned. The group stayed at one host.

**Cause.** A removed node's folder stays until all of its set are ready (`sequencer/healer`, `Sweep`). The set can't get ready, since that folder takes the room that the next replacement needs.

Neither of these was built:

| Option | |
|---|---|
| Delete the folder once any host of the group is ready | It may be a whole store, and the only other one. If that host died during the next copy, the last copy would have been deleted |
| The next replacement on that machine takes the folder over | Safe, and it saves the copy. But a folder belongs to one node's name, so it needs a new order to the machine |

Meanwhile, another machine or more room ends the wait.

**Test.** `TestAGroupHealsThoughAGivenUpCopyTakesTheOnlyRoom` is marked. It runs the healer's model with disks.
