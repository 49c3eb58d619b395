# Bug 96: a log that has gone back goes on while no node that knows better can be heard

**Fixed where a sequencer's machine has kept running. The rest is [narrowed, and open](#waiting-for-the-other-nodes).** It is what the author of the fix of [bug 6](bug-06-a-log-that-has-gone-back-is-continued.md) had left.

## How it shows
Most sequencers come back with old disks, which is more than the promises cover, and every node that has seen the lost records is down or cut off. The log goes on, and gives those positions out again.
It stops when the first such node is heard. A host that was only paused can answer a read from its own branch in the moment before that.

## Fix
Each sequencer keeps a second [memo](bug-49-a-majority-waits-for-a-dead-sequencer.md) in its machine's memory (`sequencer/rejoin/proofmemo.go`). It has the proof of the newest batch with a transaction that was applied there, and is written before anybody hears of that batch.
A leader that canvasses, as it does after most sequencers have restarted, is shown these proofs too, and judges them like any other. So the log stops, and goes on again once newer disks are put back. Consensus is unchanged.

Batches without a transaction are left out. Otherwise a log that had gone back, and had made only empty blocks before it was stopped, would refuse the right disks. So the memo does not notice the loss of only empty blocks, or of a change of teams or nodes.

## Why no fix is possible for the rest
Where the machines have restarted too, the sequencers, and every node that they hear, are in just the state of a healthy network whose other nodes are down. To stop in one case is to stop in the other,
so the log could never start while any host, gateway or relay was missing. The paused host's last read is one more of the answers in that time that can't all agree.
So it is if the only machine that has kept running is not heard in the canvass, or had not applied the lost transactions.

## Tests
- `TestAMachineThatKeptRunningStopsALogThatHasGoneBack`: one machine of three, with an old disk or an empty one, and then the newer disks. It fails without the fix.
- `TestALogStopsThoughEveryDiskHasGoneBack` has real processes, and also starts the dev network from the copy on purpose.
- `TestAMachinesMemoryRaisesNoFalseAlarm`: restarts, the loss of empty blocks, and a new log on the same machines.
- `TestALogThatHasGoneBackStopsThoughNoWitnessIsHeard` has no memos, and is expected to fail.

The tests of [bug 266](bug-266-a-recovery-spliced-two-sides.md) need a log that has gone back unheard, so they now delete the memos, as a restart of the machine would. So does the lab's loss of power.

## Cost
- One small write to memory for each batch with a transaction; not measured. `Testimony` has one more field.
- A whole network that is put back to a copy on purpose looks the same, and stops unless those memos are deleted first. `weft dev` deletes them when it starts, since its folder holds all the nodes.

## Attempts that failed
To keep the commit index in the first memo was rejected: it would stop a dev network whose whole folder is put back on purpose.

## Review
A second developer attacked the argument, by reading, and it holds: where the machines have restarted too, nothing in reach differs from a healthy network.
- **Waiting for a witness,** such as a majority of the relays or one host of each group, only moves the case. The lost records may have been seen by one gateway alone. And the log could not start while a group is down, against P5.
- **The memo as a witness** was the one thing that would narrow it. That is the fix above.

A tester looked for false alarms of the fix on real processes, and found two, which are fixed: [bug 289](bug-289-a-copy-stopped-the-original.md) and [bug 296](bug-296-an-outvoted-memo-stopped-the-true-log.md).
There was none after restarts of two or three sequencers, with and without a wipe and load; after 75 s of quiet with a retention of 4 s, and again with history down; with `weft dev` on an older copy; on a new log with the old certificates; or after two recoveries in a row.
A lone sequencer on an old disk, from before the network grew, was stopped by its own memo, and the true log went on once it was wiped.
The changes to the tests of bug 266 and to the lab's loss of power were read. They only drop the memos, and every check is as it was.

## A limit, and no longer a listed bug
The argument was checked once more, and holds. Every node in reach is in the state of a healthy network whose other nodes are down, and P5 demands that such a network goes on.
One more way was considered: to wait some seconds after most sequencers have restarted, so that nodes which are starting too are heard first. It slows every honest restart, and only moves the case to the node that starts later.
The marked test became `TestALogThatHasGoneBackUnheardStopsOnceANodeThatKnowsReturns`, which asserts what is kept: the log stops at the first node that has seen the lost records, and names that node.

## Waiting for the other nodes
A reviewer of the known limits noted that a leader opened the log after one second, even if nobody at all had answered. That is the likely case: the sequencers are started first.

