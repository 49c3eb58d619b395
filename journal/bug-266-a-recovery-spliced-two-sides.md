# Bug 266: a recovery spliced the two sides of a log that had gone back

**Fixed** by [the fifth fix](#the-fifth-fix-readers-follow-the-hashes), which replaces the seams of the third and most of [what was not compared](#what-is-not-compared).
For a release's fork, a store could still pass [where nothing is left to compare it with](#why-the-rest-stays). A host now asks there, and so does [a restore or a recovery](bug-266-a-snapshot-needs-a-link.md).

## How it showed
A tester of the fix of [bug 251](bug-251-a-store-in-a-machines-folder.md) let a log [go back unheard](bug-96-a-log-goes-on-unheard.md), on separate processes. One history node kept the first side, and all others had the second.
`weft recover` was given every survivor, as the guide says, and it and the restore passed with no warning. Then a counter was at 80, though eight of its receipts were null. In another run, three receipts of the side that was kept were null or wrong.
Two more runs were refused, but for a gap or for damage, and one of those was told to add `--until-gap`. Without that node's store, all was right.

With history down during the second side, the backup took a snapshot of it. The restore replayed the first side onto that, and had the state of both.

## Cause
Both sides have the same log's name, so the lineage takes both. A recovery put all stores into one catalog, which chains segments by their blocks' numbers alone, and took any snapshot whose position history had.
Only a relay or sequencer that reached beyond history was compared. This is older than the fix of bug 251, which takes in more stores.

## The first fix
**A recovery refuses to join two sides,** before it changes anything (`ops/backup/sides.go`). It does not choose, since both may have had receipts.
- Each segment that it reads through must agree with the one before it: in a block's last batch where they overlap, and in the parent's hash where they meet.
- The proof in a snapshot that a restore would begin from must fit history: in its block's time and last batch or, if that block is beyond history, in its position.
- A relay or sequencer whose side is not history's, and is shorter, gives nothing. It gets a warning.

## Tests
`TestARecoveryDoesNotSpliceTwoSidesOfHistory` and `TestARecoveryDoesNotReplayOneSideOntoASnapshotOfTheOther`, on real processes, fail without the fix. Each then leaves one side out, and checks the receipts and both counters.
The tester's five cases with two sides in the stores or the snapshot are now refused.

## Cost
A few more small reads for each segment. The operator has to choose a side.

## The second fix
The first left four ways in, and each showed on real processes.
- When a node returned with the longer side, other history nodes and backups copied its end.
- A recovery joined sides with a gap between them. A counter was at 90, and some of its receipts were null.
- A snapshot whose proof lay beyond history's end passed, since an honest one often does. The restored group had seven calls of the other side.
- `weft restore` checked nothing without a recovery. It also left a host with its snapshot's proof, which both sides share, so the host took the first side's state into the second side's log.

The cause is the same: blocks were put together by their numbers. Now **whatever joins two parts of history asks the later one about the earlier one's last block** (`Compare`, in `history/segment/sides.go`).
Segments that overlap or meet compare a batch's hash, for which each block now has its parent's. Across a gap of up to 257 blocks, the later one's ancestry has the block's hash. An index has the hash of every block that it covers, so it speaks for dropped ones.

- **A store holds one side.** A writer and a copy add segments through `Catalog.Add`, which compares each with its neighbours. Before a copy, each of the two stores also looks the other's last block up.
- **A recovery** goes back from the end, and compares indexes too. Where nothing links two objects, it takes the word of a store that has both. If none has, it refuses, and `--join-gaps` gives it the operator's word. So an honest network can always be recovered.
- **A snapshot is judged by what its host has run.** A host's store keeps the block of its last result for good. History must have that block, and no later entry of the group up to the snapshot's position. The ledger's block is looked up in the same way.
- **`weft restore`** makes those checks too, and gives the host the proof of the history that it has replayed.

These fail without it, on real processes: `TestAHistoryNodeDoesNotCopyTheOtherSide`, `TestABackupDoesNotCopyTheOtherSide`, `TestARecoveryDoesNotJoinTwoSidesAcrossAGap`, `TestARecoveryJoinsWhatNothingLinksOnlyOnTheOperatorsWord`,
`TestARecoveryDoesNotTakeASnapshotOfTheOtherSideWhoseProofIsBeyondHistory`, `TestARestoreDoesNotReplayOneSideOntoASnapshotOfTheOther` and `TestARestoredHostDoesNotFollowTheOtherSide`.
`TestACopyTakesOnlyItsOwnSideOfTheLog` and `TestStoresAreJoinedOnlyIfTheyAreOfOneSide` try each kind of seam, with two sides and with one. `TestALedgerOfAnotherSideIsRefused` tries the check of the ledger by itself.

**Cost.** Three formats change: a segment's blocks, a host's store, and the listing of segments. Each seal, copy and listing makes a few more small reads, and a listing waits up to a second for each of two if a disk hangs.
An honest recovery needs `--join-gaps` if over 257 blocks and their index are lost, and no store has both ends. A host that is restored from the lost side of a log that has gone back now stops that log, as any witness does.

## The third fix
Across a gap of over 257 blocks without an index, a node copied the other side, and a recovery then took its store's having both ends for proof. On real processes, that recovery passed without a warning.

**A store does not vouch for what it never compared** (`history/catalog/seams.go`). Before it takes a segment or an index that nothing links with its own, it notes that gap, a *seam*, in an empty object. That holds for a writer too.
While the store has neither segments nor indexes for all of a seam, a recovery wants other evidence there, or `--join-gaps`. The notes go with the objects in a restore, a recovery, and a move by `weft dev`.
A store that had all blocks and lost some has no seam, and vouches as before.

`TestARecoveryDoesNotTakeTheWordOfANodeThatCopiedAcrossALongGap`, on real processes, `TestAStoreDoesNotVouchAcrossAGapThatItNeverCompared` and `TestACopyLeavesASeamOnlyWhereNothingLinksIt` fail if no note is written.

**Cost.** A new kind of note, and one more listing of each store in a recovery or a restore. An honest recovery needs `--join-gaps` if a store was given the two ends of such a gap, and no other vouches for them.
That goes for every later recovery too, until the note is deleted. No copy is refused.

**A tester** ran it on real processes in a network with one side. One of two history nodes was down for 42 s, the other's history was dropped, and both were started. The last backup was from before that gap, and then made two more rounds.
With `indexes` kept, only the backup noted a seam, and the index filled it. Six recoveries from different stores and survivors passed, five of them without `--join-gaps`. So did their restores, and a recovery of the recovered network.
With `indexes` deleted too, all three stores noted one. The backup's rounds passed without a word of it, but its recovery needed `--join-gaps`, even with every survivor, and so did the next recovery, from a new backup. That is the cost above.
No node counted a note as damage, or was unready for it. The two tests without processes fail if no note is written. Two real sides, and a bucket, were not tried again.

## The fourth fix
The third left a node to copy across a long gap, and to serve both sides. Nothing in the objects could tell, so they now carry what can.

**Each segment and index lists every tenure of the log so far** (`entry.Tenures`, in its footer). A tenure is a random number that a leader draws, and a log goes back only through a new leader.
So two objects stem from the same records just if they name the same tenure at the last batch that both have reached, however much is lost between them. A difference refuses the object, and a match links it, with no seam.
- A writer continues the list of the segment before. If it has to skip blocks, it gets the list from the relay, which keeps it for good. A recovery hands it to the new log's relays, through the ledger.
- A copied index is compared too. Before, it was only noted as a seam.
- A neighbour that fails to be read was passed over, whatever the error. Now the copy or the seal fails, and is tried again. If the neighbour is damaged, the next one is compared.
- A node checks the gaps of its own store in each round, and gives only errors while two sides lie around one. That takes a merge by hand.
- A snapshot's proof or a ledger that lies in a gap is compared by its tenure. A proof that is made from a sealed block now has one, so a relay can judge it however old it is.
- **An index has the hash of each block's last batch.** So it tells the sides of a release's fork apart, whose tenures and times are the same.
- **`weft backup` runs the recovery's check of sides on its store,** and fails if that would ask for `--join-gaps`. It had reported success.

On real processes, `TestNoNodeOrRecoveryJoinsTwoSidesAcrossALongGap` and `TestARecoveryJoinsOneSideAcrossALongGap` take the place of the tests that waited for the copy across the gap, and for the demand for `--join-gaps`. They have the same faults, and now demand that neither happens.
`TestTenuresOutlastARecoveryAndTheLossOfAllHistory` has the list come through a recovery and a relay. The cases of the older tests in which nothing links two objects are kept, with segments that list no tenures.
New are more cases in those, `TestACopyTakesNoIndexOfAnotherSideBeforeAGap`, `TestNothingIsAddedWhileItsNeighbourCannotBeCompared`, `TestADamagedNeighbourNeitherStopsHistoryNorHidesASide` and `TestTwoSidesThatWereMergedByHandAcrossAGapAreFound`.

**Cost.** The footer of segments and indexes, the ledger, and two messages change. Older objects can't be read. Each object grows by about 12 bytes for each leader that the log has ever had, and takes 16 in memory while it is open.
After a thousand changes of leader that is 17 MB a day on an idle network, and up to 64 MB of a node's memory. Each block takes about 9 more bytes in its segment and in the index, which is 8 MB a day for each. These figures are reckoned, not measured. The list is never cut, so they grow in step with the changes of leader, also across recoveries.

**History seals no side that a running log will leave.** A sequencer whose binary derives other batches stops at the first record that names the leader's hash of one of them. History relied on that taking under four blocks, but records can be on their way for longer.
Now each batch says how far its record has pinned the hashes (`Batch.Checked`), and the writer seals only up to there. Whoever applies that record has the same batches.
`TestNoBlockIsSealedBeforeALaterRecordHasPinnedIt` fails without it. It was not tried with two real binaries.
That costs a few bytes in each batch, and changes every batch's hash, so the golden log was recorded again. If the log stops while records are slow, more than four blocks stay in `unsealed`.

**Not built: far ancestors.** A segment could list the hashes of ever sparser earlier blocks. That proves the earlier part only up to the last such block in it, and the sides may part after that. The rest would be refused in an honest log too.

## What is not compared
Each of these takes two sides, and also the loss of what would show them. `TestACopyTakesNoForkedSideAcrossAGapWithoutAnIndex` shows the first, and is expected to fail. The others were reasoned about.
- **A release's fork, across a gap of which neither store has an index.** That is outside the fault model. Both sides stem from the same records, so they have the same tenures and times, and differ only in their batches' hashes.
  History has one side while the log goes on from the other only if a recovery or old disks have taken the log back before the record that pinned it, or if the odd sequencer restarted from a snapshot in just those moments, and so could not compare.
  To tell, the later object would need the hash of whichever block the earlier one ends with, and so of every block since the genesis. A hash of them all is no help without the lost blocks. To refuse would stop every honest log at such a gap.
- A snapshot or a ledger of such a fork whose last block is in a gap, or any whose last block is [damaged](bug-269-damage-that-no-restore-needs.md).
- Two sides that somebody has merged by hand with no gap between them: in a running node's store, or among a bucket's old segments, which a recovery does not read.

A node that has only the lost side of a log that has gone back still answers from that, until it is heard and the log stops. That is [bug 96](bug-96-a-log-goes-on-unheard.md).

## Review
The tester who found it wrote the first fix. A second tester tried that on real processes.
- Three networks, with two groups and two stores of history, were each killed and recovered four times in a row: with and without a new backup, with a history node that lagged, and with the recovery repeated.
  None of the 18 runs was refused, and every receipt and counter was right.
- One rightful recovery was refused: [bug 269](bug-269-damage-that-no-restore-needs.md).
- A history node copied the other side in four runs of four, in one of them with the sequencer down. Each of the three recoveries that followed was refused. No backup was seen to copy it: the one run that was tried did not end in the 8 s that it was given.
- Sides with a gap were joined in three runs of three. Without the other side's store, no receipt was null.

A developer wrote the second fix. A third tester tried it on real processes, above all for refusals of one log that never had two sides, and found none.
- Eight networks, with a shared folder, stores of their own or a bucket, were lost 90 times in all, and had a group restored without a recovery 61 times. Between those came moves, dropped history, damage, wiped history nodes and killed commands.
  Recoveries were often repeated, or given old stores. No command or node spoke of sides, no restored host stopped the log or stayed out, and all receipts and state that were checked were right.
  Five runs ended early: two at [bug 290](bug-290-a-damaged-last-segment-in-a-bucket.md), two at the damage that its page ends with, and one at "still runs", most likely since another network had taken the port.
- One log's backups and stores lost random runs of segments and indexes, or had them damaged. Of 181 recoveries 129 passed, with their restores, and the rest named missing or damaged blocks. None asked for `--join-gaps`.
- The same with two sides, 406 times: 214 were refused for their sides and 51 for missing or damaged blocks. None of the 141 that passed left objects of both sides in the backup. Those networks were not started.

A developer wrote the fourth fix. A reviewer tried it on real processes, for refusals and stops of a log with one side, and found none.
- Six networks of three sequencers and two history nodes, two of them with a shared folder, had 128 leaders killed, 57 history nodes wiped and 101 recoveries, 60 of them after a first try. Between those came backups and dropped history.
  No node spoke of sides or noted a seam, history always caught up, and each counter and each receipt that was not dropped was right.
- Another was recovered with `--until-gap` four times in a row, three of them at a gap before the blocks of later leaders. The lost logs' stores were then merged into a node's, and given to a last recovery. Nothing was refused for its side.
- The tests of this fix fail if the tenures are not compared, or if `Checked` is ignored. The two changed tests on real processes demand more than before, but left none that has a recovery ask for `--join-gaps` and take it.
  So `TestARecoveryJoinsWhatNothingLinksOnlyOnTheOperatorsWord` is back, with the tenures taken out of the older store.
- A bucket, damage, a release's fork and a very long list of tenures were not tried.

## The fifth fix: readers follow the hashes
Four fixes had guarded each way *into* a store, and then trusted the store. Each left a way in, and a merge by hand has no guard at all. So the rule now sits where history is read:

**A node answers from an object only if batches' hashes link it to the last segment, and the relays' log goes on from that segment.** The blocks before a gap that has no index are errors until the operator vouches for them (`history/catalog/links.go`).

- An index already has the hash of each block's last batch. So a segment is compared with the index over it, and that with the segment after it. The way to the end has about as many steps as a search has indexes, and needs no new format.
- A merge compares its parts first, since its index vouches for them.
- At each whole listing, and so before its first answer, a node asks the relays for the batch after its last. If that has another parent, or the store is seen to have two sides, it gives only errors.
- The operator's word is `history.vouchedBeforeBlock` in the cluster file, which `weft recover --join-gaps` sets. It never joins objects that are seen to differ.
- A restore or a recovery needs that word only if it would replay entries from before such a gap. `checkWhole` treats them like missing ones, so a running backup takes a new snapshot by itself.

Deleted: seams and their notes, a store's word for both ends of a gap, and the comparisons of objects by their blocks' hashes, which cover only times. Equal tenures no longer count as a link. Writers and copies still refuse what is seen to differ, but only to keep a store usable.

| Option | |
|---|---|
| A chain of manifests | The release's stores have none, so their links would have to be worked out from the hashes anyway. It also needs agreement between writers, who today need none |
| Compare each segment with its neighbour when it is opened | The first idea, and wrong: ten segments of the other side agree with each other, and only the last fails |
| Compare all neighbours at the start | Two reads for each segment, of which a year has half a million |
| Keep the operator's word as a note in the store | It would travel with a merge by hand, and need the copying that seams needed |
| Let damage cut the chain too | One bad segment would make all earlier history an error, though no node is at fault |

**Cost.** While a segment that no merged index covers is lost, the blocks before it are errors too, until the relays or another store fill the gap or the operator vouches. Before, they were served. After each seal the first read makes a few comparisons again, mostly from cached pages. That was not measured.

**At first only the tenures were compared** (see [the review](#review-of-the-fifth-fix)) over a damaged object, between an index and the next object if that has lost its first segment, and for a snapshot or a ledger whose block is in a gap. They tell the sides of a log that has gone back apart, but not those of a release's fork.
To go wrong there takes a release that computes wrongly, a fork that ends just at that place, and the loss of the segments beside it. An index that version 1 merged from two sides is not noticed either.

The tests are in `catalog/links_test.go`, with `TestNothingIsReplayedFromBeforeAGapWithoutTheOperatorsWord` and `TestANodeWhoseLastSegmentIsOfAnotherSideGivesNoAnswer`. On real processes, `TestAReceiptBeforeAGapIsGivenOnlyOnTheOperatorsWord` takes the place of the two tests that joined one side across a long gap. `TestTwoSidesThatAreMergedByHandChangeNoReceipt` merges the two sides of a real log into a running node.
`TestTenuresOutlastARecoveryAndTheLossOfAllHistory` relied on tenures as a link. It now compares the two lists itself, and gives the recovery the operator's word.

## Review of the fifth fix
A reviewer closed two of the three places where equal tenures still passed for a link. **Each step now needs a hash, or the operator's word** (`compareOnward`).

- **Between indexes.** An index lacked the hash of the batch before its first block. Each footer now has that hash, and a merge passes it on. With the other side's index put before a store's own, an unknown hash was null, and now is an error (`TestIndexesOfDroppedBlocksAreLinkedByHashes`).
- **Over damage.** The footer has the hashes of both ends, so damaged pages cut nothing off, and nor does any damage under a merged index (`TestDamageCutsNoBlockOffWhileAFooterOrAnIndexLinksIt`).
  That leaves a damaged footer with no index over it, which is mostly among the newest three segments. The relays keep all from such a segment on, so the node asks them whether their log goes on from the block before it (`Anchor`).
  Only if they have pruned that do the earlier blocks need the operator's word. `TestBlocksThatDamageHasCutOffNeedTheRunningLogOrTheOperatorsWord` replaces `TestADamagedSegmentCutsNoEarlierBlockOff`, which pinned the old rule.
  `TestTheRelaysLinkTheBlocksBeforeADamagedLastSegment` fails without the relays' word. On real processes, a release's store whose last segment was cut to 20 bytes still gave an old receipt.

Two places stay, both only for a release's fork, which is outside the fault model. The manual names them.
- The start of an index of version 1 whose first segment is gone. The hash is stored nowhere, and to demand the word would turn every unknown hash into an error in a release's store that has dropped history as advised.
- A snapshot or a ledger whose block is in a gap. This was only read.

**A cold store.** With 4,095 segments under 18 indexes, the first read of the oldest block made 21 reads of the store, the second none, and the first after a seal one. A year's half a million segments have at most 30 indexes, which is reckoned, not measured.
The reads follow one another, so a bucket's first answer after a start takes that many round trips.

**A merge by hand could go unreported.** `TestTwoSidesThatAreMergedByHandChangeNoReceipt` failed twice on real processes, as the node never said that it had two sides. It compared only segments that another hides wholly.
A wrong segment that overlaps its neighbours in part, under a merged index, gave its readers errors, and told the operator nothing. Now the newest 32 segments that share any block are compared (`TestAnotherSideIsFoundAmongSegmentsThatAnIndexCovers`), and that test has passed.

## Second review
**A damaged index of dropped blocks.** A node now reads each index's footer at its start, so a flipped bit there kept it from ever being ready. The guess was that the release had gone on as ready.
On real processes it was unready too within 3 s, with no client reading that index, and both went on sealing, pruning and giving newer receipts. So the release was ready only until it came upon the damage.
The node has all that the operator wants kept, so it now stays ready, and logs the index's name. The alert on damaged objects still fires, and a hash that is not found is an error.
A node stays unready while another node's store may have a copy, or the operator might empty that disk next. Test: `TestADamagedIndexOfDroppedBlocksLeavesTheOnlyStoreReady`.

**Snapshots of a release's fork** were only read, and more is left than a gap. A snapshot's proof is compared by hash only if it is of a block's last batch, and a segment has that block. Otherwise only tenures, times and the group's positions count.
To refuse a snapshot in a gap would so close just a part, and would refuse the old snapshot of an honest idle group. It was not done, and the limits of the promises say what is left. The mend is a snapshot that keeps the hash of its last whole block.

The two tests that replace `TestADamagedSegmentCutsNoEarlierBlockOff` were read. They check every segment's blocks where it checked one block, and demand an error only where the rule has changed: at a damaged footer with no index, relay or word.

## The sixth fix: history has every batch's hash
A snapshot ends with any batch, and history had only the hash of each block's last. `TestASnapshotOrLedgerOfAForksOtherSideIsRefused` showed that the other side's snapshot passed within a block, and wherever only an index was left.
It also showed what the reviews had missed: **a ledger of the other side passed even where a segment had its block.** The ledger was compared by its block's hash, which both sides of a fork share.

**Each block now lists its batches' hashes, and the index has a posting for each.** A snapshot's proof and a ledger's head are looked up there (`Catalog.SideOfHash`), in a segment or in the index of dropped blocks.
One more posting marks each block that has them all. So a missing hash shows the other side, also in an index that was merged from both versions. Hosts, relays and the backup's files are unchanged.

| Option | |
|---|---|
| The hashes only in the index | The first try. But a segment's damaged index is built again from its blocks, and must come out the same |
| The snapshot keeps the hash of its last whole block | The second review's mend. It says nothing of the results after that block, and the fork may begin among those |
| The backup asks a relay for a link from the proof to a block's end | It would also reach beyond history's end. It needs a new call and a new file, and gives nothing while no relay answers. Not built |
| Refuse every snapshot that no hash links, until the operator vouches | That is the rule for history's blocks. It would refuse honest backups: one that stopped just after a snapshot, and an idle group's after a gap. Not built |

**Cost.** About 9 bytes for each batch in its segment's blocks, and about 8 in each index for a batch that is not its block's last. At 1,000 batches a second that is 0.7 GB a day in the indexes, which are kept for good. An idle log has one batch in a block. These figures are reckoned, not measured.

The first release's blocks are compared as before (`TestTheFirstReleasesBlocksTellSidesApartAsFarAsTheyCan`, `TestAnIndexWithoutItsParentsHashIsLinkedByTenures`). No test has a fork between two real binaries.

## The seventh fix: what no hash links is not used
The sixth left three cases of a release's fork, each with a marked test. Two are closed, and the third is narrower.

**A snapshot or a ledger in or before a gap without an index is refused** until the operator vouches, like history's blocks before such a gap (`ops/backup/links.go`). The batch just before the gap's end needs no word, since the next block names it.
A backup mends that by itself: it takes a new snapshot, even at the same position, and asks the sequencers for a new ledger. Until then its round fails.

**A snapshot whose proof is beyond history's end yields to an earlier snapshot, or to the genesis.** A backup keeps the earlier snapshot until history has reached the later one's proof, and one round waits for that.
A recovery first looks in the blocks that it has sealed from survivors and unsealed batches. It renames a snapshot that it passes over, so the new log never sees it. Only if no earlier state leads to history's end does it take the operator's word.
There are two exceptions. A restore that replays nothing leaves the host its proof, which the running log compares. And if history ends under the first release's rules, the snapshot passes as it did: those backups kept no earlier snapshot, and their blocks lack most hashes anyway.

| Option | |
|---|---|
| Leave every such snapshot to the running log | A replay replaces the proof, since the results then come from history. A store would need two proofs. And a recovery's new log can't compare the old log's batches |
| Only look in the unsealed batches | A backup saves those only once history stalls, so the usual few seconds would stay open. It is done as well |
| Refuse at once | Any backup that is lost just after a snapshot would need the operator's word |

**A relay asks history for a pruned proof's hash** (`CompareBatch`), and so does the leader, which then stops that host. If history gives no answer in a second, the tenure decides as before.
History itself replays nothing onto a store whose proof it contradicts, so a host that needs history is compared however long history was away. A new leader's canvass looks only for losses, so it does not wait for history.

**Cost.** One more snapshot of a group for a few seconds. A group with only one snapshot, whose proof history never reached, is replayed from the genesis. A host with a pruned proof comes back a second or two later while history is away. One new call, and a field in `ReplayRequest`; nothing on the main path.

**Tests.** `TestASnapshotOfAForksOtherSideIsRefusedWhereHistoryLacksItsBlock` has lost its mark. `unlinked_test.go` has whole restores and recoveries, and `TestHistoryTellsAHostWithAPrunedProofThatItIsOfAForksOtherSide` a relay, the leader and history. Their proofs are altered by hand: no test has a fork between two real binaries.
`TestALedgerOfAnotherSideIsRefused` now vouches for its gap, since its honest ledger lies in that gap. It still demands that the other side's is refused.

### What it left open
Each takes a release's fork and a host's disk of the wrong side, and can give wrong state.
- **A host whose proof the relays have pruned, where history can't tell:** the network has none, it has dropped that block with its index, or it is away and the host does not need it. `TestAPrunedBatchOfAForksOtherSideIsNotConfirmed` stays marked.
  The hash is then nowhere to be had, and an honest host looks the same. To refuse would keep an honest group down until an operator came, or for as long as history is away. Relays could keep every batch's hash for good, at a reckoned 0.7 GB a day for 1,000 batches a second. That was not built.
- **An archive host's store that is kept through a recovery,** if its proof is beyond the old log's end. An honest store nearly always is, by a few empty blocks. This was only read, and has no test.

## Review of the sixth and seventh fixes
The review looked for an honest network that is refused or stopped, and found none. Each case ran once on real processes, with a retention of 3 s. The tests were not kept.
- A group was down until the relays had pruned its proof, before and after a whole recovery. It came back with the right count.
- An idle group did the same while history was paused, with no, one and three separate relays. Its host was ready after 1.5 s each time.
- A backup that was taken under load, with one group idle, was recovered three times, the last time after a new round.
- An idle network lost all its segments and indexes. A new backup and an older one each passed their next round, and recovered without `--join-gaps`.
- The two tests that recover the first release's backup pass.

**Only read:** an index that is merged from both versions, a group that is added later, a bucket, a kept archive, and a proof of an earlier log, which history never compares.
A wrong "other side" from history would not stop the log: the leader changes only the hash of its own counterpart, and so stops just that host.

`TestALedgerOfAnotherSideIsRefused` had stopped trying a gap that nobody vouches for. It now tries both, and without the word demands that the honest ledger is unlinked, not of another side.

## The seventh fix was taken out for a while
The fix of snapshots, ledgers and pruned proofs, which the two sections above describe, was taken out again.

It refused an honest recovery that the first release makes. In `TestADamagedSegmentOfEmptyBlocksInABucketDoesNotStopARecovery`, a segment of empty blocks after the snapshot is damaged. If no merged index covers that segment yet,
the snapshot lies "before a gap without an index", and `weft recover` demands `--join-gaps`. That depends on the merges' timing, so the test had passed before, and the review had not found it.

Before the patch goes in, decide whether a gap that holds no position, after a snapshot whose own hash history confirms, needs the operator's word. The patch's other two cases don't depend on that.

## The eighth fix: more evidence, and no new refusal without it
The seventh fix refused whatever no hash confirmed, and so refused an honest recovery. This one refuses only what is seen to differ.

- **Relays keep the hashes of the newest 16 million batches,** beyond pruning. So a host of the wrong side is told apart without history. `TestAPrunedBatchOfAForksOtherSideIsNotConfirmed` has lost its mark.
- **A restore judges a store by its results** wherever no hash confirms it (`ops/backup/results.go`). It runs the group's entries of the store's last 262,144 positions again, and compares the digests. That covers a snapshot whose last batch is beyond history's end, and an archive host's store that is kept through a recovery.
  `TestASnapshotBeyondHistoryIsJudgedByItsResults` fails without it. The archive goes through the same function, and has no test of its own.

**Cost.** A relay writes one more small key for each batch, and keeps a reckoned 250 MB of them at most. A restore of an unconfirmed store runs those entries once more.

**Still open.** In each case nothing is left to compare with, and an honest store looks the same:
- a snapshot or ledger in a gap without an index, or in the first release's blocks;
- an unconfirmed store whose wrong results are older than those that it keeps, or than those that are compared;
- a host whose last batch an earlier release has archived, or that was down for 16 million batches.

`TestASnapshotOfAForksOtherSideIsRefusedWhereHistoryLacksItsBlock` stays marked. Its snapshots have no results.

A host that no replica confirms now [runs its newest unconfirmed results again](bug-177-a-node-that-computes-wrongly.md#narrowed-a-lone-host-runs-an-entry-a-second-time) as it starts. That needs the relays to have those entries, so it closes none of these cases.

## The ninth fix: all the evidence that is left is used
A reader found that the eighth fix passed over some evidence.

- **A relay that lacks a pruned batch's hash asks history** (`CompareBatch`), and so does the leader, which then stops that host. That reaches back beyond 16 million batches, and into the second release's log.
- **History replays nothing onto a host whose proof it contradicts.** A replay replaces the proof, so a host that had passed a relay while history was away was never compared again.
- **A restore compares every result that an unconfirmed store keeps,** and not only those of its last 262,144 positions. It also compares the writes, notices a result for which history has no entry, and goes on after a segment that it can't read or run.
  A running backup keeps the bound, since it looks only for a host that has just computed wrongly.

`TestHistoryTellsAHostWithAPrunedProofThatItIsOfAForksOtherSide` and `TestARestoreComparesEveryResultOfAStoreThatNoHashConfirms` fail without it. Their proofs and results are altered by the test: none has a fork between two real binaries.

**Cost.** One new call, which a history node of an earlier release does not serve. While history is away or of such a release, a host whose hash the relays lack comes back a second or two later.
A restore of an unconfirmed snapshot runs the group's entries of one retention again. For an archive host's store that is kept through a recovery, that is all that history has of the group, which takes about as long as building the archive anew. Neither was measured.

### Why the rest stays
The sides of a fork differ only in their batches' hashes and their results. In each case below neither can be had, so an honest store and a wrong one give every check the same input. The only other choice is to refuse both.

| The store passes if | To refuse it would |
|---|---|
| History lacks both its last batch and the entries whose results differ, or the store has pruned those results | Refuse honest recoveries. The seventh fix built that, and [was taken out](#the-seventh-fix-is-not-in-the-product) for it |
| The relays lack its batch's hash, and history has dropped that too, or the first release sealed it | Keep every honest host down that was away for as long |
| The relays lack that hash, history is away, and the host needs nothing else of history | Keep an honest group down for a node that it does not need, on account of a fault that is outside the model |

## A running host demands a hash
Relays and history compared the proof that a caller shows, and let it pass unless they could contradict it. That left two ways in: nobody has the hash, or history is away. We found a third:
a caller shows the furthest proof in its *folder*. So a store or a snapshot of the wrong side was never compared, if it was put into a folder that had seen more of the right side.

A host now looks up its store's own hash, before the log or history adds anything to the store (`host/link.go`). Relays answer `CompareBatch` too, and a node that can't tell says so.

| The answer | The host |
|---|---|
| The same hash | goes on. That costs one round trip at each start |
| Another hash | stays out, and keeps the store, since it may be the log that has gone back |
| Nobody has it any more | takes a replica's results or store, as it did. Failing that, it rebuilds if the log or history is whole, and otherwise asks the operator |
| History is away | waits for history or the operator. It does not rebuild, since history may be a few seconds late |

We weighed having the relay refuse such a caller. That needs a field in each request for the operator's word, and still compares the folder's proof in place of the store's.
Agreement among replicas is no evidence, since a whole group may have followed the wrong side.

**Cost.** A host that reaches no relay answers no read at all after its start, where it used to answer for the positions that it had stored.
A host needs history or the operator only if its store is older than 16 million batches, or than all that the first two releases' relays kept. Otherwise a restart needs neither.
We feared that an idle network's stores would be that old at an upgrade. So the first two releases each ran with and without history, idled for eight retentions, and were killed. On this release no host of the four asked or rebuilt.

`TestAStoreThatNoHashLinksWaitsForHistoryOrTheOperator`, `TestAStoreOfAForksOtherSideIsNotUsedInAnHonestFolder` and `TestAStoreThatNoHashLinksIsRebuiltIfHistoryIsWhole` edit a store's proof, or a relay's hashes. None has a fork between two real binaries.

## The faster design's own fix, which is not in the product
It was written beside the eighth fix, from the same start. The merge kept the fixes above, since this one refuses an honest recovery.

**The seventh fix is back, and its rule stands:** a snapshot that no hash links to history's end needs the operator's word, even across a gap of empty blocks.
We weighed an exception for a gap after which no position follows. But two sides of a fork can have the same last position, so a snapshot from before the gap and a ledger from after it could still be joined.
The test above demanded a recovery without that word, which is what this bug forbids. It now gives `--join-gaps`, and demands the same state.

**Relays keep the hashes of the newest 16 million batches,** beyond pruning. So a host's proof is compared without history. If neither the relay nor history has the hash, the host gets no entries until the operator vouches or wipes it.
The first release kept no such hashes, so a proof from before the upgrade is still compared by its tenure alone.

| Option | |
|---|---|
| Refuse every pruned proof that history can't confirm, and keep no hashes | An idle host's proof is soon pruned, so an honest network without history would wait for a person after a restart |
| Keep every hash for good | About 1 GB a day at 1,000 batches a second (reckoned), on a disk that is otherwise bounded |
| Record in the log which batches had another side | The node that notices the fork stops, and may never tell anybody |

**An archive host's store that a restore keeps is compared with the restored store** by their tallies, which sum every result since the genesis. That needs no proof, so it also works after a recovery.
If the archive ends before the snapshot's oldest position, the two are compared after the replay, and a store that differs is set aside (`TestARestoreKeepsNoArchiveWithOtherResults`).

### Review
A tester who had not written the eighth fix found no way for the wrong side to pass, and one refusal of an honest host, which is mended.

- **A seeded relay lacked the hash of its own last batch.** After a recovery, a host that follows before the new log's first batch takes that batch as its proof. From the next batch on it was refused for as long as history was away. The seed now stores that hash.
- **Nothing tested the refusal itself.** `TestAProofThatNothingConfirmsGetsNoEntriesUntilItIsVouchedFor` does, with the number that the message advises and with one less. It also fails without the seed's hash.
- **Honest hosts, on real processes.** `TestAGroupThatWasLongStoppedIsNotRefusedByWipedRelays` stops one group and leaves another idle beyond the retention, kills history, and wipes every sequencer and the relay in turn. Both groups come back, since the hashes travel with a copy of the archive.
  The 38 slow tests of archives, buckets, recoveries and the upgrade from the first release passed. A network with no history node at all ran only inside one process.
- By reading: an idle host saves its proof each time that it prunes, so only a host that is *down* for 16 million batches outlives the hashes.
- **`--join-gaps` in the test of damaged empty blocks was right, but less strict.** It also vouched where an index links the blocks, so a needless refusal would have passed, and it never demanded the refusal. The test now makes both cases on purpose: with an index the recovery takes no flag, and without one it must be refused first.
  Its two neighbours don't depend on the merges' timing. They pass with every index deleted, and now delete them.
