# Bug 155: a filter waits for a gateway that went silent as it wrote a reply (still open)

## How it showed
It is the price of the fix of [bug 126](bug-126-a-lease-was-broken-after-its-write.md), and that fix's author recorded it. A gateway freezes or is cut off between marking a poll's lease as finishing and saying how its write ended.
Polls of that one filter then fail with "try again", until the gateway is back, dead or removed. But a gateway stores nothing, so nothing should wait for one (O4, L1, R6).

## Cause
The write to the client and the word to other nodes can't be one step.

## Why no fix can work
Take two runs. In one the gateway freezes just before the last bytes, and in the other just after. Every other node sees the same in both, and the client's next poll is the same.
That poll has four possible answers.

| Answer | What it breaks |
|---|---|
| The same events | In the second run they come twice (E3). In the first too, if the gateway wakes and writes. That was bug 126 |
| The events after them | In the first run they are skipped if the gateway never writes, and otherwise come out of order (E2) |
| An empty list | It says that nothing has happened since the last poll |
| An error, or none | Only time is lost |

A pause may cost time but never a right answer, so it is the last. To send the last bytes from another node would only move the moment there.

## What the check of the promises excuses
The check counts these polls, and does not fail for them (`strandedFilters`, in `lab/promises/progress.go`). All of this must hold.

- A poll of the same filter was under way at a gateway, within 250 ms of a fault there. It gave changes, or its reply was lost. One that was empty or an error has never had a finishing lease.
- That gateway was paused, or lost both the log and the other gateways. Either would carry its word.
- No later poll has given changes yet, and the fault has not been over for 5 s.
- The poll that is excused only waited, or was told of "another poll of this filter".

A client can't see whether the lease was finishing just then, so the 250 ms remain wider than the bug. A skip or a repeat is never excused.

## Tests
`TestAFilterGoesOnWithoutAGatewayThatFrozeBeforeItsLastBytes`, in `internal/gateway/filters`, is expected to fail. It can't pass together with `TestNoPollOvertakesAHolderThatMayHaveWritten`.
`TestAPollMayWaitOnlyForAGatewayThatWentOutOfReachInAPollOfItsFilter`, in `lab/promises`, has a case for each condition above.

## Cost
None: only the check changed.

## Review
A tester compared the old check with the new by reading, and ran the test. Whatever is excused now was excused before: the faults and the polls that count are fewer, and an excuse ends no later.
The test keeps its seven earlier cases. The one that was excused now gives changes, and with an empty answer it must fail.

One corner is not stricter. Suppose that a poll has waited for over 3 s beside one outage or one fault of the lane, and then a gateway has a fault that is no longer an excuse. That wait now overlaps two faults, so its bound is 5 s, as beside any other second fault.

A second developer attacked the argument, and found no way round it. The four answers are all that a poll can have, and these do not make the two runs differ:

- **To have a frozen gateway fence itself by its clock,** so that it never writes once its lease is old. That settles what it will do, but not whether it had written already.
- **To ask the client's connection.** Only the frozen machine has it, and a proxy is no node.
- **To say "filter not found".** That is the second answer, since the client's new filter begins after those events.

Since [bug 219](bug-219-a-silent-keeper-knew-of-the-write.md), a filter whose holder has died in that moment also waits for a silent keeper. The check of the promises does not excuse that wait.

## One case is fixed: a new process behind a cut
The check does not excuse this one either, which `events` with seed 5 showed at `ae94d7a`. A gateway was cut off from the other gateways, but not from the log. It was killed in a poll, and started again behind the same cut.
Polls of that filter failed at the other two for 7 s, until the cut was mended, and then went on with no skip or repeat. By reading, `inquire` could neither ask the holder nor find it dead.
The argument above does not cover this case, since the new process can say through the log that the old one has ended.

**The fix** (`filters/start.go`). Before a process asks for any lease it reads the log's block, and as it starts it saves that number in a cursor named after its gateway. A lease in that name which was last renewed in an earlier block is an earlier process's.
`inquire` then goes on as if the holder had answered that it knows no such lease. So every other gateway must still answer before the reply counts as unwritten ([bug 219](bug-219-a-silent-keeper-knew-of-the-write.md)), and the outcome is the one that mending the cut would have had.
The new process does not end the lease itself: it can't ask the keepers.

**What is left of it.** Until the new process reaches the log, the old one can't be told from one that is frozen. Nor does the word help if the lease was renewed in the very block that the new process first saw, as may happen while no sequencer leads.

**Tests.** `TestAFilterGoesOnOnceItsHolderHasStartedAgainBehindACut` fails without the fix. Beside it, tests show that a start ends no lease of its own process, and repeats nothing that a silent keeper knows of.
On real processes, `TestFiltersGoOnIfAGatewayIsKilledInPollsAndStartsAgainBehindACut`, in `lab/cases/reads`, kills a gateway amid 64 polls. Without the fix 7 filters failed for as long as the cut lasted; with it none did, in four runs.

**Cost.** One change of a cursor at each start of a gateway, and one more read in an inquiry. No format, message or rule changed.

**Review.** A reviewer read it for a way to end a living process's lease, and found none while one name has one process: the block is read before the first lease, and a renewal only raises a lease's block.
The test on real processes passed again, and so did `TestNoEventComesTwiceIfAGatewayIsCutOffAsItWrites`. Filters under load skipped and repeated nothing while gateways were killed, started again and paused, in runs that had no cuts.

## It is only an error
The argument holds without keepers too: the gateways that may have heard of a write are now all of them. `TestNoPollOvertakesAHolderThatMayHaveWritten` asserts that the poll fails, and that the next begins at the right event whether or not the reply was written.
The error has code -32603, on which viem keeps its filter, and a poll that fails still counts as a use, so the filter is not swept meanwhile.

## A process is known by its number, not by its first block
`TestFiltersGoOnIfAGatewayIsKilledInPollsAndStartsAgainBehindACut` failed once: one filter of 64 was "out of reach" for the whole minute, though its holder had started again. No log of that run was kept.
By reading, a dead process's request to finish its lease had waited behind the cut, and was saved no earlier than the block that the new process first saw. The lease then looks like the new process's. A test that saves such a request late failed in the same way.

The block in which a request is *saved* says nothing about who *sent* it. So the log now counts each gateway's processes. A process saves the next number before it asks for any lease, and each lease carries that number.
A lease with a lower number than the count is an ended process's, however late it was saved. This also ends the case above of a start while no sequencer leads. A late request to save a number does no harm, since no earlier process has a higher one.
The test is `TestALeaseThatIsSavedAfterItsHolderHasStartedAgainEndsToo`.
