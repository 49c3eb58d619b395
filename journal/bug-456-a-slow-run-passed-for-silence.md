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
One more step after each that sends a fetch.

## The second fix: heavy runs leave the loop
The tester's call now had its receipt after 15 s. But it still ran on the lane's loop, and calls of an unrelated busy contract waited for up to 1.2 s.

Another core now makes each heavy run and each scout, and is suspended whenever it needs the lane's map (`lane/serial/heavy.go`). A heavy job's hold stops only the writers of the keys that it has read, and other heavy jobs (`heavy.go`).
An earlier form of this looped until a test had taken 83 GB.

**Tests.** `TestASlowCallInTheLaneHoldsUpNoOtherBusyContract` fails without the fix. A case like the tester's ran on real processes, once with each build, on three cores that were busy with other work.
An unrelated mint waited for up to 337 ms without the fix, and 60 ms with it. With only 50 mints a second, at one gateway, the builds did not differ. A run under the race detector reported nothing, but had no scout. The tester's own script was not run again.
A second reader ran 543 heavy runs and 2 scouts of the pool's tests on goroutines of their own, under the race detector, which reported nothing.

**Cost.** A heavy run waits for a step of the loop at each key that the lane has, and that its last run did not read. The writers of its keys wait meanwhile. Not measured.

## Again, on the lane with workers and a short path
That lane's workers already read the map from other cores, so a heavy run needs no errand: it locks each cell itself, and then reads it (`locks`, in `heavy.go`). It never waits for the loop. Only scouts still have errands.
The hold also stops the short path's writers of its keys. An exact job on loose keys waits only for the attempts from before its hold, and no longer stops the whole short path.

`TestASlowCallStopsOnlyItsOwnKeysWritersOnTheShortPath` covers that. If the short path ignores the locks, its exact call has no receipt after 10 s. The two older tests of strangers and of holds failed on this lane before the change.
Four of the pool's tests ran with heavy runs and scouts on goroutines of their own, under the race detector, which reported nothing. None of 400 simulated seeds sent a scout.

**A mistake on the way.** A job that waited for the heavy hold was at first `deferred`. A reservation takes that for a wait for its block, and so handed the job back at once, in a loop that took 90 GB. That may also have been the earlier loop.
Such a job now has a stage of its own. So has one behind a narrow hold: by our reading, the end of its reservation could have queued it twice. No test shows that.
