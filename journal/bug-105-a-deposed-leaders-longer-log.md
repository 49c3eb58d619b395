# Bug 105: a repeated recovery preferred a deposed leader's longer log

## How it showed

A tester of the fixes of recovery found it, beside [bug 101](bug-101-a-late-survivor-is-ignored.md). A leader lost its followers, and appended records that were never committed. The other two went on, a transaction got its receipt, and then all was lost.
`weft recover` was run with the old leader's folder, and again with the two that turned up later. It kept the old leader's side, and the receipt was null.

## Cause

Within one run, survivors are compared as in an election. But between two runs, the one with more batches won.

## Fix

A repeated recovery compares its entries and their verdicts with the last try's (`replaces`, in `ops/recovery/repeat.go`). If they agree, the longer wins, as before. If they differ, the new side wins where it is in a committed block, or
if the old side's survivor was given too, and so has lost the election. Otherwise the command refuses, and asks for all the survivors together.

The teams had the same flaw, since they went by the log's clock alone. They now come from the Raft log that would win an election, also between two runs: the backup's file of teams has two more fields, which say whose they were.

## Tests

`TestARepeatedRecoveryDoesNotPreferADeposedLeadersLongerLog`, on real processes, fails without the fix. It reads both sides' Raft logs, and demands a run in which the stale one was the longer: usually 93 batches against 60. `TestTheTeamsComeFromTheBestRaftLog`.

## Cost

A repeated recovery reads the last try's final blocks once more, and may have to be given the earlier survivors again.

## Review

A tester read each order in which the two sides can be given, and ran the test again. Three doubts came from reading, and none was shown on real processes. The first two have been mended.

- Two sides with the same transaction in the same block counted as equal. Their verdicts are now compared too.
- If the first try had taken a deposed leader's teams, and that leader's clock was ahead, a repeat kept them.
- A survivor of the old log that ran beyond the recovered end may have a later clock than a new log that has just begun. Its teams would then be preferred in another recovery.

Another tester showed the third on real processes. It is [bug 134](bug-134-an-old-logs-teams.md), and mended.
