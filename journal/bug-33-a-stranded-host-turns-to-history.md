# Bug 33: a group stayed down although a host had its disk, and history had every entry

## How it showed
One host was away for longer than the retention, and then its replicas lost their disks. All three said "the log no longer reaches back there" until an operator restored a backup.

## Cause
Relays forget a host soon after it falls silent, since it can copy a replica. Only archive hosts asked history for what was pruned.

## Fix
A host whose store neither a replica nor the log continues takes its results from history (`replica.bridge`). After each three seconds of that it looks for a replica or the log again, since both are quicker.
It says that it is down only if history fails too, and says why. A group that has lost every disk comes back in the same way.

A network without history has nowhere to get what was pruned. To keep it, relays would have to keep a group's entries for as long as any one host is away, without bound. `docs/recovery.md` says so.

## Tests
`TestAGroupThatTheLogNoLongerReachesTurnsToHistory` and `TestAStrandedHostSaysWhyHistoryIsOfNoHelp`, in `internal/host`. With real processes,
`TestAuditAGroupOutlivesAllButOneOfItsDisks` and `TestAuditTwoHostsThatKeptTheirDisksBringTheGroupBack`.

The tests of `internal/ops/backup` waited for a group without disks to say that it is down, which it now would not. Their `loseGroup` has history refuse to replay, so that only the backup can bring the group back, as before. Nothing that they check has changed.

## Cost
A replay takes up to two cores of each history node, as an archive host's does. The host prunes nothing while it replays, so a replay from the genesis needs an archive host's disk for a while. Its speed was not measured.
