# Bug 13: sequencers were seeded twice under one name

## How it showed

A recovered network ran, and then lost all disks but one group's. The operator repeated `weft restore` without `weft recover`. The log began again under the same name, and a transaction ran twice on the surviving group's state.

## Cause

The only guard was that history had grown beyond the seed. With stores of their own, the backup's copy of history does not grow unless `weft backup` has run since.

## Fix

The seed is used up (`internal/ops/restore/sequencer.go`). Before it seeds a sequencer, `weft restore` draws a number, and writes it to the sequencer's folder and then to `seeded/LOG-NAME` in the backup.
A later restore of that sequencer is refused unless its folder has the same number, which it loses once the seed is whole. So an interrupted restore can be repeated, and a finished one can't be on another disk.
A backup that has seen the new log run seeds nobody. Each `weft recover` names a new log, and so makes new seeds.

A fresh copy of the backup, taken before any restore, has no such record. No file can prevent that. There the proofs of [bug 6](bug-06-a-log-that-has-gone-back-is-continued.md) apply: a survivor that has seen more of the log, or another hash, stops the sequencers.

## Tests

`TestSequencersAreNotSeededTwiceUnderOneName`, on real processes, and `TestASequencerIsSeededOnlyOnce`, which also interrupts the restore and loses power. `TestASecondSeedFromAFreshCopyOfTheBackupIsStopped` shows the other case, on real processes.

## Cost

The backup must be writable where a sequencer is restored. A restored sequencer that loses its disk before the start can't be restored again: it starts empty, or the recovery is repeated.

## Review

A reviewer seeded a second time from a fresh copy of the backup, with no survivor running, and sent the same transaction again. The first log's host came back only after the relays had pruned its last batch.
It answered nothing, and the sequencers stopped and said why. `weft restore` was also killed at random times and repeated, on real processes. All of that held.

The second seed itself can't be refused in that case. Its inputs are byte for byte those of the first, and no node that knows better can be heard.

A second developer followed that up, since the guide lets each machine restore from a copy, and the original then has no record of any seed. It is no new bug.
A sequencer that is seeded again is one with an old disk: it catches up before it votes, also beside a laggard while the only other holder of a record is down (`TestASequencerThatIsSeededAgainFromACopyCatchesUp`, on real processes).
If most are, a survivor's proof stops the log, and with none in reach it is [bug 96](bug-96-a-log-goes-on-unheard.md). To have the seeded log draw a new name when it starts would be worse: the survivors would then be of another log, and could not stop it.
