# Bug 704: version 4's `weft recover` ended a log under rules 5, which it could not restore

**Fixed** before any release had rules 5. A model that tested the operator's tools found it on real processes, in 2 runs of 2.

The old command exited with 0, and its restore then failed for the sequencers. A repeat with the new binary worked. Rules 5 change no format, so the backup was still marked as version 4.

A backup's mark now rises to its log's rules: when it saves the settings, which is every 20 s, when it saves a ledger, and in a recovery. Before `weft upgrade` nothing changes, so the way back stays open.
A backup that has not run since the switch still has the old mark, though history's bucket has newer blocks. Only a new format of segments could tell the old binary that.

The test is `TestABackupIsMarkedWithItsLogsRules`.
