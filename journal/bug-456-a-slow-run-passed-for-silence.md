# Bug 456: a lane took its own slow run for a group's silence

## How it showed
A tester of limits saved one call that took 0.5 s to run, and whose keys followed a busy counter. It had no receipt after 311 s, and all that time calls of other busy contracts waited for about 2 s.

## Cause
A lane's clock stands still during a step, so a fetch was timed from before the run that asked for it. After a run of over 250 ms, the next step suspected a healthy group, and the job was returned.
It came back as a new job, without the holds that it had had, and so never got to the reservation that ends every saved transaction.

## Fix
The fetcher times a fetch from the step after the one that sent it, and only up to the step before the present one, since later answers may still wait in the loop's queue.
The lane also remembers the holds of the saved jobs that it has returned for a group.
A first attempt remembered them after every return, and failed two tests of long searches. One that has found its keys, and is returned only for its code, then waited minutes for a reservation where a hold would do.

## Tests
`TestALaneDoesNotTakeItsOwnSlowRunForAGroupsSilence`, in `gateway/txpool`, fails without the fix. `TestASavedCallKeepsItsHoldsWhenItsGroupKeepsPausing` fails without its second half.

## Cost
One more step after each that sends a fetch. A slow call still runs on the lane's loop, so others wait for its runs until it has ended.

## What is open
The tester's call now had its receipt after 15 s, and meanwhile calls of an unrelated busy contract waited for up to 1.2 s. To end that, a heavy run must leave the lane's loop, which was not tried.
`TestASlowCallInTheLaneHoldsUpNoOtherBusyContract` shows it, and is expected to fail.

## An attempt that is not in
[A patch](patches/heavy-runs-off-the-loop.patch) makes heavy runs off the lane's loop, and the marked test passes with it. It also has the fix of bug 519, which is in.
An earlier form of it looped until a test had taken 83 GB. The last form has had no run in the simulation, under the race detector or on real processes.
