# Bug 184: `weft node give-up` was refused though the right disk was back

## How it showed
A tester of the fix of [bug 49](bug-49-a-majority-waits-for-a-dead-sequencer.md) found it with real processes. Of three sequencers one was gone. Another was started by mistake on an old copy of its disk, and waited.
With its own disk back it was still taken for old. So `give-up` refused, and sent the operator to recover the whole network. Nothing was lost.

## Cause
The life on the old disk put the mark `Forgot` into the memo, and that disk's end in place of the one that it lacked. Each later life inherited the mark until one had caught up.

## Fix
A life on an empty or old disk passes on the mark and the end that it found, until it ends its survey (`newMemo`, in `consensus/memo.go`). So the next disk is judged as this one was.
A folder that is wholly empty names no log, so a start on that drops the memo, as it always did and as a restart of the machine does. No disk is known to be old after that.

That is safe because a life takes no part in Raft before its survey ends, and so promises nothing. The memo gets the mark as the survey ends, before any message leaves, and from then on the mark stays as it did before.
The life still replaces the memo, and inherits no vouchers. So the right disk gets no proof from this, and only `give-up` changes.

## The second case: a memo whose end was replaced
The memo's end is that of the last disk that this machine did not know to be old. If the machine had restarted before the mistaken start, that is the old copy's end. It may be a record that was never committed, and that a leader replaced later.
The right disk lacked it, and was taken for old. So was the disk of a sequencer that had had its last records replaced on another machine, and came back with it.

Only a leader of a later term than the record's can replace it, and a disk's term never falls. So a disk that lacks the memo's end is no longer known to be old if its term is later than that record's, and no earlier than the memo's (`mayHaveDropped`):

- If no life on this machine has ended its survey, the memo says so (`Untried`). It then only describes a disk that was put in, and the term that a disk has heard of is enough. Every later disk passes.
- Otherwise the term must be that of the disk's last record. That leader had all that was committed with the help of the memo's author, and so has the disk. An old disk that has only heard of a later term elsewhere stays old.

Such a disk gets no proof. It waits, and `give-up` takes the operator's word for it.

## Tests
`TestGivingUpOnceTheRightDiskIsBack`, in the simulation of consensus and with real processes. Both failed before, and both demand that the old disk is refused.
`TestADiskIsOldOnceALifeOnAnotherHasTakenPart` fails if the mark is passed over after the survey too. For the random runs, see [bug 197](bug-197-a-kill-amid-replacing-records.md).

For the second case, `TestGivingUpOnceTheRightDiskIsBackOnARestartedMachine` with real processes and `TestADiskWhoseEndWasReplacedIsNotTakenForOld` failed before.
`TestALaterTermAloneDoesNotExcuseAnOldDisk` and `TestALaterRecordThatWasReplacedDoesNotExcuseAnOldDisk` fail if the rule is any looser.

## Cost
The memo has one more field. After a restart of the machine, a copy that was taken while its sequencer was catching up with a new leader is no longer found out by comparison with a disk of the same term that was tried before it.

## Review
A tester who had not written the fix of the first case found no loss from it.
- With real processes: the first case passes. An old disk is still refused at its second start. The second case was shown, which was not yet fixed.
- After an old disk, an empty folder and the old disk again, `give-up` took the old disk, on the operator's word. That does not come from this fix, but this page had said otherwise.
- The test in the simulation fails without the fix. Only by reading: that a life promises nothing before its survey ends, and that the memo which it passes on has no vouchers.

A second tester found no loss from the fix of the second case.
- With real processes, only a dead sequencer and one other had the last transactions. That other was started on six old copies of its disk, each twice, in a random order. They were from several terms, and two were taken while it had a record that was never committed.
  `give-up` refused all 24 times: with the machine's memo kept, and after a restart of the machine at which the right disk was tried first. It then took the right disk, and nothing was lost.
- `TestADiskWhoseEndWasReplacedIsNotTakenForOld` fails without the fix. The test with real processes has lost its way out, and is stricter for it.
- Only by reading: a disk that passes by `mayHaveDropped` gets no vouchers, and changes no survey unless somebody is given up. So a loss still takes an operator's word that is false.
