# Bug 133: a sequencer that had moved while a voter came and went was vouched for, and saved transactions were lost

**The proof that this page speaks of has been replaced** by [a simpler one](bug-49-a-majority-waits-for-a-dead-sequencer.md#fix). In that, a peer does not vouch once it has applied a change, or taken a snapshot, beyond the commit on the restarted disk. The tests stay.

## How it showed
A tester of the fix of [bug 117](bug-117-a-memo-that-was-left-behind.md) found it, with real processes and the memo's file swapped as a move would.
One of three sequencers moved while there was a fourth, and never ran at the same time as one of the first three, the laggard. The fourth was removed, and more was saved without the laggard.
Then the leader was paused, and the mover returned to the machine and the disk that it had left. The laggard vouched for it, and the log stopped with *the sequencers have lost saved transactions*. Only one disk was old.

## Cause
Among four voters, the life elsewhere did not have to survey the laggard. The proof refused if the voters were not those that the disk named, but they were the same three again.

## Fix
A sequencer forgets every peer's lineage when it applies a change of voters, or takes a snapshot from the leader, which may stand for any changes.
It also draws new challenges, so an announcement that has been waiting in a socket does not bring one back.

## Tests
`TestNobodyVouchesAcrossAChangeThatWasUndone` in the simulation, by records and by a snapshot, and `TestNobodyVouchesOnceASequencerHasComeAndGone` with real processes. Both failed before.

## Cost
After a change of voters, or a snapshot from the leader, a sequencer vouches for a peer only once that has echoed the new challenge. Both announce at their next tick. A peer whose process stops in that time may have to wait as after a loss of power.

## Attempts that failed
At first the voters were compared in the order given, and a new challenge waited for the next announcement, a second later. `TestAMajorityWithIntactDisksCarriesOn` then failed, as it restarts sequencers just after the founding.

## Review
A tester who had not written the fix attacked it, by reading and in the simulation only.
- One mover still passed the proof on an old disk, in two ways, and a committed record was replaced: [bug 139](bug-139-vouched-for-among-other-voters.md).
- By reading: the lineages are forgotten in the memo before the change or the snapshot reaches the disk, so a restart just after either does not bring one back.
