# Bug 108: history keeps what it sealed before a node was seen to compute wrongly

**Fixed** by [the second fix](#the-second-fix-no-block-is-sealed-without-its-settlements), and for the first release's records by [the sixth](#the-sixth-fix-nothing-is-given-before-its-audit). It is outside the fault model: nodes crash, pause and lose disks, but here one computes wrongly. It is from the inventory of documented limits.

## How it showed
- An entry is sealed before its settlement comes, and the two differ. History stopped and said so, but went on giving its own receipt, which is not the one that the client had.
- A release with other rules forks the log, and over four blocks of the wrong side reach history before that is noticed. The node stops, and the segment stays.

## Fix
History can't tell which receipt is right, but it need not give either. A writer that finds such a difference leaves a note in the store (`history/catalog/disputes.go`).
From then on that receipt, the events at its position and the list of its block are errors, as they would be had the settlement come in time. Replays and restores still use the entry.

The note goes wherever its segment does: [bug 225](bug-225-a-dispute-was-left-behind.md). And no receipt is found by its hash on a fork's wrong side: [bug 224](bug-224-a-wrong-sides-receipts.md).

Relays used to prune the right side's blocks on the word of the wrong segment. That is [bug 161](bug-161-pruned-for-another-block.md).

## What stays, and why
Until the settlement comes nobody can know of the difference. To wait for every settlement would let one group that is down stop all sealing and pruning, and at last [all transactions](bug-110-the-log-fills-without-history.md).

A fork's segment is not replaced without an operator. A log that has [gone back](bug-06-a-log-that-has-gone-back-is-continued.md) looks the same to history, and then the segment is the last copy of saved transactions, and the only proof of their loss.
Nothing is lost meanwhile, and the guide to upgrades says to take out only that segment.

## Tests
`TestHistoryGivesNoOtherReceiptThanALateSettlements` fails without the fix. `TestASegmentOfAForksWrongSideIsReplaced` is expected to fail. `TestHistoryGoesOnOnceASegmentOfAForksWrongSideIsDeleted` follows the guide.

## Cost
A new kind of note in the store's directory `damaged`.

## Review
A tester only read the change, since it takes a node that computes wrongly. The test fails without the fix, and was made stricter.
Two testers read that a note named no log, and was not copied.

A second developer looked for wrong answers that had a fix left, and found bugs 224 and 225. What stays is a stop, and the time until a late settlement comes.
- *To give no receipt that is sealed but unsettled* would close that time, but history would then answer nothing for the entries of a group that is down, though no node is at fault.
- *To set the wrong segment aside by itself, once the leader has ruled it a fork,* would end the stop. But the ruling says only that two binaries differ, and not which is right. If the leader's is wrong, the segment is the last copy of the true blocks, and a majority that has just been upgraded is the likely case.

## The second fix: no block is sealed without its settlements
**The objection above was wrong.** A settlement does not wait for any one group. A finisher runs the entry itself, or asks its participants, or has any other group compute it again (`platform/peers/outcome.go`).
So one gateway and one host of any group settle every entry, and without those the network takes no transactions anyway. And relays already prune no era that has an unsettled attempt, so the wait holds back no pruning that was possible before.

Now the writer takes a block only with the settlement of each entry, and seals it only if every record matches (`history/follow.go`, `compare.go`). The notes of disputes are deleted, with their copying by nodes, backups, recoveries and `weft dev`.

The blocks behind an unsettled one need a bound, since an orphan waits for seconds before it is adopted.

| Option | |
|---|---|
| Keep them all | Unbounded while no gateway runs, or one entry is stuck |
| Let history settle an overdue entry itself | A second kind of finisher. Its settlement would also displace the late one that describes the client's receipt, and hide the very difference |
| Ask a relay for the missing settlements | It does not serve a recovery, which has only batches |
| Hold 128 MiB or a minute of blocks, then read on and keep only settlements | **Chosen** (`searchAhead`). The writer and a recovery share it. The batches that were searched are fetched a second time |

A recovery still seals entries whose settlements no survivor has. It has nothing to compare them with.

Version 1 sealed early, so its stores may have a note of a dispute. Such a store was refused at first; see [the review](#review-of-the-second-fix). A record that version 1 sealed early is not compared if its settlement comes only after the upgrade. Hosts still compare that settlement.

**A fork's wrong segment stays until an operator deletes it,** for the reasons above, and that is now a rule and no bug: a node with proof that something is wrong stops, and says why. Meanwhile it [gives no answers](bug-266-a-recovery-spliced-two-sides.md#the-fifth-fix-readers-follow-the-hashes).
`TestASegmentOfAForksWrongSideIsReplaced` is deleted; `TestHistoryGoesOnOnceASegmentOfAForksWrongSideIsDeleted` has what is promised.

`TestHistoryGivesNoOtherReceiptThanALateSettlements` now demands that the block is not sealed, and `TestAReceiptThatDiffersFromTheOneGivenIsNotSealed` no longer excuses a late settlement. `TestABlockIsGivenOnlyWithItsSettlementsHoweverLate` and `TestARecoveryComparesWithASettlementHoweverLate` pass the bound.

`TestAGroupThatIsDownDoesNotStopSealing` checks the claim that this rests on.
The drill of a recovery failed at first: it saves an attempt while no gateway runs, and waited for that to be sealed. It now waits for those batches in `unsealed`, and demands of the recovery all that it did before.

**Cost.** Sealing pauses while an entry is unsettled: for some seconds after a gateway's death, and for as long as no gateway or no host runs. Meanwhile the writer saves the waiting batches in `unsealed` every two seconds.

## Review of the second fix
A reviewer tried it on real processes, with one host in each group, and found no wrong answer in 127,000 checked receipts.

| Fault | Sealing |
|---|---|
| The only host of a group is dead for 20 s, at 1,500 tx/s | A segment every 5 s, as before |
| A flood of 50 transactions a second that follow links in storage, with hundreds in flight for over a second | It went on, at most 4 s behind |
| Both gateways are killed at 3,000 tx/s, and stay away for 70 s | It stops, and `weft status` names the unsettled transaction. The writer passed its bound and searched ahead, at a steady 150 MiB. It had caught up 4 s after the gateways' return |

Three things were mended.
- **[Bug 349](bug-349-a-backup-lacked-what-follows-an-unsettled-entry.md):** a backup kept less than the release's. The changed drill could not show that, since history's store survives there. For what it tests, it is as strict as before.
- **A search for each block.** `searchAhead` ended once the oldest block was settled. If every block has an entry that is settled later than the bound allows, the same batches were thus fetched once for each block.
  At 100,000 tx/s the bound is under a second of the log, so a group that is down would be enough. In `TestALogWhoseSettlementsAllComeLateIsFetchedOnlyAFewTimes`, 10,900 fetched batches gave 17 blocks.
  A search now settles all waiting blocks, and the same number gives all 3,596. Each batch is still fetched once for each bound's worth of lateness. To keep the later settlements too would end that, but needs a second bound on memory.
- **A store with a dispute was refused,** though the release's history must open whole. Version 1's notes are read and copied again, and only that receipt, its events and its block's list are errors. The release's three tests of that are back.
  On real processes, a note was put into a network that the release had made. After the upgrade that receipt was an error, and the next in its block was given.

While one entry stays unsettled, history saves only the first minute or 128 MiB after it. Relays keep the rest, as they prune nothing that is unsealed. A move's steps were tried only by the drill.

## The third fix: a restore checks what a recovery has sealed
A reader of the known limits pointed out that a recovery seals entries unchecked if no survivor has their settlements. A test that changes such a record confirmed it: the hosts were restored, and nothing noticed.

A restore runs those entries again anyway, on each host's own machine. It now compares each result with history's record, and fails if they differ (`history.CheckRecord`). So a network starts only on receipts that two runs have given.
`TestNoHostIsRestoredOverAReceiptThatItComputesOtherwise` fails without that. It costs a checksum for each entry.

Nothing can compare with the receipt that a client was given, once every copy of its settlement is lost. Entries that a snapshot already has are not run again.
Records of version 1 are left out: one of those may be wrong though its client and the hosts were right, and to refuse it would refuse an honest restore.

## The fourth fix: also before the snapshot
A snapshot may have passed the records that a recovery sealed on its own word. The recovery now notes the first of those, and a restore runs its group's records again from there, and at least the last 262,144 positions before its snapshot (`backup/unchecked.go`).
From that note on, records of rules 1 count too. `TestNoHostIsRestoredOverAWrongReceiptThatItsSnapshotHasPassed` fails without that. A restore after a recovery takes longer by those runs.

## The fifth fix: history audits the first release's records
A record that the first release's history had sealed wrongly was still given out. Its settlement is pruned, so nothing says which receipt the client had.

| Option | |
|---|---|
| Refuse the restore | It keeps a network down whose state is right |
| Replace the record | It changes an old receipt on one machine's word |
| Have the restore note a dispute | A restore may read a copy of the backup, after history was restored. It runs only the newest entries, and most networks are never restored |
| Have history run those records again, and dispute any that differs | **Chosen** (`history/audit.go`) |

Each history node audits the records of rules 1 once, on one core, and notes its progress in its folder. Until the audit has passed a record, the node runs it before it gives its receipt, its events or its block's list.
So a wrong receipt is an error, and a restore goes on. A search can't meet an event that a wrong record lacks; it fails once the audit has got there.

`TestAWrongReceiptOfTheFirstReleaseIsAnError` fails without the fix. It replaces the marked test, which demanded that the restore fails. The first release's stored network, in `lab/upgrade`, still gives all the answers that its test asks for.

The audit costs as much processor time as those entries took to seal. A faulty node that audits makes right receipts errors, until the operator deletes its notes.

## What the fifth fix left
A reviewer read that a search audits only the records in which it finds an event. If a wrong record lacks the event, the search succeeds without it until the audit gets there.
The audit stops at a gap, at damage, and at a record that it can't run, so that may be never. A record that can't be run is also given unchecked.

`TestASearchDoesNotMissAnEventThatTheFirstReleaseLeftOut` is expected to fail.
To refuse every search of unaudited records would fail honest networks' reads after an upgrade.

## An attempt that was left out
A patch had a search run every unaudited record of its range, 0.2 s to a page, and had the audit note the stretches that it has passed, so that it goes on beyond a gap. A second reader left it out. These reasons come from reading, and none was measured.
- **Lost code would make searches errors for ever.** An honest network may have dropped the block with a contract's code. If no node gives that, a run waits 15 s for it, and a gateway gives history 5 s. So every search across such a record would fail, where today only one that finds an event in it does.
- The audit of a segment ended at that record, so each search would run the rest again, for ever.
- Until the audit ends, a wide search of an honest first-release network would be only as fast as one core runs its entries. The note's new shape also began a finished audit anew.

Its first form also made an error of each record that can't be run. Without the code, nothing tells a wrong record from a right one.
A next try must remember which records can't be run, and needs a test of a network that has lost code in a drop.

## The sixth fix: nothing is given before its audit
A position's receipt is now given only once that position has *passed*, and a search only once its whole range has (`history/audit.go`). The audit keeps a set of stretches, so it goes on beyond gaps and damage.

| Option | |
|---|---|
| Each reader runs what it needs, as in the attempt above | Any client can take all of history's cores, and waits 15 s for each lost code |
| A search fails until the audit has got there in order | Simple, but after an upgrade the newest blocks, which most clients want, come last |
| One auditor, which first runs what readers wait for | **Chosen.** A reader waits for a second, and then gets an error that may be repeated. Receipts and lists of blocks go the same way, so their own runs are deleted |

The reasons against the earlier attempt:
- **Lost code.** The auditor waits for each code once in a sweep, and notes the records that need it. Those are errors at once. The node lists them in a question, and the operator's answer is saved with the stretches.
  A failure counts only while a relay answers, so that a node which starts before the relays asks nothing. Each sweep tries again, ever more seldom.
- **Wide searches** of the first release's blocks do fail until one core has run them. That is the price, and it is paid once for each node.
- **A finished audit** is not begun anew: the third release's note is read as the first stretch.

Rules never go back, so the first record of later rules passes all that follow it. A reader makes that check itself, and a network that never had rules 1 waits for nothing.

**The marked test failed for another reason than it said.** Its node had noted the audit as finished before the test planted the record, so the gap played no part. The test now deletes that note.
It also waits until the relays have pruned the record, or they would fill the gap with records of later rules. It then demands an error where it had allowed the right event too.
`TestTheAuditGoesOnBeyondAGap` and `TestARecordThatCannotBeRunAgainNeedsTheOperatorsWord` are new.
