# Bug 313: a recovery vouched for records that had been replaced

## How it showed
A tester, on real processes, had a leader append a transaction that no follower got, and die. The others went on, gave another transaction a receipt at position 15, and lost their disks.
From the former leader's disk and a host's, `weft recover` said "Recovered up to position 15". But that receipt was null, and position 15 had the transaction that was never saved.

## Cause
A recovery keeps the uncommitted end of the best Raft log, since a follower hears late that a record is saved. It then named the end of all that it had kept, as if that were certain.
The loss itself is known issue 107. The wrong thing was the boundary, by which users decide what to check.

## Fix
**The position that a recovery names is the last that is known to be saved** (`ops/recovery/confirmed.go`). That is so if one of these holds.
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
So it may if sequencers were replaced since the backup, as the majority must hold by two lists.

## What is left
It can still vouch for too much if nothing that is given, not even a host's folder, has seen the batches that were lost.
- A disk that is an old copy, or has lost records, counts towards the majority. With a former leader's it looks just like a majority that stopped at that moment. `TestAnOldDiskDoesNotHelpARecoveryToVouch` shows that on real processes, and is expected to fail.
- The sequencers have changed, and neither the backup nor a given sequencer or relay has the new list.
- A recovered log has run and left no trace, and the recovery is repeated with a survivor of the log before it.

**Not built: never to trust a majority.** That would close the first two. But a recovery from all the sequencers' disks, with nothing lost, would then often tell users that receipts may be.
Nor does a damaged Raft log lose its vote here: a damaged last record looks like the unfinished write that a crash leaves.

## Review
A reviewer read it, and ran a deposed leader's case with no unsaved transaction 13 times on real processes. From that leader alone, no recovery named the other side's receipt.
That found the older [bug 317](bug-317-empty-batches-decided-a-repeated-recovery.md).

A second reviewer mended three ways to name too high a position.
- One disk under two paths counted twice. Sequencers are now counted by the names in their folders' labels (`TestOneDiskUnderTwoPathsIsNoMajority`, on real processes).
- Only the backup's list of nodes was used. It must now also be a majority of the newest list that a given sequencer or relay has (`TestAMajorityIsOfDifferentSequencersOnTheList`; not run on real processes).
- A host's folder did not show that a recovered log had run. On real processes, such a log gave a receipt at position 14 and lost all but a host. From that host and a late survivor of the log before, the command named position 16, and the receipt was gone. It now names 13 (`TestAHostShowsThatARecoveredLogHasRun`).

## The second fix: no majority is trusted
What was left all came from one rule: the best log of a majority has everything that was saved. That holds only for disks that have forgotten nothing, and a recovery is run just when disks have.
Three repairs had gone into counting the majority, and no count can tell an old copy from a sequencer that stopped. So `hasMajority` is deleted, and **a recovery names only what history or a survivor has seen saved.** The rest is listed as kept but unconfirmed.

The first fix feared needless warnings. They remain, and none is false: a recovery from every sequencer's disk may call the last few records unconfirmed. One host's folder that has seen them removes the warning.

A recovered log may also run and leave no trace. The backup records each sequencer that is restored, so a repeated recovery takes that as a sign that the log may have run.

| Option | |
|---|---|
| Treat that log as the one that ran | Simplest, but a late survivor of the log before then gives nothing, though the restored network may never have started. That throws saved transactions away |
| Keep the survivor's records, and name only what both logs share | **Chosen** (`named`, in `saved.go`). Nothing is thrown away, and nothing false is said |
| Do so after every earlier try, restored or not | It needs no record. But each recovery that was merely interrupted would call most of its log unconfirmed |

A recovery knows only what it is given. If the sequencers were restored from another copy of the backup, and every disk of that network is gone, nothing shows that it ran. That is the limit of [bug 107](bug-107-what-no-disk-has.md).

`TestAnOldDiskDoesNotHelpARecoveryToVouch`, on real processes, was expected to fail and now passes. `TestARepeatedRecoveryNamesNothingWhereARestoredLogMayHaveGivenReceipts` is new. The two tests of how a majority is counted went with the rule.

## Review of the second fix
A reviewer read it, saw the new test fail without `named`, and ran the case of the old disk again.
After a restore from another copy of the backup, the named position is still true of the log that was recovered. But the other network may have given receipts at or below it, and those are lost without a word.
No input of the recovery differs from that of a first recovery, so no rule can tell. The guide now says to repeat a recovery from the same copy.

## The third fix: repeated recoveries
A tester who followed up a review showed two more wrong reports, on real processes.

**A second run doubted what the first had confirmed.** It built on the first try, and so read history's unsealed batches of that try's log, which has none. It now takes its evidence from those of the log that ran.
`TestARepeatedRecoveryVouchesForTheSameBlocks` fails without that, and the tester's case passes.

**A recovery from another copy of the backup vouched for positions at which a recovered network had given other receipts.** A bucket already stops that, since it has the other log's label. A shared folder was only passed over.
Its mark that the log has ended now counts as a restored try does: the command warns, and names only what both logs share (`findRival`). `TestHistorysFolderTellsOfARecoveryFromAnotherCopy` fails without that.

**What that left** was the tester's own case, in which that folder is lost too. Every byte that the recovery is given is then the same as for a first recovery, which must vouch for those positions.

| Option | Why not |
|---|---|
| Mark the survivors at the first recovery | This survivor turns up late, so the first recovery never sees it |
| Have a backup notice that it is a copy | The first recovery may have used the copy, and the second the original |
| Never vouch beyond the backup's own end | Nearly every honest recovery would call its receipts unconfirmed |

One more way was weighed: to leave a mark outside the backup, on the operator's machine. It helps only if that machine runs both recoveries, and so is one more disk that survives. In the open case none does.

## The fourth fix: ask
All those options took for granted that a first recovery must vouch. But the operator knows whether it is the first. **Unless history's shared store can be read, a recovery confirms nothing without `--first-recovery`** (`mayHaveRival`).
A history node's own store does not count, since no recovery marks that.

| Option | |
|---|---|
| Stop, and ask | It breaks every script for networks whose history nodes have their own stores, and the answer changes only the report |
| Confirm up to the backup's own end | The other recovery may have used an older copy, or `--until-gap` |
| Go on, confirm nothing, and print the question | **Chosen.** The same transactions are kept, and the command can be run again with the flag |

`TestARecoveryFromAnotherCopyVouchesForNoReplacedReceipt` has lost its mark. It had demanded position 1, which no input shows, and now demands that none is confirmed. `TestWithoutASharedStoreARecoveryVouchesOnlyOnTheOperatorsWord` tries both answers.
