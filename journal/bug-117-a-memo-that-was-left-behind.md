# Bug 117: a sequencer that had moved and come back was vouched for, and saved transactions were lost

**The proof that this page speaks of has been replaced** by [a simpler one](bug-49-a-majority-waits-for-a-dead-sequencer.md#fix). In that, nobody vouches from a memo, so there are no lineages and no file `stamp`, and a lone voter has no proof. The rule about changes of voters stays, and so do the tests.

## How it showed
A tester of the fix of [bug 49](bug-49-a-majority-waits-for-a-dead-sequencer.md) moved sequencers to other machines and back, where the first machines had kept running.
In each case a sequencer passed its proof on an old disk, and helped to elect a leader that lacked saved records. Only a minority of the disks was old.

1. Two of five moved, one after the other, and both returned to the disks that they had left.
2. The same, but the first had caught up before the second returned.
3. Two of three moved at once. One returned to its old disk, and the other brought its own.
4. One of three moved while a fourth was being given a vote. The peer that vouched for it had that change in its log, and had not heard that it was committed.
5. A lone voter with two learners moved, gave both a vote, and returned.

Cases 1 and 3 were shown with real processes, twice each, with the memo's file swapped as a move would: the log stopped with *the sequencers have lost saved transactions*. The others were shown in the simulation.

## Cause
The proof rests on this: a life elsewhere has surveyed somebody in every quorum, and that one has stopped vouching. But the voucher's own memo may be one that it left behind, which has not heard that survey (1 to 3).
And a survey among four voters need not meet a quorum of the three before them (4), nor has a lone voter anybody to survey (5).

## Fix
- A voucher that is itself recovering counts only if the rest of that quorum vouches for it too. The first of them to have run elsewhere surveyed one of the others at home, so no such quorum has one that did.
- A sequencer that recovers without the proof drops the lineages that it has only from its memo.
- The memo and the folder share a random number, in the file `stamp`. It is drawn anew whenever they differ, so a disk that has been used elsewhere never fits the memo that stayed behind.
- Nobody vouches, or is vouched for, with a promotion or removal in its log that it does not know to be committed. The voters must also be those that the disk names.
- A lone voter waits for its learners if there are two or more.

## Tests
In the simulation, in the order of the cases: `TestAMemoThatWasLeftBehindVouchesForNobody`, `TestAMemoThatWasLeftBehindIsNotKept`, `TestNobodyVouchesAcrossAChangeOfVoters` and `TestALoneVoterThatHasMovedWaitsForTwoLearners`.
With real processes: `TestTwoSequencersThatMoveBackDoNotVouchForEachOther` and `TestASequencerWhoseDiskHasBeenElsewhereVouchesForNobody`. All failed before.
`TestRandomFaultsWhileAllMove` is bug 49's random run with every node free to move. A run that also added and removed voters passed 1,200 seeds, and was not kept.

## Cost
`Report` has one more field, and the folder one more small file, which is written at the first start after a boot. A majority of restarted processes still goes on by itself,
unless the voters were changing as they stopped: then they wait as after a loss of power.

## What the proof still assumes
That a majority does not move at once and then return to the disks that it left. That is [bug 132](bug-132-a-majority-moves-and-returns.md).

## Review
A tester who had not written the fix attacked it.
- One mover passed the proof on an old disk, after a voter had come and gone: [bug 133](bug-133-a-voter-came-and-went.md).
- The assumption above loses transactions with real processes, where the code before bug 49's fix waited. It now has its own number and test.
- With six and seven voters, all free to move, 150 random runs of the simulation lost nothing. They were not kept.
- By reading: a crash between the stamp and the memo leaves them different, so the next start has no lineage. With fixed voters, up to seven, a circle of vouchers is wrong only if a majority was elsewhere at once.
- The changed tests are as strict as before. Unless all may move, `tormentWithMemos` draws the same numbers and swaps the same disk and memo. The wire golden gained only `Vouchers`.
