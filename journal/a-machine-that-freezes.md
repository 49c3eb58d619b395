# A machine that keeps freezing

## The problem
Followers and hosts have a hedge: somebody else answers for one that stops. The leader and the lane have none. With the leader frozen for 60 ms in every 300, 26% of waits passed 32 ms, against 2% without.

[The meter](one-table-of-health.md) did not see that. It gave the median of 15 slots of 100 ms, and counted a short stop only if stops took four fifths of the slot. Such a machine leaves two slots in three alone.

## The choice
The meter's result is now at least **a quarter of the time lost in freezes** in those 1.5 s. So four freezes of 60 ms make a node slow. No message changed, and nor did the hand-over or the naming of the lane, which already compare that result.

- A *freeze* is a sample that comes 40 ms late or more, while the process has used hardly more CPU time than it does in 15 ms. A sample that waits behind the process's own work, or for a crowded core, is late too, and the leader has most of that.
- A slot counts at most 66 ms, so three pauses are never enough, however long.
- The leader still needs most followers to be four times better.

| Option | |
|---|---|
| The fourth-longest stop of the 1.5 s | Not built. It jumps from 0 to 60 ms between three stops and four, so of machines that freeze alike, one would often seem far worse |
| The time lost, less the two longest stops | Not built, for a milder form of the same fault at the start of a shared trouble |
| A field of its own in the sequencers' messages | Not built. It would be a second comparison, and would do nothing for the lane |
| 20 ms late, with under three quarters of a core used | Built first. Under overload it took waits for a core for freezes: those gaps between samples were mostly 30 to 50 ms long, with 6 to 30 ms of CPU time, and a follower reached 51 ms. Real freezes were about 60 ms or more, and nine in ten had at most 5 |
| Lateness, whatever the CPU time | In the meter's test, a process that never stops working is slow after 0.96 s |
| Pacing a follower that catches up (`catchup.go` of [the faster design](the-faster-design.md)) | Not needed here, and not tried |

### What failed: the rule against relapses
A node that became slow twice in 30 s counted as slow for 30 s more, so that a role could not go round. I had not thought of that rule. The time lost in freezes hovers about the limit, so relapses became common, on every node.

In the first run on real processes, the frozen leader kept the lead for the whole 7 s, and handed over twice when that was of no use. That run's meters were not logged. The likely cause is that the followers were held to be slow after a crowded start. A second run did show a sequencer that was held at 89 ms while it lost no time, and the first fault then came at will on the fake clock.

Now only a node that has the role can relapse, and it is held only once it has lost the role. That is all that the rule was for.

## Figures
A dev network on four cores of a busy machine: three sequencers, two gateways, a lane node, a round trip of 2 ms, and `hot-pool` at 300 tx/s. Each node was stopped by a signal for 60 ms, after 120 to 360 ms of running, for 7 s.
The cells are shares of the waits **from 2 s after the first freeze**, in three alternating runs. "After" is the first definition of a freeze, here and under overload. Every receipt was checked.

| Frozen | Over 64 ms, before | After | Over 32 ms, before | After |
|---|---|---|---|---|
| Nothing | 0, 51, 0% | 0, 0.1, 0.3% | 13, 62, 3.5% | 5.6, 8.6, 9.1% |
| **The leader** | 10.1, 7.5, 8.1% | **0, 0, 0.2%** | 31, 21, 19% | **1.8, 1.8, 7.0%** |
| **The lane** | 9.2, 6.9, 8.3% | **0.2, 0, 0%** | 23, 16, 21% | **5.0, 2.0, 3.2%** |
| All sequencers, each at its own times | 18, 18, 17% | 12, 13, 14% | 40, 39, 37% | 28, 32, 32% |

The 51% is of seconds in which something else had the cores, or so it seems. Each run after the change had one hand-over, within 2 s of the leader's first freeze, and none while all froze. In the last row, the followers' reports now make others ask them last; whether that explains the gain was not traced.

With the last definition there were only two runs, on cores so crowded that 43% and 13% of waits passed 64 ms with nothing frozen. Their waits say nothing. In both the frozen leader had lost the lead when it was looked for, after 2 s. They had three hand-overs and one, so two were needless, and were not traced.

**Under overload,** with 3,000 transactions in flight on those four cores for about 15 s, two runs each had 0 and 0 hand-overs before, and 1 and 0 after. The lane's term reached 7 and 9 before, and 4 and 7 after. They carried 5,300 and 5,400 tx/s before, and 5,300 and 6,200 after.
That hand-over was not traced. [Crowded cores caused some before](one-table-of-health.md#what-a-whole-run-of-the-promises-showed), too.

## Limits
- A node that gets two fifths of a core in turns of 40 ms was borne before [on purpose](bug-244-a-lane-that-keeps-stopping.md#the-meter-and-a-lane-that-shares-its-core), and now counts as slow: it is worse than one that stops for 60 ms in 300. The test of a lane that shares its core now has stops of 30 ms, and stops of 60 ms of all nodes alike. A quota of CPU time does that to a container. If only the work of leading exhausts the quota, the lead goes round until each sequencer has relapsed, and then a few times in 30 s (reckoned).
- Freezes that are shorter than about 45 ms, or that take less than about a seventh of the time, change nothing.
- [The shocks](shocks.md#with-forerunners) have the only runs at a higher rate.
- **On crowded cores the probe misleads, as it did before.** With a load average of 140 to 200 on 32 cores, `sick` failed without this change (one run of one) and with it (two of two, and once with the first definition): a leader that was starved in short turns kept the lead for over 5 s. In one run the meters were logged. Sequencers that nobody harmed swung between 5 and 100 ms, all of it from the median, while their time lost in freezes was nearly always 0. So most followers seldom seemed quick at once. With forerunners `sick` failed its one run on such cores in the same way: a lane and a leader that were starved in turns of 20 ms kept their roles, and a send waited 6.6 s beside a starved leader. The meters were not logged.
- `freezes` passed once, with the first definition. In its one run with the last, on that crowded machine, the frozen lane node had the lane at one look of about twenty. That was not traced. With forerunners it passed its one run, on a machine as crowded.

## Tests
`TestALeaderThatKeepsFreezingHandsOverOnce`, `TestFreezesChangeNoLeaderIfThatWouldNotHelp` and `TestEarlierFreezesOfAllDelayNoHandOver` run sequencers on the fake clock, where only their meters freeze. The scenario `freezes` stops real processes.
It and `sick` have yet to be timed on quiet cores.

Three tests changed with the meter. In `TestAWellMachineIsNeverSlow`, stops of 60 ms in 100 are now slow. The node of `TestANodeThatIsSlowOnlyAtWork...` has the role. `TestALaneStaysIfItOnlySharesItsCore...` is under Limits.
