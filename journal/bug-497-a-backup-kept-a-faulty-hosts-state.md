# Bug 497: a backup kept the state of a host that was later outvoted

## How it showed
A tester of backups flipped a bit in the memory of a group's only running host, and made a backup. The replicas came back and outvoted that host. After a recovery, all three had the wrong value.

## Cause
A snapshot was checked for damage, and for its side of the log, but not for its results. It then replaced the sound one.

## Fix
Since [bug 361](bug-361-a-replica-copied-unconfirmed-results.md), a restore runs the results again that no second node had confirmed. A backup now does that too, before it publishes a snapshot.
If one differs, it sets the snapshot aside, keeps the one before, and fails that round.

## Test and cost
`TestABackupPublishesNoSnapshotWithAnotherResultThanHistory` fails without the fix. A round runs each snapshot's unconfirmed entries again, at most those of 262,144 positions.
