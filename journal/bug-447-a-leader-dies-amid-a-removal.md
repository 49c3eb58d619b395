# Bug 447: losing the leader as a sequencer was removed stopped the log

## How it showed
Found by a tester of changes of sequencers. One of four voters was removed, and the leader died when only that one had heard of the commit. It stopped, as a removed node does. The other two still counted four voters, and no command helped.

## Cause
A change of voters counts at each node once that knows of its commit. The only node that knew had left.

## Fix
A removal takes two records. The first makes the voter a learner, which keeps running. A learner tells each candidate that asks for its vote which record was committed, and the candidate commits up to there if it has that very record (`consensus/demotion.go`).
The second record removes the learner. By its commit, a quorum of the others knows of the first.

## Tests
`TestOnlyTheVoterThatLeavesHearsOfIt` and `TestTheLogOutlastsALeaderThatDiesAmidARemoval` fail without the fix. The tester's case on real processes was run once more, and passed.

## Cost
One more record for each removal. If the command is interrupted between the two, the learner gets its vote back within about 10 s.
The second release would not take the first record for a change of voters, so removals keep to one record until `weft upgrade`.

## Attempts that failed
Two designs were rejected on paper. To let the removed sequencer go on voting fails when its log is the longest: it refuses every candidate, and can't stand. To commit on hearing of the new list of nodes is unsafe, since two leaders may have proposed the same list in different records.

## Review
A tester of the fix found that it stopped every sequencer, if a removal was the network's first change. The new check of the cluster file against the voters met the moment between the two records.
It now counts learners too. `TestANetworksFirstChangeMayRemoveASequencer` fails without that.
