# Bug 33: a group stayed down although a host had its disk, and history had every entry

## How it showed
One host was away for longer than the retention, and then its replicas lost their disks. All three said "the log no longer reaches back there" until an operator restored a backup.

## Cause
Relays forget a host soon after it falls silent, since it can copy a replica. Only archive hosts asked history for what was pruned.

## Fix
A host whose store neither a replica nor the log continues takes its results from history (`replica.bridge`). After each three seconds of that it looks for a replica or the log again, since both are quicker.
It says that it is down only if history fails too, and says why. A group that has lost every disk comes back in the same way.

## Still open without history
Such a network has nowhere to get what was pruned: `TestWithoutHistoryAGroupOutlivesAllButAnOldDisk`, which is expected to fail. No fix is possible there.

Say that one host stays away while its group goes on. What the group does meanwhile must be kept somewhere besides its two other disks, or it is lost with them. A network without history has three choices:

1. Keep all of it until that host returns or is removed. No disk has room for that, and an old copy of a disk may be from any time. To keep it all is what history is.
2. Stop the group when the room runs out. Then one dead host stops it, which breaks the promise that a minority may fail.
3. Drop it at some point. That is what happens, and `retentionSeconds` is that point.

A second developer looked for a way round this.
- *Relays keep a group's entries for every listed host, up to some number of bytes.* That only moves the point, as a longer retention does. And each pruning copies all that it spares, so it would cost more than a longer retention.
- *Another group's hosts, or the relays, take a copy of the state in place of the absent host.* That is a fourth replica on a machine that was not sized for it. `weft node replace` does it on one that is.
- *The state is put together from what others have.* Other groups store only their own keys, and relays only code and nonces. After the pruning no node has the lost values, nor the transactions that made them.

The host with the old disk gives no wrong answer meanwhile. It says that it is down, and `weft status` has named it since it went away.

## Tests
`TestAGroupThatTheLogNoLongerReachesTurnsToHistory` and `TestAStrandedHostSaysWhyHistoryIsOfNoHelp`, in `internal/host`. With real processes,
`TestAGroupOutlivesAllButOneOfItsDisks` and `TestTwoHostsThatKeptTheirDisksBringTheGroupBack`.

The tests of `internal/ops/backup` waited for a group without disks to say that it is down, which it now would not. Their `loseGroup` has history refuse to replay, so that only the backup can bring the group back, as before. Nothing that they check has changed.

## Cost
A replay takes up to two cores of each history node, as an archive host's does. The host prunes nothing while it replays, so a replay from the genesis needs an archive host's disk for a while. Its speed was not measured.

## Review
A reviewer found that **a stranded host asked only the first history node.** If that had a store of its own and was behind, it answered that it had no more, and the group stayed down beside two nodes that had everything.
The host now asks one node after another until one gets it further (`replayNext`): `TestAStrandedHostPassesOverAHistoryNodeThatIsBehind`. A node that hangs costs it 10 s, once.
And history's results came without [the proof of their log](bug-06-a-log-that-has-gone-back-is-continued.md): `TestHistoryProvesHowFarItsResultsReach`. Both were shown by those tests, not with separate processes.

A replay across moves, with a loss of power half-way, gave the replicas' digest (`TestHistoryReplaysMovesForAStrandedGroup`).
`loseGroup` is as strict as before: without its refusal, history would bring the group back, and a restore that did nothing would pass.

With real processes under load, one host was away for 35 s of a retention of 4 s, the others were wiped, and the first of two history nodes was paused. The group was killed five times within a second of its start.
It came back, and `weft verify` found no mismatch.

`TestAnArchiveHostIsBuiltFromHistoryButNeverAcrossAGap` was checked by another reader, and is stricter than before: the relay must have pruned the groups' first entries before the archive hosts are built, so they can't take them from the log. Its demands are the same.

Another reviewer read `replayNext`, and found no hole: a page counts only if it leads further, and a node that fails or hangs is passed over. No new case was run.

