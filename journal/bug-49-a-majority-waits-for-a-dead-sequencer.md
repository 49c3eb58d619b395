# Bug 49: a majority of sequencers with whole disks waited for a dead one for ever

**Open.** The proof that is described below has been switched off, because it could lose saved records: see [bug 132](bug-132-a-majority-moves-and-returns.md). `weft node give-up` remains.
`TestAMajorityWithIntactDisksCarriesOn` and `TestASequencerThatWasAddedAndNeverRanStopsNoRestart` are expected to fail, and the check of the promises reports this wait as a limit.

## How it showed
A reviewer of the log found it, and the documents admitted it. Of three sequencers one was dead, and another's process restarted. Nothing was saved again. So too with four of five up.

## Cause
A sequencer could not tell its disk from an old copy. The dead one and its own earlier life may have been a quorum, so it had to hear the dead one.

## Fix
It is mended where a sequencer can prove that it has forgotten nothing. The proof has two parts (`consensus/memo.go`).

1. **A memo in the machine's memory** has the end of the durable Raft log and the highest term. It is written before any message leaves, so it covers every promise
   made on this machine. The disk must have that record. The memo is a file in `/dev/shm` that must be on a tmpfs, this user's alone, of this boot and of this log. It is named
   by the node's identity and not by its folder. It counts only once a life has recovered and saved all that it had to; a life that finds an old disk replaces it at once.
2. **A quorum vouches that there was no life elsewhere.** The memo alone would be wrong for a sequencer that ran on another machine, and then came back to the disk that it had left.
   So lives on one machine share a random *lineage*, which they announce each second. A peer that is surveyed under any other stops vouching for it, and keeps that in its own memo.
   A life elsewhere has surveyed so many peers that every quorum has one of them. An announcement counts only if it echoes a number that the peer drew after that survey, so a late one does no harm.

With both, a sequencer ends its survey after 0.3 s without a floor. It does not vote in the memo's term, nor in any that it heard of: its peers' votes can have made it lead before its own disk had the term.
It no longer waits for a learner either, since it would know of a promotion.

## No automatic way is safe for the rest
Take A, B and C, with A gone. In one story A and B saved a record while C was cut off, and B's machine came back with yesterday's disk. In the other the record was never made, and B's machine only
lost power. B and C have the same disks and the same empty memories in both. If they go on in the second story they go on in the first, and lose a saved record though only one disk of three forgot,
which the promises allow. Asking the hosts does not settle it: the only other node to have seen the record may be a gateway on A's machine. With five, one gone and two old disks tell the same two stories.

So that takes the operator's word. `weft node give-up NAME` says what it assumes, and has each waiting sequencer count the others as all. It lasts for that life, or until the named one is heard.
It is refused unless a majority is left whose disks are not known to be empty or old. This remainder stays in the README's known issues, with `TestAMajorityCarriesOnByItselfAfterALossOfPower`.
So does the wait of a process that restarts amid a change of voters, with `TestRestartedProcessesGoOnAmidAChangeOfVoters`.

## Tests
- The case that first showed it: `TestAMajorityWithIntactDisksCarriesOn`.
- In the simulation of consensus: `TestAMajorityOfRestartedProcessesGoesOn`, `TestAMemoProvesNothingOfADiskThatHasForgotten`, `TestARestartedLeaderNeverLeadsItsTermAgain`, `TestAnIntactNodeDoesNotWaitForALearner`,
  `TestGivingUpAfterALossOfPower`, and `TestRandomFaultsWithMemos`, which mixes restarts, losses of power, old disks and moves between two machines. It passed with 1,500 seeds.
  With any one of four rules taken out (the check of the disk, the vouching, the term, the echo), one of these tests fails.
- With real processes: `TestARestartOnAnOldDiskStillWaits`, `TestGivingUpASequencerAfterALossOfPower`, `TestASequencerThatWasAddedAndNeverRanStopsNoRestart`. The file: `TestAMemoGivesOnlyWhatThisUserLastSavedSinceTheBoot`.

`TestDeadSequencerIsMovedByHand` now deletes the memo, as a restart of the machine would, to reach the wait that it is about. The lab's loss of power deletes it too.
The check of the promises now counts this wait as a broken promise, where it was a documented limit.

## Cost
One small write to memory after each sync of the Raft log, and a message a second to each other sequencer; not measured. `Survey` has one more field, `Report` five, and there is one new method.

## What the proof assumes
- No machine's memory is put back. A running process that is put back was never safe either.
- No majority runs elsewhere at once, and then returns to machines that have not been restarted, with the disks that it left there. See [bug 132](bug-132-a-majority-moves-and-returns.md), for which the proof is now off.

## Attempts that failed
The checksum of the last record of the Raft log's files was rejected as the memo. It would pass a folder whose snapshot had been put back, and the simulation could not cover it.
At first a late announcement was told by the order in which lives were first heard. Two of 1,500 seeds then had the present life taken for an earlier one, and it waited for the dead sequencer.

## Review
A tester who had not written the fix attacked the proof and the command.
- Sequencers that moved and came back passed the proof on old disks, in five ways: [bug 117](bug-117-a-memo-that-was-left-behind.md).
- The command took a disk that was known to be old: [bug 118](bug-118-giving-up-on-a-known-old-disk.md).
- With real processes and no reboot, the only other holder of some transactions was paused, and a disk was put back: copied over the folder, from hard links, only the Raft log, with its last three bytes cut off,
  swapped under the running process, and overwritten under it. Each time the sequencer waited, and nothing was lost.
- With one of three dead, and two of five, any of the rest were killed and restarted at random, some sixty times under load. The log went on each time, and the counter was right.
- By reading: the Raft log is synced as it is read, so the memo never names a write that a loss of power could take; and a start that can't open the memo ends its lineage.
- The changed tests are as strict as before. Without memos the simulation draws what it drew. Deleting the memo in `TestDeadSequencerIsMovedByHand` and in the lab's loss of power keeps the wait that they tested, and the check of the promises has become stricter.

A second tester looked for losses where the code before this fix would have waited, and found two: [bug 133](bug-133-a-voter-came-and-went.md), which is fixed, and [bug 132](bug-132-a-majority-moves-and-returns.md), for which the proof is now off.
A third found [bug 139](bug-139-vouched-for-among-other-voters.md) in the simulation, which is fixed.
