# Bug 626: a host began a copy that could not fit, and the remains stopped it for good

Found by a model that tested the nodes that keep data, with real processes on small disks. A host whose disk was 60% full was away for three retentions. It copied a replica's store until no byte was left, and from then on could not open its own. History had the few results that it lacked.

**Cause.** Only a host within its reserve asked whether a copy would fit. The copy ignored the floor. Its remains went only once the engine was current, which needed their room.

**Fix.** The check is now in `snapshot.Fetch`, so it covers hosts, relays, sequencers and backups, and copies after damage too.

- Before each round, the missing files must leave the floor free. It goes by the snapshot's own list, and not by an estimate.
- A copy that does not fit, or meets a full disk, is removed and released. The next source is tried, since its snapshot may be smaller.
- The host then turns to results, the log or history, and asks again after 15 s at the earliest. If nothing else helps, it says how much room it needs.
- An unfinished copy is still kept for resuming, but not on a disk within its reserve. That is checked before the store opens, which mends what earlier releases left, and after each page of results.
- A host now waits on an exceeded quota as on a full disk. It used to exit.

To delete the old store first would make most copies fit, but it may be the last sound one until the copy has been read through.

**Cost.** A copy that would fit only within the floor is refused. A node that restarts within its reserve begins its copy again.

**Tests.** `TestAHostTurnsToHistoryIfNoCopyFits` ended with "MANIFEST flush failed" before, as the real host did. `TestAHostStartsOnADiskThatAnUnfinishedCopyHasFilled` waited for ever with "the disk is full".
