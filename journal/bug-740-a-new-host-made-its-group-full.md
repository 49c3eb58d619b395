# Bug 740: a new host whose copy did not fit made its group full again

**Fixed.** A model that tested small disks found it on real processes, where the fixes of [626](bug-626-a-copy-that-cannot-fit.md) and [632](bug-632-a-stuck-replacement-blocked-its-set.md) met. Each had passed alone.

A group of two had lost a host. The replacement refused its copy, replayed history down to its floor, and the group refused all new state, though its live host had 29 GB free.

**Cause.** 632 told a new host by its having no position. Since 626, such a host turns to results, the log or history, and so has one.

**Fix.**

- A host that has begun an empty store counts as lacking room only once it has reached the log's end.
- An empty host within its reserve, whose copy from an ordinary replica does not fit, builds no state from results. It says how much room it needs, and asks again. Outside the reserve it still tries, since a replay may be smaller than a snapshot.

The first alone would not do: while its results fit in memory, a host within its floor reaches the log's end and calls itself ready. The second alone would not either, since a replay may begin outside the reserve.

**Limits.** That a host is new is kept only in memory. One that restarts with a part of the state counts again, until the healer gives it up. To its replicas, a new host with a part of the state counts as one that has room, since the reply has no new field.

**Tests.** `TestANewHostWhoseCopyDoesNotFitMakesNoGroupFull`, which had begun to fail, and `TestANewHostCountsTowardsAFullGroupOnlyOnceItHasCaughtUp`.
