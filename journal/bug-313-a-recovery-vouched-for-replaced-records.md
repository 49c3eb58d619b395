# Bug 313: a recovery vouched for records that had been replaced

## How it showed
A tester, on real processes, had a leader append a transaction that no follower got, and die. The others went on, gave another transaction a receipt at position 15, and lost their disks.
From the former leader's disk and a host's, `weft recover` said "Recovered up to position 15". But that receipt was null, and position 15 had the transaction that was never saved.

## Cause
A recovery keeps the uncommitted end of the best Raft log, since a follower hears late that a record is saved. It then named the end of all that it had kept, as if that were certain.
The loss itself is known issue 107. The wrong thing was the boundary, by which users decide what to check.

## Fix
**The position that a recovery names is the last that is known to be saved** (`ops/backup/saved.go`). That is so if one of these holds.
- History has sealed it.
- A host, a relay, a sequencer or history has seen a saved batch at or after it, whose [tenure](../docs/glossary.md) is the one that the recovered log has there.
- A majority of the sequencers is given, and no survivor has seen a batch of a tenure that they lack.

What follows is kept as before. The command lists those positions apart, and says after which block the old log may have had others.

**Not built: to drop records that a host's proof contradicts.** The proof does not say where the two logs part, and the host may itself be of the lost side of a log that went back. Either way records with receipts could be dropped. To keep a transaction that was sent, and never answered, breaks no promise.

## Tests
`TestARecoveryVouchesOnlyForWhatIsKnownToBeSaved` tries each kind of evidence, and fails if the end is named as before. On real processes, `TestARepeatedRecoveryDoesNotPreferADeposedLeadersLongerLog` now also checks the position that is named from the former leader alone.
The tester's case now names position 14.

## Cost
With a minority of the sequencers and no host, the named position may be a few records early, though their receipts are kept.
The majority is counted by the backup's list of nodes. If the network has grown since that was saved, or a given disk is an old copy, has lost records, or is given under two paths, it can vouch for too much unless a host's folder is given.

## Review
A reviewer read it, and ran a deposed leader's case with no unsaved transaction 13 times on real processes. From that leader alone, no recovery named the other side's receipt.
That found the older [bug 317](bug-317-empty-batches-decided-a-repeated-recovery.md). A wrong count of the majority was reasoned about, and not run.
