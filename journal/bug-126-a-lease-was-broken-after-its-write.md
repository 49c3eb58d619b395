# Bug 126: a filter's lease was broken after its reply had been written

## How it showed
The check of the promises saw a filter's events come twice (E3), in two runs of four. A gateway had written a poll's reply, and was cut off or paused before it could say so.
That had been counted as part of [bug 86](bug-86-a-reply-that-is-lost.md), but this gateway is alive, and knows what it did.

The same check saw polls wait for over 5 s after a gateway was killed in one (bug 116).

## Cause
Time alone ended a lease. So it had to be long, and was still wrong for a longer fault.

## Fix
Before a reply's last bytes, its gateway marks the lease as *finishing*, through the log. That fails if the lease has been broken.

- A lease that is not finishing has given nothing, so it is safe to break. It now expires after 2 s, and no longer after 5.
- A finishing lease never expires. A poll that meets one asks its holder and the keepers. It goes on if they say how that poll ended, if the holder has started again or is off the list of nodes, or if its port refuses connections. Otherwise it says "try again".

No clock decides any more whether an event comes twice. Bug 86 keeps what no node can know: a holder that died after its write.
A firewall that answers for a running gateway by refusing connections looks the same as that.

## Tests
- `TestNoEventComesTwiceIfAGatewayIsCutOffAsItWrites`, on real processes, in `lab/cases/reads`. Without the fix four filters of 64 repeated an event.
- `TestNoPollOvertakesAHolderThatMayHaveWritten` and `TestALeaseEndsIfItsHolderIsKnownToBeDead`, in `internal/gateway/filters`.
- Three more steps in `TestCursorsKeepTheirLeasesAcrossASnapshotAndAreSwept`.

`lab/promises -strict` passes its scenarios `pairs` and `events` with seed 5.

The test of bug 86 now calls `Finish` where it called `Check`, and the effects in the tests of `jsonrpc` have that method.

## Cost
- Availability: if a gateway freezes, is cut off or loses power in the few milliseconds around a write, that filter gives nothing until the gateway is back or removed. Other filters go on.
- A poll that has events makes three records in the Raft log in place of two, and waits for two of them. One whose reply is slow renews its lease every 0.4 s.
- On one WebSocket those waits come one after another: 1,500 polls at once, each with an event, took 5.6 s on a busy machine, and 0.7 s before on a quieter one.
- Formats: `FilterCursor` and `CursorChange` have two more fields, and so have the sequencers' snapshots. `KeepFilterRequest.Lease` is new. The golden files were recorded again.

## Review
A tester who had not written the fix polled 24 filters at three gateways at once, on real processes. Gateways were paused for 5 s, drained, killed and started again, killed while paused, and removed while paused.
Each sequencer was killed in turn, and then all for 4 s. No event was skipped or repeated, and every filter moved again once its holder was back, dead or removed.
A gateway that is wiped or replaced was only read: it keeps no lease on disk, so that is a restart or a removal.

With no fault at all, overlapping polls had their connections closed: [bug 131](bug-131-overlapping-polls-close-a-connection.md).
A firewall that refuses connections was not tried. It is now in bug 86's row of the README, and in `docs/events.md`.

The changed tests are as strict as before. The cursors' test fails if time ends a finishing lease, or a late renewal unmarks it. The effects' test fails if the last bytes are written unchecked.
It passed if `Check` was called in place of `Finish`, so `TestNoCheckStandsInForFinish` was added. So was `TestALeaseEndsIfItsHolderIsNoMember`.

The check of the promises now lets a poll wait for such a holder (`strandedFilters`). That excuses waits and errors, and never a skip or a repeat. It covers only a filter that was being polled at a gateway within 250 ms of that one's being paused or cut off.
At first it also covered a poll that had no events, and a cut from only the sequencers or only the gateways, and lasted even once the filter had moved again. It has been narrowed since, and the wait is [bug 155](bug-155-a-filter-waits-for-a-silent-gateway.md).
`TestTheEventsOfAReplyThatWasNeverWrittenComeAgain` shows that a lease which is not finishing ends while its holder is still away.
