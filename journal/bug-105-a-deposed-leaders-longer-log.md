# Bug 105: a repeated recovery preferred a deposed leader's longer log

## How it showed

A tester of the fixes of recovery found it, beside [bug 101](bug-101-a-late-survivor-is-ignored.md). A leader lost its followers, and appended records that were never committed. The other two went on, a transaction got its receipt, and then all was lost.
`weft recover` was run with the old leader's folder, and again with the two that turned up later. It kept the old leader's side, and the receipt was null.

## Cause

Within one run, survivors are compared as in an election. But between two runs, the one with more batches won.

## Fix

A repeated recovery compares its entries and their verdicts with the last try's (`replaces`, in `ops/backup/recover.go`). If they agree, the longer wins, as before. If they differ, the new side wins where it is in a committed block, or
if the old side's survivor was given too, and so has lost the election. Otherwise the command refuses, and asks for all the survivors together.

The teams had the same flaw, since they went by the log's clock alone. They now come from the Raft log that would win an election, also between two runs: the backup's file of teams has two more fields, which say whose they were.

## Tests

`TestARepeatedRecoveryDoesNotPreferADeposedLeadersLongerLog`, on real processes, fails without the fix. `TestTheTeamsComeFromTheBestRaftLog`.

## Cost

A repeated recovery reads the last try's final blocks once more, and may have to be given the earlier survivors again.

## Review

A tester read each order in which the two sides can be given, and ran the test again. Two doubts came from reading, and were not tried:

- The sides are compared by each entry's transaction and block. Two that differ only in their claims count as equal.
- If the first try took a deposed leader's teams, and that leader's clock was ahead, a repeat keeps them, since it takes only teams with a later clock.
