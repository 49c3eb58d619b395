# Bug 609: a recovery set aside the kept snapshots of a removed group

**Fixed.** A model that tested backups found it on real processes, in 3 runs of 3.

After one recovery, the manifests from before a group's removal were *NOT WHOLE*, and a repeat with `--until` could not reach their times.
A recovery sets aside each snapshot that is later than its group's start. A removed group has none, which was read as position 0.

For such a group it now sets aside only what lies beyond the log's end, by its position or by the last block that it has seen. The position alone would not do: later checks trust a snapshot that has seen more of an ended log, since they take it that the recovery has judged it.
A recovery also takes back the `lost-group-…` snapshots of removed groups that a manifest of the log's past names, which mends what version 4 has left.

The test is `TestARepeatedRecoveryGoesBackToBeforeAGroupsRemoval`.
