# Bug 414: damage in a Raft log was taken for its end

**Fixed.** A tester of operators' slips found it.

## How it showed
After an outage and one flipped bit in a Raft segment, a lone sequencer went on from before the bit. It gave positions out again, and old receipts became null.
With three sequencers, `weft node give-up` counted the damaged disk as whole, with the same end.

## Cause
The log ended at the first wrong checksum, as it must after a torn write. Only the memo could say that a disk had forgotten, and a reboot ends the memo.
For the same reason an empty disk counted as whole after a reboot, as soon as it had a snapshot.

## Fix
The file `end` now says how far the log has been synced (`raftlog/loss.go`). It is synced after the log, and before anything is acknowledged.
So a log that ends before it has lost records, whether they are flipped, zeroed, cut off or deleted, and one that ends at a torn write has not.

A disk that lacks records gets a file `forgot-…`, which stays until the sequencer has caught up. Such a disk does not count in giving up.
Its sequencer also reports the last record that it is known to have had. If no voter has that, and a quorum may have had it, all wait (`consensus/damage.go`). Otherwise they go on by themselves.

| Option | |
|---|---|
| Look for records that continue the stored checksums | A reused file is full of those, and a client could put some in its calldata. A torn write of several records would look like damage too |
| Tag each entry, so that later records can be told, and write `end` without a sync | This was the first fix. After a real loss of power it missed damage to the last record or sector, which is where that is likeliest |
| Sync `end` before each acknowledgement | **Chosen.** It is exact, and simpler |

## Cost, and what is left
Each write of the log takes two syncs in a row. In a loop of 500-byte writes on a busy machine, the median went from 0.14 to 0.29 ms. The effect on receipts was not measured.
A lone sequencer with a damaged log now waits, even if only empty blocks were lost.

A log that an older release wrote last has no true `end`, until this release has started on it. If `end` is damaged too, the disk does not count in giving up, but a lone sequencer goes on.

## Tests
`TestALoneSequencerDoesNotGoOnFromDamage` and `TestADamagedDiskDoesNotCountInGivingUp` fail without the fix.
`TestDamageThatLosesEntriesIsRemembered`, `TestATornWriteIsNoDamage` and `TestDamagedDisksWaitOnlyIfNobodyHasTheirRecords` cover its parts.

## Review
A tester found the same mistake in `weft recover`, which ended at a survivor's damage with only a warning. And the damaged record was one that the snapshot had made needless.

- The log now passes over such a record, if its header is sound: `TestDamageThatTheSnapshotCoversLosesNothing`.
- A recovery needs `--until-gap` if a damaged Raft log went over eight records further than anything that can be read: `TestARecoveryEndsAtDamageOnlyOnTheOperatorsWord`.
  A whole archive may lack that many, so a smaller loss still gets only the warning. So does a log whose snapshot is damaged.

Both tests fail without their fixes.

## The residues
A reviewer of the open limits listed three, and a developer showed each in a test.

| What was left | Fix |
|---|---|
| A recovery only warned if damage cost at most eight records, or hit the snapshot | `end` now also names the last batch that may have a request (`sequencer/needed.go`). A recovery that does not reach it needs `--until-gap`, unless another survivor's Raft log is as far. The constant is gone, and lost empty blocks still stop nothing |
| Damage went unnoticed if `end` was lost too | `spare-end` has a second copy, which is never synced. Without the true `end`, the log is also searched for sound records beyond the damage that show a later commit (`raftlog/resync.go`). That protects earlier releases' files too |
| A damaged page that the snapshot covered lost all records after it, if it had a record's header | The same search finds where the records go on |

`TestARecoveryGivesUpNoSingleRequestToDamage`, `TestDamageIsNoticedThoughTheWatermarkIsLostToo` and `TestAPageThatTheSnapshotCoversLosesNothing` fail without the fixes.

**Cost.** One more small write, without a sync, for each write of the log; not measured. Calldata can imitate records, so at a start without `end` it could make a whole log pass for damaged. That is a wait, and no loss.

**Left.** With both copies of `end` gone, or in a file that an earlier release wrote last, a log that has lost only its tail is byte for byte one that a crash has torn.

## One flipped bit
A reviewer noted that a torn write would hardly be wrong by just one bit.

**Fix** (`raftlog/flipped.go`). Without a true `end`, the record at which the chain breaks counts as damaged if flipping one bit of its length, checksum or body makes it fit. One pass over the record finds that bit.
The same holds if an earlier release has run since `end` was written. `TestDamageToAnEarlierReleasesLastRecordIsNoticed` has lost its mark.
`TestAnyFlippedBitOfAnEarlierReleasesLastRecordIsNoticed` tries every bit, and `TestAnEarlierReleasesTornWriteIsNoDamage` every length of a torn write. It was not run on real processes.

| Option | |
|---|---|
| Mend the bit, and go on | By reckoning, one torn record of 1 MiB in 500 fits by chance, and would be applied |
| Search for a wrong byte | One such record in 16 would pass for damage |
| Take any sound record after the break as proof | Earlier releases synced several records at once, and a disk may store only the later ones |

**Cost.** A torn write that fits by chance makes a lone sequencer wait, at its first start after the upgrade.

**No fix for the rest.** A last sector that reads as zeros is, byte for byte, one that a crash kept from being written. To call that damage would stop a lone sequencer after an ordinary loss of power.
`TestTheLossOfAnEarlierReleasesLastSectorIsNoticed` is expected to fail. Damage between those two sizes is not searched for, at the odds in the table.

