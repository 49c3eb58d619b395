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
A host may return with a disk of any age, and then needs every entry since. Some node would have to keep all entries for ever, which is what history is.
To keep them only while a host is away does not cover an old copy of a disk, and one dead host would at last fill the relays' disks and stop the network.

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
