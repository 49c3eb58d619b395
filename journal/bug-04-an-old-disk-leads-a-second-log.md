# Bug 4: one old disk, from before sequencers were added, led a second log

## How it showed
A network grew from one sequencer to three, and the first came back with a copy of its disk from before that. It elected itself, and two leaders gave
out positions under one name. A transaction ran twice. From three to five it took two old disks.

## Cause
The survey waited only for the voters of the newest membership that it had heard of, which at first is the old disk's own.

## Fix
Unless a running leader vouches for the voters, a survey now needs more before it ends (`mayBegin`, in `consensus/recovery.go` and `sequencer/rejoin/standstill.go`).
- It waits for the learners, and for each sequencer on the newest list of nodes that its log has never named. That mends the cases with a current cluster file.
- It asks every node that it knows for a newer list, for up to a second. That mends those with the first file, if any host, relay or history node of that file knows better.
- It listens for 0.3 s. A sequencer that is refused as a stranger sends its list and its proof, which are taken unless the log has retired its name.
  That mends a whole machine that has gone back.

In all these cases the sequencer then catches up as a follower. If it hears from nobody, it can't know, and leads. When the others are heard again, their proof
([bug 6](bug-06-a-log-that-has-gone-back-is-continued.md)) stops it, and it stays out of Raft until it is wiped, since its terms could win elections.
If it is given the new file first, it still gets no vote from a sequencer that has committed more than its log holds.
Nodes that followed it stop too, and the true log goes on: their proofs have an older list of nodes than the true log, and either were made after
that list had changed, or show more time without blocks. If neither can be told, the true log stops too, which is safe.

## Tests
`TestALearnerIsHeardBeforeALoneVoterLeads`, `TestNoVoteForALogThatEndsBeforeTheCommit`, `TestAnOutvotedSequencerStopsAndTheTrueLogGoesOn`, `TestAWholeFirstMachineThatGoesBackCatchesUp`, and the cases that first showed it:
`TestAnOldDiskFromBeforeGrowthLeadsNoSecondLog`, `TestAnOldDiskAndTheFirstFileLeadNoSecondLog`, `TestOldDisksFromBeforeGrowthToFiveLoseNothing`.

## Cost
A start without a running leader takes at least 0.3 s, and up to a second while some node neither answers nor refuses; those are the constants, not measurements.
Such a start now also waits for a sequencer that was added and never started.

## Attempts that failed
At first a sequencer took a stranger's list at any time. Between the end of its survey and its first record, that let the true leader in while it began a term of its own.
It now takes the list only during its survey, or once it has compared the proof as a leader. This was found by reading; no test hits that moment.

## What no fix can reach
A lone sequencer with an old disk and its first file, which hears from nobody who knows better, is in exactly the state of a network that never grew. Until it
does hear, it answers the gateways that have gone back with it.

## Review
A tester who had not written the fix found that it stopped a healthy network. A sequencer was added and never started, and the only voter restarted. That waited for the new one for ever, and without a leader it could not be removed.
Now a restart of the process does not wait, and after one of the machine `weft node give-up` ends the wait: see [bug 49](bug-49-a-majority-waits-for-a-dead-sequencer.md), and `TestASequencerThatWasAddedAndNeverRanStopsNoRestart`.
`weft-lab chaos` draws a disk from before a change of nodes, as `before-change`. Four runs with that among other faults passed, and so did the scenario `growth` of the check of the promises.

## The residue, shown
A tester of disks showed what the section above admits. The first machine's sequencer, host and gateway went back, kept their first cluster file, and were cut off as they started. They gave a receipt that later vanished.
With 150 ms between the machines, the second log began without any cut: 0.3 s is too short for a handshake, a refusal and the list.

**Fix.** The machine does have one more place that an old data disk leaves alone: the folder of its cluster file. A sequencer that learns of sequencers which its file lacks writes the list to `founding/NAME.nodes`, before it calls them (`platform/node/growth.go`).
At its start it takes that list, if it is a newer one of its log, and so waits as it would with the present file. And a lone voter without a memo listens for 3 s.

**Tests.** `TestAFirstMachineOnOldDisksWaitsForTheAddedSequencers` fails without the fix, and both of the tester's cases pass. The two tests that need a second log now delete the note. The 3 s have no test of their own.

**Cost.** A network with one sequencer starts 2.7 s later after a reboot.

**Rejected.** To have a lone voter wait for the operator after each reboot would close the rest, but no network with one sequencer would come back by itself.

**Still open.** If the cluster file's folder goes back too, or can't be written, and nobody who knows better is heard, the second log begins. `TestAFirstMachineThatGoesBackWholeLeadsNoSecondLog` is expected to fail.

## Why the rest has no fix
Take a machine with a network's only sequencer, a host and a gateway, and copy all its files. In one story it loses power and starts again. In the other the network grows, and then the copy is put back, cut off from the new machines.
Its files, its memory and all that it hears are the same in both. Its clock differs only by the length of an outage, and over an hour of that already needs the operator. So it leads in both stories or in neither, and both releases promise that it does in the first.

Two more ways were worked through. To wait for most listed nodes that keep data is built, for bug 96, and helps whenever those are on other machines. To retire the founder's name as the network grows tells only those who hear of it, which this machine does not.

## A lone voter asks
**Fixed.** The option that was rejected above is now taken: see [asking the operator](asking-the-operator.md). The two stories are still the same to the machine, so it leads in neither until it is told (`sequencer/rejoin/lone.go`).

It asks in its survey, and not as a leader. There it has begun no term, so a sequencer that was added can still call it, and it follows with no answer and no wipe.
Its memo says whether a survey has ended since the machine started. The mere presence of a memo would not do: a process that has only asked may leave one.

The lists in `founding/NAME.nodes` and the 3 s of listening are gone. The note stays, to void a token. The lists also covered an old disk on a machine that had not restarted.
There the memo's proof shows a newer list of nodes than the disk's, so the sequencer knows, and waits without asking.

**Tests.** `TestAFirstMachineThatGoesBackWholeLeadsNoSecondLog` has lost its mark. `TestALoneSequencerAsksOnceAfterEachRestartOfItsMachine` and `TestAFirstSequencerWhoseMachineRemembersGrowthWaitsForTheAddedOnes` are new.

**Cost.** A network with one sequencer needs a person after each reboot, and after each start of a container that does not share `/dev/shm` with the last. `weft init` takes no new flag for that, which would only break scripts.

**A regression, which CI found.** Any change of the list raises its revision, and not only growth. So a lone sequencer that went back past a `weft operator replace` now stopped in its survey, before it could compare proofs.
The log stayed closed, but status no longer said that saved transactions were lost, nor that a recovery is the way out. `TestALogThatHasLostARevocationStops/operator` failed in four runs of four. The message now says both, and the test is unchanged.
