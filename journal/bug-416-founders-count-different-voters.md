# Bug 416: founders with different files counted different voters

**Fixed.** A tester of settings found it.

## How it showed
One sequencer began with a file that listed three sequencers, and the others with five. It counted three voters for good, even with the right file. It later gave a receipt with two of five, which was then lost.

## Cause
Each founder writes its own file's voters into the first record, and Raft takes records with the same index and term to be the same.

## Fix
A sequencer founds a log only if all that it lists would found it with the same voters. Otherwise it names the one that differs.
That does not mend a log that an earlier release has founded so. But a sequencer now [refuses a file that does not list its voters](bug-449-deleted-sequencers-still-vote.md), so the odd one stops, and is told to empty its folder.
If `weft node` has changed such a log's nodes since, the odd one stops only if, as it starts, it hears a voter that it does not count, or has no memo and so must wait for that one. The fix costs nothing, and changes no message.

`TestFoundersWaitUntilTheyListTheSameVoters` fails without the fix.

## A log that an earlier release founded so
Each answer to a survey already says which voters its sender counts, and over which records. A sequencer now compares that with its own. If a peer counts a listed voter that its own log has never named, at a record that both have applied, it stops, and says to empty its folder.
Any one peer is enough, and each of its quorums has one, unless all of that quorum were founded alike. It then stops as soon as it hears another voter that it counts.

`TestAFounderThatCountsTooFewVotersDoesNotGoOnSo` has lost its mark, and now also wipes the odd sequencer. Every other simulated run fails if the rule ever fires. No message has changed.
