# Bug 216: sends beside a flood wait for seconds on a machine that is short of cores

No answer was wrong, and nothing was lost.

## How it showed
A tester of the fix of [bug 213](bug-213-a-copy-is-shed-while-its-original-is-at-the-lane.md) found it with the check of the promises, in `overload` with seed 5, on a machine with about three times as much work as cores.
A flood went on, and a group returned from a pause. From 6 to 15 s later, 35 sends that needed neither got their receipts only after 5.1 to 11.0 s. L4 allows 5 s.
In six more runs, three with that fix and three without, the longest waits were 3.7 to 4.8 s.

## Cause
The group had nothing to do with it. With 28 busy loops on the network's four cores it showed in the first flood too, which has no other fault, and only for transactions that go through the lane.

After a slow run the lane passes over that client for a moment, since a light transaction needs the loop several times. The pause is set as the run ends, by a clock that has not moved since it began, so it has to include the run.
It went by what the run was *charged*, which is 20 ns for each unit of gas at most. A flood's run was charged 28 ms, and so paused its client until 48 ms after its start. Short of cores it took longer than that, and there was no pause at all.
The loop was busy all the time, and each step of a light transaction waited for another of the flood's runs. Those that read their block missed it again and again.

## Fix
`pace` goes by the time that the run really took, up to eight times its charge. And the pause is never shorter than the run. So while light transactions come, a slow client has half of the loop at most, however slow the machine is.

| `overload`, seed 5, beside 28 busy loops; one run each | Before | After |
|---|---|---|
| The lane's loop was busy, in the first flood | all the time | about 70% |
| A swap's median wait then, and the longest of any send that the flood did not concern | 0.58 s; 7.9 s | 0.26 s; 2.5 s |
| L4 | broken 16 times | kept; the longest wait was 4.3 s |

Both runs broke L5, because the flood's own backlog took over 45 s on what was left of the cores. Without the loops, and with ten, the old code passed.

## Test
`TestAFloodOfSlowRunsLeavesGapsInALaneThatIsShortOfCores`, in `gateway/txpool`, has a clock of its own. Others' median wait is 130 ms without the fix, and 40 ms with it.
It replaces `TestOnlyTheFloodWaitsAfterAGroupHasReturned`, which ran that scenario, was expected to fail, and did so only on a busy machine.

## Cost
While light transactions come too, a client whose runs take over 20 ms gets less of the lane. In that test its backlog takes a third longer. No format or protocol changes.

Every wait still grows as cores get scarce. A hold's run is still counted by its charge towards the half of the time that one client's holds may take; no wait has been traced to that.

## Review
A tester saw the new test fail with either half of the fix taken out. On real processes, 16 calls of 11 million gas were kept waiting on one busy contract. Beside them 1,864 light ones, of which half read their block, took 49 ms at most.
Those cores were not starved, and `overload` was not run again. [The review](review.md#the-tests-that-changed-with-bugs-196-216-217-and-221) has the verdict on the test that was replaced.