A third developer went through the argument above, and agrees. One more way is to let the old disk's host go on from where it stands, and give up what is lost. That would be a wrong answer: other groups have the rest of those transactions, and clients their receipts.

## A limit, and no longer a listed bug
The argument was checked once more, and holds: the newer state is on no disk, and the log that made it is pruned. Nothing cheap is left, since the host already turns to history where there is any.
So the promises state it: without history, a group comes back only from a disk that is no older than the retention.
The marked test became `TestWithoutHistoryAGroupWithOnlyAnOldDiskStaysDownAndGivesNoOldState`, which asserts what is kept: the host says why it is down, and answers no read at a position that it never reached.

## Listed again
It loses data, so it is an open bug again, with `TestWithoutHistoryAGroupOutlivesAllButAnOldDisk`. To keep a group's entries for an absent host, up to a budget of bytes, was weighed once more, and was not built.
It would help a lightly used network, but only moves the point, as above.

## Relays keep what an absent host lacks
The point was ten minutes, however little the group had done. It is now a number of bytes. Before each pruning, a relay without history asks which hosts are ready, and spares all that it has of any other's group (`relay/absent.go`).
It stores nothing new, so a restarted or copied relay does the same, and the second release reads the archive.

| Option | |
|---|---|
| Prune nothing while a host is away | No copying, but one host holds the whole network's log, and each lookup visits more eras |
| Remember each host's position | A new message and a stored list, to save a few seconds of entries |
| Spare the group's entries, as for a group that is down | **Chosen** |
| Refuse the group's transactions at the budget | One dead host of three would stop its group. An alert comes at half of the budget instead |

`TestWithoutHistoryAGroupOutlivesAllButAnOldDisk` now passes, and fails without the fix. `TestTheSmallestGroupsAreHeldWithinTheBudget` has the budget. The other tests of hosts and relays set it to 0, since they are about a log that no longer reaches a host.

**Cost.** While a host is away, each pruning copies up to the budget: 1 GiB every 75 s at the default retention. That was not measured. A network with history does nothing new.

**Still open** beyond the budget, and for an old copy of a disk, by the argument above: `TestWithoutHistoryAGroupOutlivesAllButADiskThatIsOlderThanTheRelaysBudget`.

## The end: no new network is without history
Every fix above moved the point at which the data is gone. The only layout without such a point is one with history, so `weft init` now refuses `--history 0`. `weft dev` always did, and `weft node remove` takes the last history node only with `--force`.

| For the networks that exist | |
|---|---|
| Refuse to start, or to upgrade | It stops a network that works, and what earlier releases stored must open |
| Delete what relays keep for absent hosts, with its setting and its alert | That was the plan. But such a network would then lose a group after ten minutes' absence, where it now has 1 GiB. The code stays |
| Run as before, and have the status say what is at risk and what to do | **Chosen.** It is a warning, so `weft status` still succeeds |

We tried the steps of the manual on real processes, on a network that had pruned its first 69 blocks. The added node sealed from block 70, and was not ready until `weft history drop` gave up the earlier blocks. Its message now names that command.
After a backup, the only host was wiped and restored, and 220 more transactions were checked.
The node can't give those blocks up by itself: an empty store after a loss looks the same.

The marked test demanded that a group outlives an old disk *without* history, which nothing can pass. `TestAGroupOutlivesAllButADiskThatIsOlderThanTheRelaysLog` has the same faults and demands, with one history node, with three, and with a shared store. That passed before too.
`TestInitMakesNoNetworkWithoutHistory` and `TestHistoryThatIsAddedLateBringsAGroupBack` fail without the change.

## Listed for the networks that exist
A second reader noted that the new test guards nothing new, and that a network without history can lose a group just as before. A warning is no fix.
So that remainder is a known issue again, and `TestWithoutHistoryAGroupOutlivesAllButADiskThatIsOlderThanTheRelaysBudget` is back with its mark, its faults and its demand, now on the fake clock.
