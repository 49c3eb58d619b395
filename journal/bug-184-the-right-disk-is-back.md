# Bug 184: `weft node give-up` was refused though the right disk was back

**Fixed, but for one case on a machine that has restarted:** see "What is left".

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

## What is left
The memo's end is that of the last disk that this machine did not know to be old. If the machine had no memo at the mistaken start, that is the old copy's. The right disk has that record too, unless it was never committed and was replaced later.
Then it is taken for old, until the machine is restarted. The memo can't tell which of the two disks is the later one, since a record of a higher term can be replaced too, and no fix was tried.
That is in the README's known issues, and `TestGivingUpOnceTheRightDiskIsBackOnARestartedMachine` is expected to fail.

## Tests
`TestGivingUpOnceTheRightDiskIsBack`, in the simulation of consensus and with real processes. Both failed before, and both demand that the old disk is refused.
`TestADiskIsOldOnceALifeOnAnotherHasTakenPart` fails if the mark is passed over after the survey too. For the random runs, see [bug 197](bug-197-a-kill-amid-replacing-records.md).

## Cost
None.

## Review
A tester who had not written the fix found no loss from it.
- With real processes: the first case passes. An old disk is still refused at its second start. What is left was shown, and so was the way out of it.
- After an old disk, an empty folder and the old disk again, `give-up` took the old disk, on the operator's word. That does not come from this fix, but this page had said otherwise.
- The test in the simulation fails without the fix. Only by reading: that a life promises nothing before its survey ends, and that the memo which it passes on has no vouchers.
