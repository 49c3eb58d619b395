# Bug 297: an old disk from another machine was vouched for among fewer voters

## How it showed
A tester found it by reading the proof of [bug 49](bug-49-a-majority-waits-for-a-dead-sequencer.md), and showed it in the simulation and with real processes.
Of four sequencers one is cut off. Another moves to a second machine, a third is removed, and the mover's disk is copied. More transactions are saved. Then the leader is paused, and the mover
starts on its first machine, which has not been restarted, with that copy. The one that was cut off vouched for it, and the two went on without those transactions, until a gateway that had seen them stopped the log.

## Cause
The proof took the voters from the disk, and argued as if the memo's author had had the same. But a later disk also has the memo's record.
The life on the second machine had surveyed two of the four voters, and so could miss one that makes a quorum of the three.

## Fix
The disk must have no change of voters beyond the memo's record. And a memo names no vouchers while its author's log has had such a change that is not known to be committed.
So the disk's voters are those that the author had applied. Both rules only take proofs away.

## Test
`TestAMemoProvesNothingOfALaterDiskWithOtherVoters`, `TestAMemoNamesNoVouchersAmidAChangeOfVoters` and, with real processes, `TestACopyFromAnotherMachineIsNotVouchedForAmongFewerVoters` fail without the fix.
The random moves had never put one machine's old disk on another. `TestRandomMovesToCopiesFromOtherMachines` does. The second rule is from reading: no run has lost a record for want of it alone.

## Cost
A sequencer has no proof if it is brought back with a whole disk from elsewhere on which the voters have changed, or which has a later snapshot than the memo's record. It then surveys as after a loss of power.

## Review
Its finder made the fix.
A second tester read it, and looked for what it costs, on real processes under load. A sequencer was replaced 41 times, with another killed at about the time of each change. After each, one sequencer was killed and another restarted beside it.
The log went on every time, every receipt was right, and `weft verify` passed. The new tests passed three times, and the three named first fail without the fix. `TestRandomMovesToCopiesFromOtherMachines` passes without it too, with the default seeds.
Old disks from other machines were tried only through those tests.