**Fix.** Unless most voters' machines have kept running since the log last grew, a leader now waits while most of the hosts, relays and history nodes are silent (`sequencer/rejoin/keepers.go`). Only those count that it knows to have followed the log.
It does not wait for one group alone, which answers the objection from P5, nor for history or the relays alone. `weft node give-up` takes their names too.

**Test.** `TestAfterARebootTheLogWaitsForMostNodesThatKeepData` fails without the fix.

**Cost.** After a loss of power, the sequencers are not ready until half of those nodes are back. Each sequencer asks every listed node that has never run once a second.

**Still open.** Records that only the absent few have seen are still given out again. `TestALogThatOnlyAnAbsentGroupHasSeenIsNotContinued` is expected to fail. Any rule that passed it would stop the log for a group that is down.

**Review.** A tester of the fix found that a disk from before the upgrade names no such nodes, and so waited for none. It now waits for most of the listed ones: `TestAnEarlierReleasesDiskWaitsForMostListedNodes` fails without that.
Two more cases are open. A node that answers from an empty or old disk counts as heard, though it knows nothing. And a copy of a sequencer's disk from just after `weft restore` names no nodes.

## A node that knows nothing counted as heard
A tester of the fix started one host on an empty folder. Its answer ended the wait, and a position got a second receipt.

**Fix.** To ask for a proof is not enough, since an empty node can copy one from the very sequencers that have gone back. So a node that began on an empty disk now says so, also after a restart, until a leader has answered it.
The log waits only for nodes that are silent, so a network whose hosts have all lost their disks still starts by itself.

The same mistake was in a sequencer with an empty disk, which knew of no such nodes and so waited for none. Unless it founds the log, it now presumes all that are listed.

**Tests.** `TestANodeThatHasLostItsDiskEndsNoWaitForTheOthers` and `TestAWipedSequencerWaitsForMostListedNodes` fail without the fix, as does the tester's script. `TestOnlyKeepersThatHaveTheirDisksVouchForTheLog` has the rule's cases.
`TestAnEarlierReleasesDiskWaitsForMostListedNodes` ended its wait with a host that had never run. That host now follows the log first.

**Cost.** After a loss of power, if most such nodes have lost their disks, the log waits for all the others, or for `give-up`.

**An attempt that failed.** At first a disk that was over a minute older than the sequencers' did not count either. A tester showed that this stopped honest restarts: if the hosts lose power 70 s before the sequencers, one dead replica held up the whole log.
Such a host is just like one with an old disk, so that rule was taken out.

**Still open.** A node with an old disk counts as heard. So does an empty one of the second release, once it has copied a batch, since it says nothing else; not to count that release's answers would stop honest upgrades.
And a copy of a sequencer's disk from before its log's first second names no nodes to wait for.

## Nodes of the second release
**An empty one counted as heard.** It can't say that it is empty, but it copies nothing until it has learnt the log's name, and until then its proof shows that it is.
So sequencers and relays now tell it that name only while they have heard of a leader within 10 s (`mustStayEmpty`). `TestFaultsAsTheSecondReleaseIsLeft` has that release's real relay, and fails without the fix.
The cost is that such a node joins only once the log is open. A relay or sequencer that still runs the second release tells it anyway, which no later code can change.

**An idle one counted as empty after the upgrade,** since that release noted no proof before the first transaction. With one more node down, the log then waited after a reboot. This was a reader's lead, and `TestAnEarlierReleasesIdleNodeDoesNotCountAsEmpty` showed it.
A new folder is now marked as empty at its first start, which takes one more sync, and a folder that names a log and has no note is not empty.

## Other roles' machines remember too
A reviewer noted that only sequencers had a memo, so a host that came back with an old disk vouched for the old log though its machine had kept running.

**Fix** (`platform/node/bootmemo.go`). Hosts, relays and history nodes keep the proof of their newest transaction in a memo, before they act on it. The leader's canvass judges it like a sequencer's.
An old or empty disk does not set it back. The next transaction of a log that has opened does, so that a stray branch's proof can't stop the true log long after the node was wiped.

**Test.** `TestAnotherRolesMachineStopsALogThatHasGoneBack` fails without the fix, for each role.

**Cost.** One small write to memory for each batch with a transaction, on each such node; not measured. To put a network back on purpose, the memos must go on every machine.

**Why the rest has no fix.** If every node that answers the canvass has rebooted with an old disk, or never saw the lost records, then each disk and memory in reach is that of a healthy network after a loss of power, with a few nodes down.
P5 demands that such a network goes on. A node that starts only after the canvass is too late: the positions are given out by then, and its memo is not shown.

