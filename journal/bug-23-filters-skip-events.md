# Bug 23: filters skipped events

## How it showed
In three ways. Two polls overlapped and a keeper's answer was lost. A poll timed out after its cursor had moved. A gateway died after it had moved the cursor, before it replied.
Each time a later poll succeeded, with a gap.

## Cause
The cursor moved before the reply was written, and gateways without a quorum decided who had moved it.

## Fix
The cursor is now in the sequencers' replicated state (`order/cursors.go`), and moves in two steps (`filters/lease.go`).

1. A poll that has events takes a *lease* on them, through the log. A filter has one lease at most, so another poll waits for it.
2. Once the operating system has taken the whole reply, over HTTP or WebSocket, the gateway moves the cursor and tells the keepers too. If the result is not written,
   because of a time-out, a limit, a client that has left or a write that failed, it gives the lease back. `jsonrpc.EffectOnDelivery` ties this to the write.

A lease is renewed while its reply waits, as in a batch, and expires after 50 blocks otherwise. The next poll then asks the keepers whether the reply was written after all, and breaks it.
A gateway [finishes a reply](bug-84-a-slow-reply-repeats-events.md) only if the sequencers have just confirmed its lease. So no skip depends on a clock: only a repeat does.

A poll with no events takes no lease. It tells the keepers how far it has looked, and the log every 5 s.

## A reply that is lost after it was written
This is [bug 86](bug-86-a-reply-that-is-lost.md). No fix is possible within this API. Take two runs. In one the reply reaches the client; in the other a proxy or the client's own time-out drops it. In both, the gateway's write
succeeds and TCP acknowledges it, and the client's next call is the same: `eth_getFilterChanges` with the same ID, perhaps on a new connection to another gateway. No node can tell
the runs apart. To give the events again repeats them in the first, and not to skips them in the second.

The same argument covers a gateway that dies next to its write. Just before and just after look the same to all other nodes, since the write to the client and the message to them
can't be one step. We chose to repeat, which a client can notice by `position` and `logIndex`. A reader that needs more keeps its own cursor, with `eth_getLogs`.

## Tests
- `TestAnEffectHoldsOnlyIfItsResultIsWritten`, in `internal/gateway/jsonrpc`.
- `TestTheEventsOfAGatewayThatDiedComeAgain` and `TestNoPollOvertakesOneWhoseReplyIsSlow`, in `internal/gateway/filters`.
- `TestCursorsKeepTheirLeasesAcrossASnapshotAndAreSwept`, in `internal/sequencer/order`.
- `TestTheEventsOfAReplyThatWasNeverWrittenComeAgain`, with real processes, in `lab/cases/reads`: a gateway is killed, paused or cut off while a batch holds its reply.
- The three tests in `lab/cases/reads` that first showed the bug.

## Cost
- A poll asks the leader once more. One with events makes two small records in the Raft log, and waits for the first. So does each change of filters, once.
- The sequencers keep about 100 bytes for each filter, also in their snapshots.
- After a gateway fails in a poll, the next poll of that filter waits up to 5 s. A batch that polls one filter twice gets an error for one of them.
- Protocol: `ReadCursor`, `ChangeCursor` and `SubmitRequest.Cursor`.

None of this was measured.

## Review
A tester who had not written the fix read the lease for skips: overlapping polls, late copies of a claim or a release, a lease that is broken and granted again, notifications and batches. None skips.
On real processes two ways to *repeat* events were found, which are [bug 84](bug-84-a-slow-reply-repeats-events.md). What no fix can reach had no test and no row in the README, and is now [bug 86](bug-86-a-reply-that-is-lost.md).
The tests that first showed the bug lost only their marks.