## After a return to the second release
A tester took a lone sequencer to this release and back, cut its power, and damaged a byte early in its newest segment. This release then went on without three transactions that had receipts.
The `end` from its first run was whole, so it counted as the last, and the search for sound records beyond the damage was left out.

**Fix.** `end` counts as the last only if no later segment is there. `TestDamageIsNoticedAfterAReturnToAnEarlierRelease` fails without that, and the tester's case now waits. The cost is that the search also runs after a crash just as a segment begins.

## One wrong byte
A reviewer noted that the odds against a search for a byte were those of 1 MiB. Up to 32 KiB they are at most one in 500, as accepted for a bit.

**Fix.** The same pass now finds a wrong byte in such a record. It does not count where a crash explains it: if the record has only zeros from there on, or at most eight bytes in that sector.
Without that exception, a write that was torn just before its end would stop a lone sequencer.

**Tests.** `TestAnyWrongByteOfAnEarlierReleasesLastRecordIsNoticed` fails without the fix. `TestAWriteThatIsTornBeforeItsLastByteIsNoDamage` has the exception. It was not run on real processes.

**Why the rest has no fix.** The only evidence is a checksum of 32 bits. Two wrong bytes at any places explain one torn record in 13 at 100 bytes, and most from 400 bytes on, by reckoning.
Four bytes in a row explain every one. So a wider search soon calls ordinary crashes damage, and a lost sector is the very bytes of one.

## A log without a watermark is in doubt
**Fixed.** The search for a wrong bit or byte is gone. A log that is found without a true `end` gets the file `end-in-doubt`, which stays until the log has grown, so a restart does not end the doubt.
A leader with such a log opens it only if all other voters have answered, of which there must be some; or every node that keeps data has; or on [the operator's word](asking-the-operator.md).

To treat the disk as one that has forgotten was considered. Then no disk of an upgraded network would count in giving up a sequencer, until all had met.

**Tests.** `TestAnEarlierReleasesLogIsInDoubtUntilItIsTrusted` takes the place of the marked test, and of those of the search. `TestALogWithoutAWatermarkNeedsAnotherLogOrEveryNodeThatKeepsData` has the leader's side.

**Cost.** The search could show one wrong byte in a last record that no other node had seen, also to `weft recover`. That now passes for a torn write once the evidence above is in, as a lost sector always did.
A crash just as a segment begins raises the doubt too, which matters only with one sequencer, or with one missing.

## The search is back, and a lone sequencer asks
A second reader did not accept that cost. "Every node that keeps data has answered" is no evidence about a record that none of them has seen, and such a record may have been called saved.
So one wrong bit had stopped a lone sequencer or a recovery at `48af630c`, and now lost a transaction in silence. The lost sector was as silent as ever, without its mark.

| Option | |
|---|---|
| Ask wherever a log has no watermark | Every recovery from the first two releases' disks would ask, with no sign of damage |
| **Bring the search back** (`raftlog/flipped.go`, with its four tests) | Chosen. It can only turn a pass into a stop |
| **A lone sequencer whose end is in doubt asks, whoever answers** | Chosen too, for the damage that no search finds. It is one question under `lone-sequencer`, also after a reboot, so `weft dev` answers it |

`TestALoneSequencerWithoutAWatermarkAsksThoughEveryNodeAnswers` fails without the question, and three of the four tests without the search.

**Cost.** One `weft confirm` when a single sequencer is upgraded from the second release, or was killed just as a segment began.

## A recovery calls such an end unconfirmed
That left `weft recover`. It ended before a last sector that reads as zeros, with the words that it has for a whole disk. An operator who had given it the only sequencer's folder would believe that nothing was lost.

**Fix** (`unconfirmedEnds`). It now says that the end is unconfirmed, and names the folder, unless it also has the Raft logs of at least half of the sequencers, not counting that one. Those share a member with every majority.
They count by name, so a second copy of a disk confirms nothing, and neither does a log that is empty or known to be damaged.

| Option | |
|---|---|
| Ask, and stop until a flag answers | Nothing can bring the record back, and the operator can't know more than the command. Every honest recovery of a lone sequencer of those releases would fail |
| Call no position confirmed, as without `--first-recovery` | What is kept is certain. Only what follows it is not |
| Let history, a relay or any one other sequencer confirm it | None of them need have had a saved record |
| **Keep all, and say that the end is unconfirmed** | Chosen |

`TestARecoveryDoesNotVouchForTheEndOfALogWithoutAWatermark` fails without the fix, and `TestOnlyHalfOfTheSequencersConfirmAnEndThatIsInDoubt` has the rule.

**Left.** Logs without a watermark confirm each other, as they do at a start. So the same record must be lost from two disks to go unmentioned.

## Logs in doubt no longer confirm each other in a recovery
A model that listed the known bugs counted that residue as a silent loss. In a recovery, only logs with a watermark now count towards the half. `TestOnlyHalfOfTheSequencersConfirmAnEndThatIsInDoubt` let logs in doubt confirm each other, and now demands the opposite, which failed before.

**Cost.** Every recovery from the first two releases' folders says that its end is unconfirmed.

**Still left.** At a start, such logs still confirm each other if all voters answer. No other node need have seen the record, so the only stricter rule is a question to the operator at every upgrade from those releases. It takes the same synced record lost from a majority's disks, with no trace that the search finds. That was not tried.
