# Bug 542: after a drop of history, a recovery lost old state that an archive host had

**Fixed.** A review found it by reading.

## Cause
Backups have no old state, and only all of history can build it again. The manual said to copy the archive's store into its new folder. But hosts run ahead of history, so a restore refused that store whenever the log's end was lost: it "already has" a later position.

## Fix
**A store can be taken back** (`host/store/rewind.go`), since it keeps each key's earlier values. A restore rewinds a copy of the archive to where its log was ended, and replays history from there (`ops/restore/archivehost.go`). `--old` names the old folder, so nothing is copied by hand.

| Option | |
|---|---|
| Apply the archive's results to a new store, up to the position | Short and exact, but it rewrites the whole archive. And it needs the genesis, which an archive that began from a snapshot lacks |
| Undo the last results in a copy | **Chosen.** The copy shares its tables, and the work grows with what is undone. It also lets any host stand in for a snapshot |

Owners of keys have no versions. For a key that was cleared after the position, the rewind finds the result that had filled it. A store that has pruned that result gives the key its contract's usual owner. That can credit the wrong team for one key, and changes no outcome.
The first try missed that a move may fill a key before its copy names the owner. The test against a model showed that.

**What links the archive to the log** is its tally: the digests of its state and of every outcome since the genesis. At the backup's end that must equal the restored store's. So it covers the dropped blocks too, and replaces a second run of all the group's history.

## Tests
`TestARewoundStoreAgreesWithAModelThatNeverHadTheRest` and `TestARewoundStoreHasTheOwnersAndCreditsOfThatTime` mix rewinds with writes, pruning and moves.
`TestAnArchiveThatIsBeyondARecoveryKeepsItsOldStateAfterADrop` compares every old value, and then changes one outcome before the drop, which is refused. `TestAnArchiveHostKeepsItsOldStateThroughARecoveryAfterADrop` follows the manual on real processes.
The time for a large archive was not measured. The copy is read through once.
