# Bug 572: a resting host passed a fork's batch off as the true log's

**Fixed** where hosts read a sequencer's relay. It stopped the log, and gave no wrong answer. It needs a sequencer that went back to an old disk from before the others were added, and led a log of its own.

## How it showed
`TestAnOutvotedSequencerStopsAndTheTrueLogGoesOn` failed in a full run, and then in 10 of 48 runs alone. The true log's sequencers said that they had lost a batch which only the fork had made.

## Cause
A proof tells the two apart by the roster that its node knew at the time. A host filled that in when it received the batch. So one that learned of the true roster first, and only then heard of the fork's last batches, showed them with the true roster.
We think that quiet hosts' longer rests made this likelier, and did not check.

## Fix
A sequencer's relay notes the roster when its newest batch comes, and sends that. The test then passed 160 runs of 160.

The first form took any relay's word. A second reader saw that a relay of its own can know an older roster than its batches were made under. All its hosts would then seem to be on a fork, which could hide a real loss.
A sequencer learns a roster as it applies it, so it is never behind. Behind other relays, and after a restart of the fork's sequencer with a newer cluster file, the log can still stop so. That is the safe side, and has no marked test.

`TestASnapshotBeyondHistoryIsJudgedByItsResults` had made up a proof from a relay's, which named no log, and so was never compared. It now moves the position beyond history too, as it did the block.
