# Bug 572: a resting host passed a fork's batch off as the true log's

**Fixed.** It stopped the log, and gave no wrong answer. It needs a sequencer that went back to an old disk from before the others were added, and led a log of its own.

## How it showed
`TestAnOutvotedSequencerStopsAndTheTrueLogGoesOn` failed in a full run, and then in 10 of 48 runs alone. The true log's sequencers said that they had lost a batch which only the fork had made.

## Cause
A proof tells the two apart by the roster that its node knew at the time. A host filled that in when it received the batch. So one that learned of the true roster first, and only then heard of the fork's last batches, showed them with the true roster.
We think that quiet hosts' longer rests made this likelier, and did not check.

## The first fix
A sequencer's relay noted the roster when its newest batch came, and sent that. The test then passed 160 runs of 160.

The first form took any relay's word. A second reader saw that a relay of its own can know an older roster than its batches were made under. All its hosts would then seem to be on a fork, which could hide a real loss.
A sequencer learns a roster as it applies it, so it is never behind. Behind other relays, and after a restart of the fork's sequencer with a newer cluster file, the log could still stop so. So could it through history, which stamped its own proofs.

`TestASnapshotBeyondHistoryIsJudgedByItsResults` had made up a proof from a relay's, which named no log, and so was never compared. It now moves the position beyond history too, as it did the block.

## The fix: the batch says it
Whoever stamps a batch later may know too much. Only the leader knows the roster under which a batch is made, and every proof already carries one number of the leader's, the tenure.
So a tenure's ID now has the roster's revision in 21 of its bits, and 41 random ones. A leader draws a new one as soon as it has proposed a roster, so no batch names an older roster than its log had, which could hide a loss.
The judge reads that, and no other node has changed. The relay's stamp is deleted.

| Option | Why not |
|---|---|
| Pass the sequencer's stamp on, from relay to relay | A relay or sequencer that restarts has batches on its disk, and no stamp for them |
| A field in the batch's header | It is the plainest. But records and batches of versions 2 and 3 share those shapes, and history's blocks would need it too |
| One tenure for a leader, with the roster at its start | If both branches then change their rosters, each takes the other for the stray, and neither stops |

Earlier releases' tenures are all odd, and the new ones even, so old proofs are judged as before.
The price is one more tenure for each change of the roster, which is about 14 bytes in each later segment of history, and that two leaders draw the same ID once in 2^41, not 2^63.

## Tests
`TestANodeWithTheTrueListDoesNotPassAForkOffAsTheTrueLog` has a host behind a standalone relay, and a relay that restarts. Both stop the true log without the fix.
`TestALossIsSeenAfterTheLeaderHasChangedTheNodes` fails if the leader keeps its tenure. `TestARelayOfASecondLogStopsAndTheTrueLogGoesOn` has the restart on real processes.
