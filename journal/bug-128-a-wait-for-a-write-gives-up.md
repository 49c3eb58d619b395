# Bug 128: a wait for a write gave up before a slow host had answered

It cost time, and no answer was wrong or missing.

## How it showed

The simulation's seed 2864 reported a time-out without a fault. The developer of the lane found it in a sweep of seeds, and a tester of the lane's fixes traced it.

## Cause

A job waited for a write that is under way for twice `Overdue`, which follows only the round trip to the sequencers: here 52 ms. But a writer's outcome may have to come from hosts,
which read the log in batches, here 63 ms apart. The outcome came 2 ms after the job had given up, and the job was then offered to the lane.

## Fix

When that time is over, `awaitWrite` looks at the key again. If its write is still under way, the job waits for 100 ms more, which is the longest that a healthy host leaves an entry unread.
If the write is over and nothing has woken the job, that is a time-out at once, as before. So the simulation's check, which is unchanged, finds a lost wake-up as well as it did.

## Tests

`TestAWaitForAWriteAllowsForHostsButNotForLong`, in `gateway/txpool`, fails without the fix. So did seed 2864, which `lab/sim` keeps as `TestAWaitForAWriteOutlastsAHostThatLags`.

## Cost

A job behind a write that a dead gateway or group holds up goes to the lane 100 ms later, once. It would have needed that write's outcome there too.

## Attempts that failed

A wait that follows how long hosts have lately taken was not built: the first slow outcome would still be given up.

## Review

A tester who had not written the fix read it, and did not try it on real processes. The commit changes no check of the simulation, and the later time-out wakes only the jobs that the earlier one would have.
The test in `gateway/txpool` fails without the fix. Seed 2864 no longer does, since later changes have given it another run.
