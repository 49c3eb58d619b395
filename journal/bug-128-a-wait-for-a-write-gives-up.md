# Bug 128: a wait for a write gives up before a slow host has answered

Open. It costs time, and no answer is wrong or missing.

## How it showed

The simulation's seed 2864 reports a time-out without a fault. The developer of the lane found it in a sweep of seeds, and a tester of the lane's fixes traced it.

## Cause

A job waits for a write that is under way for twice `Overdue`, which follows only the round trip to the sequencers: here 52 ms. The unfinished entries behind one at position 24 had to wait for its outcome from the hosts.
In this seed those do not hurry for a caller, and its lead read the log 63 ms after it last had. The outcome came 2 ms after the job had given up, and the job was then offered to the lane. So no wake-up was lost, which is what the check is for.

## What is left

No fix was tried. A longer wait would pass the seed, but every job behind a write that a dead group holds up would pay for it. Better would be a wait that follows how long hosts have lately taken.
`TestAWaitForAWriteOutlastsAHostThatLags`, in `lab/sim`, shows it, and is expected to fail. The check is unchanged.
