# Bug 1: a rebuild copied its source's damage

## How it showed

One bit flipped in a block that nothing was reading. Two planned replacements later, all three hosts of a group, or all relays, had that bit.
When the block was read at last, each of them gave up its whole store. The group, or the network, was gone.

## Cause

- The source summed each chunk as its disk returned it, so the sums guarded only the transfer. Nobody read a copy through.
- Relays had no scrub. That of hosts began up to ten minutes after a start, always from the first key, and skipped filters.
- A relay threw its archive away at the first bad block, before it knew that another had a good one.

## Fix

- **`snapshot.Fetch` reads every copy through** before its folder appears (`database.Verify`): the catalog, and every block of every table and blob file that it names.
  So hosts, relays and backups all get that. If it fails, the source is told (`DoubtSnapshot`), and the next is tried. The source does not take the caller's word, but reads its own files at full speed.
- **One scrubber for hosts and relays** (`database.Scrubber`) makes the same checks on the live files, from each start on, in random order. A read error of the disk counts as damage.
  What it finds is noted in the folder, so a restart does not forget it. A node with known damage is not ready, gives no snapshot, and does not count when another is to be removed.
- **A damaged archive stays in use** (`relay/mend.go`). A read of a bad block sends the caller to another relay. The relay copies another's archive meanwhile, adds the batches that only its own has,
  and takes it only if it then reaches as far as its own did. The exchange survives a crash at any point.
- **So does a host's store,** if it is the scrub that finds the damage (`host/damage.go`). With no replica to copy, it starts over only if the log still reaches back to the genesis, or history does and another replica serves meanwhile.
- **The same cause in a sequencer.** Its table's files were checked when copied, but otherwise read only at a start. They are scrubbed now, and those that are in memory are written again.
  Its newest snapshot is given to peers from memory: a damaged file could have kept out the one follower without which no later snapshot would come.

A host that *needs* a damaged block sets its whole store aside and rebuilds it, unless nothing could replace it. Damaged copies are not pieced together:
the promises ask for one whole copy.

## Tests

- With real processes: `TestOneFlippedBitDoesNotSpreadAsSequencersAreReplaced` in `lab/cases/log`; `TestOneFlippedBitIsNotCopiedToEveryRelay` and `…EveryReplica` in `lab/cases/hosts`.
- `internal/platform/database`: `TestVerifyFindsAFlippedBitAnywhere`, `TestAScrubFindsDamageAndRemembersItUntilItIsGone`.
- `internal/platform/snapshot`: `TestADamagedSourceIsToldAndLeft`, `TestLeavesNoFolderIfEverySourceIsDamaged`.
- `internal/relay`: `TestADamagedArchiveServesWhatItCanUntilAWholeOneArrives`, `TestADamagedArchiveIsNotGivenUpForOneThatHasLess`.
- `internal/host`: `TestADamagedStoreServesUntilAWholeOneArrives`, `TestADamagedStoreIsBuiltAgainIfNoReplicaGivesOne`.
- `internal/sequencer`: `TestAScrubMendsWhatIsInMemoryAndReportsTheRest` in `table`, `TestAPeerGetsTheNewestSnapshotThoughItsFileIsDamaged` in `raftlog`.

## Cost

- A rebuild reads its copy once more. In `BenchmarkFetch`, on four cores and from the page cache, that is 0.15 s of 0.93 s for 384 MiB. The benchmark now copies a real database. A copy larger than memory was not measured.
- Relays and sequencers read up to 4 MB/s in the background, and a small store is read every 20 s. Not measured under load.
- A damaged node needs disk for two copies, and a sequencer keeps its newest snapshot in memory.
- If the only source is damaged, a new node is not filled from it. Before, it was, with the damage.
- A relay's archive no longer holds up writes when compactions fall behind, since on a damaged one they may fail for ever.
- Protocol: one new call, `DoubtSnapshot`. Format: a file `damage.txt` in a damaged database's folder.

## Attempts that failed

To take a new Raft snapshot when the last proves damaged: the rules allow one only at certain records, and a log that stands still brings none.

## Review

A first reviewer found three holes, and mended them.
- Pebble takes a flipped bit in its catalog for the catalog's end, goes back, and deletes every later file. Such a bit is now set right first, and if that fails the files are kept (`database/catalog.go`).
- One read of a damaged block had a group's last store set aside. That is now opened again: `TestTheLastStoreOfAGroupOutlivesAReadOfItsDamage`.
- Relays pruned the log under a host that had started over and had nothing durable. It now says so (`FromGenesis`, a new field): `TestRelaysKeepTheLogForAHostThatHasNothingDurable`.

A second read all of that, for the order of renames and syncs, and for what two damaged replicas do at once. It found two more.
- **History counted as whole if its first page could be replayed.** So a last store was given up for a history with a gap further on, and the group stayed down.
  Now a history node must claim all up to where the log takes over, and nothing may have been dropped: `TestTheLastStoreIsNotGivenUpForAHistoryWithAGap`. Hosts may now call `Sealed`.
- **A bad sector was damage only to the scrub.** A host that met one while it stored results ended, and its next start needed the same block. It is now damage to any read: `TestABadSectorIsDamage`.

Both were shown by those tests, not with separate processes. A disk that can't be read at all still ends its node at the start, with that error.

With `FromGenesis`, relays spare a new group's entries for some seconds longer. `TestAnArchiveHostIsBuiltFromHistoryButNeverAcrossAGap` had counted on their being gone,
and failed because its host was rebuilt, rightly, from the log. It now waits until they are pruned, so its first archives come from history too, and no longer from a relay's memory.
The changes to `TestADamagedStoreServesUntilAWholeOneArrives` (the order of the stops) and to `rottenFile` (which bit) leave what they check as it was.

With real processes under load, a bit was flipped in the catalogs of all three hosts of a group at once, and in a relay's. Each was set right. Then one was flipped in a table of each host, after the log had been pruned.
All three were whole and ready again within 13 s, and `weft verify` found no mismatch.

A third reviewer found two more ways to give up a last store: for a history with damage that nobody had noticed ([bug 104](bug-104-a-store-given-up-for-a-history-with-a-gap.md#review)), and for read errors that pass ([bug 124](bug-124-a-store-given-up-for-read-errors.md)).
