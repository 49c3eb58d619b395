# Bug 244: a lane that kept stopping stayed named

**Fixed.** Both fixes below hold only for records of old rules. From rules 4 on, [the meter and its probe](one-table-of-health.md#after-it-was-merged) do their work.

## How it showed
A tester of the core saw one wait of 5.2 s (L1) under a lane that was paused again and again. A developer of the pool repeated it with the check of the promises: a lane node was paused for 280 ms at a time, with breaks of 2 ms, beside four busy loops.
87 sends waited for over 5 s, and the longest for 7.4 s. A lane that is dead costs 0.4 s.

## Cause
The sequencers name another lane after 0.3 s of silence, and a gateway leaves one that has not answered an offer for 0.4 s. This one always spoke just in time. But a transaction needs the lane several times, and each took a whole pause.
One that reads its block missed it after each. With longer pauses the lane was replaced, and named again at its next word.

## Fix
A node that runs sends a request every 100 ms at least. The rules add up each node's gaps of over 150 ms, and take off the shorter ones. At a second it is *fitful*, until the sum is nothing again.
`nameLane` prefers a steady gateway to a fitful lane node. One long stop counts for only 300 ms, so a lane that has restarted is named at once, as before. If every node keeps stopping, as when the leader does, the lane stays.
The sequencers decide this and not each gateway, so that two lanes do not work side by side ([bug 185](bug-185-a-healthy-lane-is-passed.md)).

With the same faults on real processes, no send then waited for more than 1.8 s.

## What that left
With pauses of 130 ms and breaks of 1 ms, four sends still waited for over 5 s, and the longest for 7.0 s. Such gaps are too near those of an idle node.

## An attempt that was left out
A developer had every node send a request each 50 ms, and 75 ms count as long. On the scripted network the marked test then passed: a lane with pauses of 100 or 130 ms was replaced.
But it only moves the limit. A lane with pauses of 70 ms and breaks of 2 ms stayed, while an idle one that ran for 40 ms in every 100, as on a busy machine, lost its place to a gateway.
It also doubles what idle nodes write to the log, and changes the sequencer's rules. It was not run on real processes.

## Tests
In `gateway/txpool/fitful_lane_test.go`, on a clock of their own. `TestALaneThatKeepsStoppingIsReplacedUntilItIsSteady` fails without the fix, and `TestTheLaneStaysIfEveryNodeKeepsStopping` without the rule for that case.

## Cost
A gateway does the lane's work for up to two seconds after the lane node has become steady.

**Rules and format:** this changes which lane the log names, and a sequencer's snapshot has two more fields for each node. The golden files were recorded again.

## Review
A tester ran five sequencers, two lanes and two gateways as real processes, with about 200 calls a second on two busy contracts, of which one reads its block. Each fault lasted for about ten seconds.

| Paused again and again | Named | Longest wait |
|---|---|---|
| The lane, for 280 ms | The spare | 0.3 s |
| Both lanes; the leader was killed meanwhile | A gateway | 0.8 s |
| Both lanes and a gateway; the leader lost its disk meanwhile | The other gateway, with one return to a lane | 0.9 s |
| The lane, for 280 ms with breaks of 120 ms, or of 300 ms | | 0.3 s |
| The leader, for 145 ms or for 200 ms | The same lane throughout | 0.5 s |
| The lane; all sequencers were killed and started meanwhile | The spare | 0.9 s |

A flood of calls of 11 million gas did not move the lane either. No send failed, and each of the 19,287 had a count of its own, with none left out. The test fails without the fix.
Only read: the choice does not depend on the order of a map, and both new fields are in the snapshot. Long round trips and a starved machine were not tried.

## The second fix: the lane says that it keeps stopping
Only the lane can tell a short stop from a rest: its finisher is woken late. It adds up delays of 40 ms or more, and takes off four times all other time. At a second it marks its requests (`attempt/finish/stops.go`).
Under rules 3 each mark counts as a long gap, so the first fix does the rest, and the lane stays if all nodes are starved. The mark is a position that no entry has, in a list that requests had already, so no message has changed.

[The table of health](one-table-of-health.md) has the same idea, in 69 files and with a new field. It would also move a lane that waits for 50 ms once in each tenth of a second, as on any busy machine. This takes four fifths of all its time.

`TestALaneThatKeepsStoppingBrieflyIsReplacedToo` was marked, and now passes for pauses of 60 to 130 ms. `TestALaneStaysIfItOnlySharesItsCoreOrAllAreStarved` has the case that sank the attempt above.
On real processes, under 400 mints a second, the lane was paused for 120 ms at a time, with breaks of 3 ms. Over 15 s, the median wait was 726 ms with the second release and 11 ms with the fix, and the longest 3.0 and 1.2 s. Each is one run.

**Cost:** an idle lane wakes ten more times a second. One whose stops are all under 40 ms counts as a slow machine, and keeps its role like any other.

## The meter, and a lane that shares its core
As feared above, the meter moved a lane that was stopped for 60 ms in each 100: `TestALaneStaysIfItOnlySharesItsCoreOrAllAreStarved` saw two changes of lane. It now has the second fix's rule.
A stop of under 100 ms counts only if stops took four fifths of its slot. That also applies to the sequencers' meters. It was not run on real processes.

Such a lane [is now moved after all](a-machine-that-freezes.md), unless the others stop as much.
