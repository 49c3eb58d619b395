# A leader that loses its time in short stops

## The problem
On separate machines a leader's disk stalled, and it handed over. Of its followers one lost 15% of its time to neighbours, and the other 35 to 50%. It chose the second, which then kept the lead to the end of the run.
Such a machine's writes took 3.1 ms in place of 0.85, and its rules 12 µs in place of 7. But [the meter](a-machine-that-freezes.md) calls a node slow only at waits of 50 ms, and no stop was that long.

## The choice
The meter has a second result, the *loss*. For each tenth of a second it is the larger of two shares: the machine's stolen time, and how late the meter's samples came. The result is the median of 1.5 s, so a pause does not count.
It travels in a node's report, and changes no node's state of health. One loss is *far above* another if it is twice as large, and 20 points larger.

- A leader hands over if its loss has been far above a possible heir's for 1.5 s. One such follower is enough. Each sequencer does that at most once in 30 s, in case leading is itself the cause.
- In any hand-over for a fault of the leader's machine, the heir is not one whose loss is far above another heir's.
- A gateway or lane leaves a follower whose loss is far above the next one's, for the updates. It does so at most once in 4 s, since a lane hears no reports from the other.

| Option | |
|---|---|
| Only the samples' lateness | Stolen time is mostly an idle core's wait to be woken, which was about half a millisecond each time. Go's timers are as late on a well machine (reckoned) |
| Only stolen time | It misses a container's quota, and can't be tested on one machine |
| Add the loss to the meter's wait | The node would count as lagging everywhere, and all followers would have to be four times better. The median machine loses 5 to 15% |
| Compare the times of writes | The leader's own write is not on a record's way |

## Figures
`go run ./lab/shocks -groups 2 -ceiling 3000 halved-leader` stops the leader for 15 ms in every 30, for 8 s, at 2,100 tx/s. One run each, on 20 cores of a busy machine, with every receipt right.

| In each second of the shock, ms | Without | With |
|---|---|---|
| p50, which is 15 afterwards | 26, 26, 25, 26, 24, 26, 25, 24 | 25, 24, 18, 16, 15, 14, 14, 15 |
| p99 | 55, 42, 43, 54, 43, 45, 42, 40 | 44, 42, **77,** 38, 22, 21, 23, 22 |

The third second has the hand-over. Real stolen time can't be had on one machine, so that half ran only on the fake clock, and the choice of a follower for updates only as a step function.

**The leader's zone cut off** needed no change. In two runs of `-groups 2 -ceiling 8000 zone`, at 5,600 tx/s, the longest waits were 589 and 587 ms, and p99 was under 40 ms in the next second. The zone's return had a p99 of 175 and 468 ms in its worst second, which misses 150.

## Limits
- Stops of under about 5 ms show only if the hypervisor reports them.
- Stolen time grows with a machine's load, and a follower has about 85% of the leader's. So a follower seems a little better than it would be.
- If all three lose much, the leader stays.
- On crowded cores, sequencers that nobody harmed had losses of 8, 18 and 30%. So such a machine may see a needless hand-over, at most three in 30 s.
- **`freezes` failed on four crowded cores,** at a load average of 100: the frozen leader kept the lead, and calls waited for up to 5.9 s. That is like [its earlier failures](a-machine-that-freezes.md#limits), but the meters were not logged, and the build before this change was not run there. It passed its one run on 20 cores. `halved` and `sick` passed their one run each on the four.

## Tests
`TestOnlyALastingLossOfTimeCounts`, `TestALeaderThatLosesMuchOfItsTimeHandsOverOnlyToOneThatLosesFarLess`, `TestASlowLeadersHeirIsNotOneThatLosesMuchOfItsTime`, `TestTheLeadSeldomGoesRoundIfLeadingIsWhatLosesTime` and `TestAFollowerThatLosesHalfItsTimeIsLeft`. The scenario `halved` stops a real process.
