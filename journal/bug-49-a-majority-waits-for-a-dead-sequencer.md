# Bug 49: a majority of sequencers with whole disks waited for a dead one for ever

**Fixed where processes restart, or [machines reboot](#pledges-a-reboot-beside-a-dead-sequencer), beside others that keep running. Open for the rest,** which takes `weft node give-up`: a loss of power, and processes that all restart together.
The faster design had [another fix](six-sequencers.md), which is not in the product.

## How it showed
A reviewer of the log found it, and the documents admitted it. Of three sequencers one was dead, and another's process restarted. Nothing was saved again. So too with four of five up.

## Cause
A sequencer could not tell its disk from an old copy. The dead one and its own earlier life may have been a quorum, so it had to hear the dead one.

## Fix
A sequencer that can prove that it has forgotten nothing needs only a quorum (`consensus/memo.go`). A *life* is one run of its process, and has a random number.

1. **A memo in the machine's memory** has the end of the durable Raft log and the highest term. It is written before any message leaves. So a disk that has that record has kept every promise
   of the memo's author. While a write replaces records, its first one does as well ([bug 197](bug-197-a-kill-amid-replacing-records.md)). The memo is a file in `/dev/shm` that must be on a tmpfs, this user's alone, of this boot and of this log.
2. **Peers that have kept running vouch that no life came between.** Each sequencer counts, in its process's memory alone, how often the life that surveys it under a name has changed.
   A life that has recovered notes in its memo each peer's life, and that one's count. The next life takes a peer as a *voucher* if the same life of it answers, with a count that is higher by exactly one.
   It must be one of the voters that its disk names, and make a quorum of them with the vouchers, of which it needs at least one.
3. **The voters must not have changed.** Neither its own log nor a voucher's may hold a change of voters that is not known to be committed. A voucher must have recovered, and have applied no change of voters beyond the commit on this disk (`Report.VotersSince`).
   Other changes of the list do not count. A snapshot may hide a change that was undone, so it counts as one, unless its sender says since when there has been none.
   Nor may the disk have a change of voters that the memo's author had not applied ([bug 297](bug-297-a-later-disk-met-an-earlier-memo.md)).

It then ends its survey after 0.3 s without a floor, and waits for no learner. It does not vote in the memo's term, nor in any that it heard of: its peers' votes can have made it lead before its own disk had the term.

## Why that is safe
Take the first proof that is wrong. Let L be the memo's author, V the voters on the disk, which by rule 3 were L's, and M the first life after L that ended its survey, and so could make promises.

- M was not vouched for. Each life replaces its machine's memo, and inherits no vouchers, so M did not have L's. With the memo of an earlier life its proof would have been wrong, and before this one.
- So M heard all the voters, or more than half of them besides itself. Each voucher has run since before L ended. If M heard one, that one has counted M, and its count is too high. It remains to show that M heard one.
- If M counted among V, those that it heard and the vouchers are too many to be apart.
- If it counted among later voters, a quorum of V had saved the next change. L's log does not have that, so a voucher's does, by rule 3 a contradiction.
- If it counted among earlier voters, a quorum of those had saved a change that none of those that M heard had applied. Then no leader speaks for them (bug 139), so M heard all voters and learners, and so all of V.
  Or all those had gone back together, as a lone voter does by itself. Then M began a rival log, which is stopped, and promised nothing to the true one.

A late or repeated survey can only raise a count, which costs the proof and nothing else. A late report is of another life, and is ignored. A peer that was given up had stopped, so its life vouches for nobody.

The argument assumes what the survey always did. No machine's memory is put back. Two processes never run as one sequencer at once. And the operator's word in `give-up` is true.

## No automatic way is safe for the rest
Take A, B and C, with A gone. In one story A and B saved a record while C was cut off, and B's machine came back with yesterday's disk. In the other the record was never made, and B's machine only
lost power. B and C have the same disks and the same empty memories in both. If they go on in the second story they go on in the first, and lose a saved record though only one disk of three forgot,
which the promises allow. Asking the hosts does not settle it: the only other node to have seen the record may be a gateway on A's machine. With five, one gone and two old disks tell the same two stories.

So that takes the operator's word. `weft node give-up NAME` says what it assumes, and has each waiting sequencer count the others as all. It lasts for that life, or until the named one is heard.
It is refused unless a majority is left whose disks are not known to be empty or old.

**Processes that all restart together** have the disks and memos that they would have if they had all run on other machines meanwhile, and returned to what they had left. They must do the same in both cases,
and in the second, going on loses records that the missing one still has. That was [bug 132](bug-132-a-majority-moves-and-returns.md). It takes a majority of old disks, so counts that are kept on disk could keep the letter of the promises.
But they would turn a wait that one command ends into a loss, so they were not built. A lone voter is the same case: elsewhere it may have given its learner a vote.

## Peers that failed to vouch where nothing was wrong
`TestARestartedProcessGoesOnAfterItHasBeenAway` had three such cases.

- **The list of nodes changed while the sequencer was away: fixed,** unless the voters did. The argument above uses only changes of voters, but a peer reported its last change of any kind. It now reports the last that changed the voters.
- **The peer fetched a snapshot: fixed.** The sender says over which committed records it knows the voters to be unchanged. That stays true however late it is heard.
  A sender knows it only back to the snapshot that it started from, so one that has itself restarted meanwhile may not help. To keep the number in the snapshot would mend that, and was not built.
- **The peer restarted while the sequencer's last life could not hear it: open,** and that case is expected to fail. With the peer's count gone, it looks the same as if the sequencer had run elsewhere meanwhile,
  been counted by the peer's old life, saved records with the missing ones, and returned to its old machine and disk. So no rule on what is kept now can go on.
  That is no proof that nothing could: a peer that has proved itself intact might inherit its counts from its memo. That is close to the first proof, which was broken four times, and it was not built. The cost is a wait that `give-up` ends.

The two fixes add one field to `Report`, and 16 bytes to the message that offers a snapshot. A peer of an earlier release sends neither, and is judged as before. Their cases fail without them.
Every simulated run now fails if a node has missed a change of voters, and `TestRandomMovesWhileTheListOfNodesChanges` mixes both kinds of change with moves. The three runs of random moves passed with 300 seeds in all, in which 620 lives were vouched for. The fixed cases were not tried with real processes.
The snapshot's case of `TestNobodyVouchesAcrossAChangeThatWasUndone` turned out to fetch none. It now does, and fails if a snapshot is taken to hide nothing. Its other case fails if an applied change is not counted.

## What stays open

The waits above stay in the README's known issues. Their tests are expected to fail: `TestAMajorityCarriesOnByItselfAfterALossOfPower`, the last case of `TestAMajorityWithIntactDisksCarriesOn` (four of five at once),
`TestProcessesThatAllRestartTogetherGoOn`, `TestASequencerThatWasAddedAndNeverRanStopsNoRestart` and `TestRestartedProcessesGoOnAmidAChangeOfVoters`.

## Tests
- The case that first showed it: `TestAMajorityWithIntactDisksCarriesOn`, but for its last case. Also with real processes: `TestSequencersRestartInTurnWhileOneIsDead`, `TestARestartOnAnOldDiskStillWaits`, `TestAPeerThatKeptRunningVouchesForNoOldDisk`,
  `TestGivingUpASequencerAfterALossOfPower`, and those of bugs 117, 132 and 133. The check of the promises counts the wait in `three-sequencers` as a broken promise.
- In the simulation of consensus: `TestRestartedProcessesGoOnWhileAMinorityIsDead`, and the attacks in `memo_test.go` and `voters_test.go`, which include all those on the first proof.
  Thirteen conditions of the proof were taken out in turn, and each time one of them failed. So does `TestALearnerIsNotVouchedFor`, without the condition that the node is a voter.
- Every simulated run fails as soon as a life is vouched for that has missed another, whether or not a record is then lost. `TestRandomMovesOfAllNodes` moves every node among three machines,
  amid changes of voters, give-ups and messages that come again much later. It passed with 2,000 seeds, in which 4,009 lives were vouched for. The other random runs with memos passed with 1,399.
- The file: `TestAMemoGivesOnlyWhatThisUserLastSavedSinceTheBoot`.

Three tests of the first proof went with it. `TestAMajorityOfRestartedProcessesGoesOn` is now the two that are named above for restarts in turn and all together, and the random runs with memos end with restarts in turn.
`TestALateAnnouncementOfAnEarlierLifeIsIgnored` became `TestALateSurveyDoesNotHideALifeElsewhere`. `TestAnIntactNodeDoesNotWaitForALearner` has two voters, where it had one.
`TestDeadSequencerIsMovedByHand` deletes the memo, as a restart of the machine would, to reach the wait that it is about. The lab's loss of power deletes it too.

## Cost
One small write to memory after each sync of the Raft log; not measured. A sequencer surveys a voter every 30 ms until that one's present life has answered, so also one that has been down since its own start.
`Survey` has one more field, `Report` three, and there is one new method.

## Attempts that failed
**The first proof** let a peer vouch from its own memo, across its own restart, so that all could restart together. The lives on one machine shared a *lineage*, which they announced under challenges.
It was broken four times: bugs [117](bug-117-a-memo-that-was-left-behind.md), [133](bug-133-a-voter-came-and-went.md), [139](bug-139-vouched-for-among-other-voters.md) and 132. The last could not be mended, and it was deleted.

**Binding a sequencer's name to one machine,** by a machine id in the log, would make the memo a proof by itself, since no life could run elsewhere. Processes that all restart together could then go on. It was not kept:

- *The id must be unique, and nothing can check that.* Machines that are cloned from one image share theirs, and so may containers. The only name that is surely one memory's own is drawn at random into that memory, and a restart of the machine loses it.
  The rule was tried in the simulation of consensus as it would act with equal ids: a memo that the disk bears out needs no vouchers. `TestProcessesThatAllRestartTogetherGoOn` then passed.
  But four tests had a committed record replaced, among them `TestAMemoProvesNothingOfADiskThatHasForgotten`, with one old disk of three. Keeping the peers' counts in the memo as well is the first proof again, and bug 132.
- *Even with unique ids, the binding has to change* when a machine is replaced. If a majority may move on its own, the machines that it left never hear of that, and their memos still prove the old disks: bug 132 again.
  So a majority could move only on the operator's word. That swaps this wait for a commoner one: after every container has been made anew, with all sequencers up.

**A lease** would avoid both: a life without a proof waits some seconds before it takes part, so a memo that is younger than that shows that none has. It was not built.
Safety would rest on a clock, which a virtual machine that is paused can stop. Every other start would wait, and only restarts within those seconds would gain.

The checksum of the last record of the Raft log's files was rejected as the memo. It would pass a folder whose snapshot had been put back, and the simulation could not cover it.

## Review
### Of the first proof
A tester who had not written the fix attacked the proof and the command.
- Sequencers that moved and came back passed the proof on old disks, in five ways: [bug 117](bug-117-a-memo-that-was-left-behind.md).
- The command took a disk that was known to be old: [bug 118](bug-118-giving-up-on-a-known-old-disk.md).
- With real processes and no reboot, the only other holder of some transactions was paused, and a disk was put back: copied over the folder, from hard links, only the Raft log, with its last three bytes cut off,
  swapped under the running process, and overwritten under it. Each time the sequencer waited, and nothing was lost.
- With one of three dead, and two of five, any of the rest were killed and restarted at random, some sixty times under load. The log went on each time, and the counter was right.
- By reading: the Raft log is synced as it is read, so the memo never names a write that a loss of power could take; and a start that can't open the memo ends its lineage.
- The changed tests are as strict as before. Without memos the simulation draws what it drew. Deleting the memo in `TestDeadSequencerIsMovedByHand` and in the lab's loss of power keeps the wait that they tested, and the check of the promises has become stricter.

A second tester looked for losses where the code before this fix would have waited, and found two: [bug 133](bug-133-a-voter-came-and-went.md), which is fixed, and [bug 132](bug-132-a-majority-moves-and-returns.md).
A third found [bug 139](bug-139-vouched-for-among-other-voters.md) in the simulation, which is fixed.

### Of the present proof
A tester who had not written it found no way to lose a record or to elect two leaders within the promises.
- With real processes, the only other holders of some transactions were paused, and the peers that lacked them kept running. A sequencer came back on an old disk; from another machine; from one where a peer had been given up;
  and three times on an old disk with no memo, killed each time while it waited. Of five, it came back from a machine that one peer had not heard, also after the other peer's restart, and twice in a row. Each time it waited, and nothing was lost.
- With one of three dead, two of five, or one of five and two restarts at once, the rest were restarted in turn 180 times, by SIGKILL and SIGTERM, mostly while a client sent; 30 of those were beside a learner that never ran.
  The log went on each time, and the counter was right. It also did after a voucher had been paused, and from an up-to-date copy of the disk. Four runs of `weft-lab chaos` with kills, pauses, cuts and old disks passed.
- With the count of lives taken out, five tests of old disks with real processes still passed, since in each the peer had restarted. `TestAPeerThatKeptRunningVouchesForNoOldDisk` was added, which fails then, and also without the check of the memo's record.
  In the simulation, six conditions were taken out in turn, and each time a test failed. With the proof off, `TestSequencersRestartInTurnWhileOneIsDead` fails.
- The README lacked three cases that wait, which are now there. Two were shown with real processes, and that of the snapshot only in the simulation.
- `give-up` is refused once a sequencer has started on an old disk, even if the right one is then put back: [bug 184](bug-184-the-right-disk-is-back.md), since fixed. A kill could also mark a whole disk as old: [bug 197](bug-197-a-kill-amid-replacing-records.md), since fixed.
- Only by reading: the argument, for two to six voters and across changes of them; and late or repeated messages. Its last case had left out a disk from when there was one voter, which hears nobody.
  The replaced tests ask less only where the README admits a wait: too many restarts at once, and a lone voter; the simulation's new check is stricter than the one that it replaced.
- Two processes of one name at once, a machine's memory that is put back, and giving up a sequencer that is only paused or cut off are outside the promises, and were not tried. The command now says the last of these itself.
  A developer then showed in the simulation that it must. Of three, one is cut off and given up by another, which has moved to a new machine and saves records with the third. The mover returns to its old machine and disk,
  the one that was cut off vouches for it, and those records are lost. If that one was off instead, and is started again, the mover waits.

### Of the arguments that the rest can't be fixed safely
A tester who had not written them read them, and ran nothing for this.
- **For a loss of power the argument holds, and is a proof.** The two stories leave the same disks and memories, and one of them is within the promises. Only something outside the sequencers that can't be put back could tell them apart.
- **The argument against binding a name to a machine holds.** A name that is drawn at random into the machine's memory, and bound anew at each boot, would answer its first point. It fails on the second: machines that a majority has left never hear of the new binding.
- **For processes that all restart together it is a choice, not a proof,** as the page says. Each known way loses records if a majority returns to old disks, or rests on a clock. To wait is the right choice, since one command ends a wait.
- Nothing shows that the three cases in which a peer fails to vouch have no fix. They were open because none had been made. Two have been since.

### Of vouching across changes of the list and snapshots
A tester who had not written those two fixes found no fault in them, but one in the proof as it was before them: [bug 297](bug-297-a-later-disk-met-an-earlier-memo.md), which is fixed.
- By reading: a snapshot's span is about committed records, so a stale, repeated or reordered one stays true, and one that does not reach the snapshot is not used. A change that is undone counts twice, and a sequencer's name can't be added again.
- With a snapshot taken to hide nothing, `TestNobodyVouchesAcrossAChangeThatWasUndone` fails. The changed tests are stricter than before: two cases are no longer expected to fail, and the random runs draw what they drew.
- With the fix of bug 297, `TestRandomMovesOfAllNodes` passed with 300 seeds, and `TestRandomMovesToCopiesFromOtherMachines` with 60.
- With real processes, a sequencer restarted beside a dead leader though a gateway had been added while it was away: `TestASequencerRestartsBesideADeadOneThoughOtherNodesHaveChanged`. It still waited on an old disk, and after a voter had come and gone.
  The case of the snapshot has run only in the simulation.

## Pledges: a reboot beside a dead sequencer
The argument above has two stories that B and C can't tell apart. But if A has been down for a while, they have had time to rule the first one out.

**Fix** (`consensus/pledge.go`, `sequencer/rejoin/notaries.go`). A voter that hears only a bare quorum *pledges* to take no Raft message from the absent voters. The others of that quorum hold the pledge.
It names their lives and counts, as a memo does; the pledger's term and last record; and some lives of other nodes, its *notaries*. Each notary remembers, in its process alone, which life first *spent* the pledge there.

- To end the pledge, as when A is heard again, the pledger spends it at **any one** notary. The holders are notaries too.
- A life that has no memo gets the pledge from a holder. It relies on it if every holder vouches, and it is the first to spend it at **all** notaries, each in the life that the pledge names.
  Its floor is the best of its own log, the holders' and the pledge's, and its term the highest of theirs.

**Why that is safe.** Let L have made the pledge. The holders' counts show that no life came between, by the argument for memos. L never ended the pledge, or one notary would name L, or be in another life.
So all that L promised before the pledge is within the pledge's term and record, and all since was promised to holders, which have kept running. Nothing in that rests on a disk.

Two things in the argument for memos change. A life that relied on a pledge has surveyed only the holders. And a life that an absent voter vouches for has not surveyed those.
So the memo names the pledge, and a voter that is no holder vouches only once the new life, or L, was the first to spend it somewhere. At most one of those two lives can then exist.
No pledge is made before rules 3, since the second release would ignore it.

| Option | |
|---|---|
| Give A up by itself once most nodes that keep data know of nothing newer | Loses a receipt that only one gateway has seen, with one old disk of three |
| Make A a learner | Then A and B can't go on without C |
| Have witnesses store each record's end before its receipt | Adds a round trip to each receipt, and stops the log whenever they are down |
| Quorums of notaries | A reboot would survive a notary's restart, but a log whose majority is up could stop for want of hosts |
| **Any one notary to end it, all to rely on it** | Chosen |

**Tests.** `TestSequencersRebootInTurnWhileAMinorityIsDead` has real processes, and fails without the fix. `consensus/pledge_test.go` has the attacks, and random runs with old disks, moves, late messages and changes of voters.
`TestABareQuorumOutlivesRebootsAndOldDisks` runs a whole network in `lab/sim`. Both passed their checks of safety: 500 runs of consensus, in which 1,749 lives relied on a pledge, and 200 of the whole network.
One of those 200, seed 75, missed its deadline for progress, since a gateway still waited for the block that it had predicted a transaction for. The log had recovered, and with a longer deadline all ended 31 s after the last fault.
Nine conditions were taken out in turn, and five made a test fail. Two more have had tests written since. The pledge's term, and the ban during a change of voters, rest on the argument alone.

**Cost.** Each sequencer sends each other ten small messages a second, and calls up to 12 other nodes twice a second. A voter that returns takes part one round trip later.
And there is one new wait: A returns just as C goes, and B reaches none of its notaries. It ends when B reaches one, or C is given up.

**Still open,** with the same marked tests: B reboots before it has pledged, as when all lose power at once; a holder or notary restarts along with B; B restarts twice before it has recovered; or processes all restart together.
With only three machines no fix exists: the two stories then differ only on A's machine and B's, unless A and B may never go on without C.

A tester met one of the open cases in plain use: `weft node add` was killed, and then the only voter, which waited for the learner until `give-up`.
To let its memo alone end that wait was considered, and not built. A voter that has grown the network on another machine, and returns to its old one, would then lead a second log where it now waits.

## A pledge did not always work
A full run of CI failed in `TestSequencersRebootInTurnWhileAMinorityIsDead`: the rebooted sequencer waited for the dead one, though its gauge had said that it had pledged. With 16 copies at once, 6 of 85 runs failed so.

**Cause.** On four busy cores none of 192 runs failed. With the history node paused, so that each search for notaries took a second, one of 12 did, and a build that logs its pledges showed why.
After B's reboot, C's new pledge named B's new life as a holder, but B's *old* life as a notary, since the list of notaries was up to half a second old. C rebooted before the next search, and that notary never answered.

The simulation of consensus showed two more causes:
- A pledge ended whenever one notary or holder was late, and the next was made only afterwards. A reboot in between had none.
- A pledge from before the holder's snapshot was never vouched for, and never renewed.

**Fix.**
- Each holder says ten times a second which pledge it would vouch for, by its own lives, count and snapshot. The gauge is 1 only while all holders confirm the present pledge.
- A sequencer seeks notaries at once when a peer's new life answers it.
- A pledge that is out of date stays in force until the holders have confirmed the next. One that can't be replaced, or is not confirmed, ends after 5 s.

**Why that is safe.** Two pledges are in force at most, with the same holders. The pledger shuns the absent voters from the first until it has spent both, so the argument above holds for each.
The memo names both, and a voter that is no holder vouches only if neither can have been relied on. Confirmations decide only the gauge, and when a pledge is spent.

**Tests.** These fail without the fix: `TestASequencerThatSaysItMayRebootMay`, `TestALateAnswerLeavesNoMomentWithoutAPledge` and `TestAPledgeThatWasMadeFarBehindIsRenewed`.
`TestAReplacedPledgeBindsUntilItIsSpent` and `TestAMemoProvesNothingOnceALifeElsewhereHasReliedOnItsReplacedPledge` each fail without their half of the new rule.
`TestRandomRebootsWhilePledgesAreReplaced` and `TestABareQuorumOutlivesOldDisksWhileNotariesAreLate` add late notaries to the random runs with old disks. The first passed 100 seeds, in which 345 lives relied on a pledge.
The test with real processes has lost its mark, and passed 100 runs of both sizes, five at a time.

**Cost.** Each message between holders carries one more pledge. A pledge whose notaries have all gone binds 5 s longer. Beside a holder that runs `c2f7ea0e` the gauge stays 0.
