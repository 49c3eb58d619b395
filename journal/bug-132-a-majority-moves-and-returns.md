# Bug 132: a majority of sequencers that moves at once, and returns to the disks that it left, vouches for itself

**Fixed, by replacing the proof.** The first fix of [bug 49](bug-49-a-majority-waits-for-a-dead-sequencer.md) brought it in: before that, they waited.

## How it shows
A tester of the fix of [bug 117](bug-117-a-memo-that-was-left-behind.md) showed it with real processes, twice in two runs, with the memos' files swapped as a move would.
Two of three sequencers ran on other machines at the same time, and transactions were saved. Then the third was paused, and the two were started on their first machines, which had not been restarted, with the disks left there.
They elected a leader that lacked those transactions, and a host's proof stopped the log. With no such node in reach it would go on, as in [bug 96](bug-96-a-log-goes-on-unheard.md).
By reading, a lone voter with one learner can do the same.

That is a majority of disks put back, which is more than the promises cover. But it is not bug 96 alone, since here a sequencer that has everything could have been waited for.

## What it costs a user
In three more runs, with the host and the gateway up, a read of the counter got an error and never an old value, both before and after the third sequencer was resumed. The log stayed stopped.
`weft recover --log` then brought back all four transactions with the same receipts: from the third sequencer's folder alone, from the moved disk alone, and from all four folders together. Those runs were not kept as a test.

## Why the proof could not be mended
The two have the same disks and memos as if their processes had only been stopped for that time, and so must do the same in both cases.
The proof could demand a voucher that has kept running. That would bring back bug 49 wherever all the remaining processes restart together, as four of five do in `TestAMajorityWithIntactDisksCarriesOn`.
By reading it is not enough either: a voucher that was surveyed elsewhere, and promised nothing there, passes its own proof at home and keeps its stale memo. No peer may vouch from a memo.

At first the proof stayed, since this seemed to take a majority of old disks. Then a tester of the fix of [bug 133](bug-133-a-voter-came-and-went.md) showed that last case in the simulation.
The laggard runs elsewhere only long enough to answer the mover's survey, so the disk that it returns to lacks nothing. A committed record is replaced with one old disk of three, which the promises cover.

## Fix
The proof was first switched off, and then deleted. In [the one that replaces it](bug-49-a-majority-waits-for-a-dead-sequencer.md#fix), a peer vouches only from the memory of a process that has run all along.
So neither a mover nor a laggard that has been elsewhere vouches for anybody.

## Tests
`TestAMajorityThatMovesBackDoesNotVouchForItself`, with real processes, and `TestALaggardThatAnsweredFromElsewhereVouchesForNobody` in the simulation. Both failed with the first proof.

## Cost
Bug 49 stays open for processes that all restart together: they wait as after a loss of power, until the missing sequencer returns or the operator gives it up.

Two tests changed with it. `TestNobodyVouchesOnceASequencerHasComeAndGone` now gives up the absent sequencer if the leader has resigned before a restarted one heard it, which was a race.
The half of `TestASequencerThatWasAddedAndNeverRanStopsNoRestart` that still holds is `TestGivingUpASequencerThatWasAddedAndNeverRan`.
And `TestARepeatedRecoveryDoesNotPreferADeposedLeadersLongerLog`, of bug 105, restarts two sequencers while the third is dead. It now gives that one up, as an operator would; its assertions are the same.