## History must answer
A reviewer noted that the log opened once half of the nodes had answered, and never waited for history, which has all but the last moments and is no group.

**Fix** (`sequencer/rejoin/keepers.go`). The leader now needs half of the history nodes as well as half of all. Or only one kind of node is missing, and some other has answered. Otherwise it [asks](asking-the-operator.md).

| Rule | |
|---|---|
| History's answer alone is enough | Weaker than before where history's disks go back with the sequencers', and the hosts start later |
| History, or else every node that keeps data | Stops for a network's only history node, and with no history for any group that is down |
| History and half of all, or all but one kind | **Chosen** |

A network's only group is now waited for, since no other could work meanwhile.

**Tests.** `TestALogThatOnlyAnAbsentGroupHasSeenIsNotContinued` has lost its mark. So has `TestANodeWithAnOldDiskEndsNoWaitForTheOthers`, but it had one sequencer, which now asks anyway, and no history.
It now has three, and history is among the absent. `TestAPowerLossOfUnderAnHourNeedsNoPerson` has the cases that must not ask.

**What no rule can reach.** If history's disks have gone back too, and only one group or only history is absent, all in reach is a healthy network with that one fault, which must go on by itself.
`TestALogThatHasGoneBackWithAllButAnAbsentGroupIsNotContinued` is expected to fail, and `TestALogThatHasGoneBackUnheardStopsOnceANodeThatKnowsReturns` has what is kept.

## A voucher of every kind
A model that reviewed the known bugs noted that the README understated this one: with half of history, the log opened though half of all nodes were silent, whole groups among them.
The arguments above all rest on "a loss of power with one group missing must need no person". That demand is now given up: one command is cheaper than a position that is given twice.

**Fix** (`roll.awaited`). Each group, history and the relays must have a voucher, or the leader asks. That holds too if all nodes of a kind have answered from empty disks, as when machines boot without their mounts.

| Rule | |
|---|---|
| A voucher of every kind, and nothing else | Weaker than before where one node of three answers in each kind |
| Half of each kind | Weaker than before with no history, and asks when one group has a single host back |
| Every node | With 1,200 hosts one is always down, so every loss of power would ask, and the answer would become a habit |
| A voucher of every kind, and the earlier rule too | **Chosen:** it asks wherever the last release did |

Our first version also asked if the only relay was wiped on a machine that had kept running, which the random faults of `lab/promises` can do. That machine's memo knows as much as the disk did, so such a node now vouches.

The clause of `isBlank` for a node with no batch was written for the second release, whose programs can no longer answer. It stays, since a present node that stops just after a leader's first answer looks the same.

**Cost.** After most sequencers' machines have restarted, the whole network waits for a person while one group, all of history or all relays are off or empty. That bends P5 for this one case.
Containers without a shared `/dev/shm` pay it at each restart of most sequencers. Nothing changes while most sequencers' machines keep running, and nothing on a transaction's path.

**Tests.** `TestANodeWithAnOldDiskEndsNoWaitForTheOthers` has its first case back, and its later one is `TestNodesWithOldDisksEndNoWaitForHistory`. `TestALogThatHasGoneBackWithAllButAnAbsentGroupIsNotContinued` has lost its mark, and has a twin for an empty group.
The four cases that left `TestAPowerLossOfUnderAnHourNeedsNoPerson` are in `TestAfterAPowerLossTheLogAsksWhileAWholeKindIsMissing`, which demands the question, the true time after one answer, and no person once one node of the kind is back.
Likewise the group that stays off went from `blackouts` to `doubtful-blackouts`. On a machine with a load of about 100, the first passed, and the second broke only L5, by waits of up to 5.4 s after its last fault. On four quiet cores it passed with `-strict`, with seeds 1 and 60110.
Tests that restarted without a kind only in passing now answer, or keep a second replica up.
The rigs of other packages, in which every start of a sequencer is like a reboot, answer after 2 s, as they do for a lone sequencer.
Whether a node is known yet is a race in its first second. So those tests were also run with the sequencers looking every 30 ms.
That showed a fault in the fix: a new node that was noted before the log had opened made it ask, even in a new network. Now a node is noted only once a leader has answered it.

**What is left.** Records are still given out again if the node that vouches for each kind is old or behind too, and all that know better are silent: a replica, or a gateway, for which no log waits.
`TestALogThatHasGoneBackWithAllButOneReplicaIsNotContinued` is expected to fail. And a sequencer's disk from before a kind first ran does not wait for that kind.
