# Bug 89: a history node on an empty disk was ready before it had a copy

## How it showed

The tester of the operator's tools found it. Two history nodes with stores of their own got new disks in turn, as the guide says. If the second was down just then, or had one flipped bit
in its first segment, the first was ready with nothing in its store. The operator went on, and every pruned receipt was lost.

## Cause

It is [bug 2](bug-02-ready-before-the-log.md) in another role. A node was ready unless its store had a gap or damage, and one that is empty, or ends too early, has neither.
And a copy ended at the first segment that its source could not give, so the whole ones after it were never taken.

## Fix

- A node asks the relays where their archives begin: at its start, with each whole listing, and in each round while it lacks something. It is ready only once one has said,
  its store reaches that far, and no other node has an index of dropped blocks that it lacks (`lacks`, in `history/claim.go`).
- A copy passes over an object that its source can't give, and goes on for as long as the source answers. What it has passed over is a gap, which the node reports and tries again. Backups copy in the same way.

## Tests

`TestANodeOnAnEmptyDiskIsReadyOnlyWithACopy` in `internal/history`, `TestACopyGoesOnPastASegmentThatIsDamagedAtItsSource` in its catalog, and the tester's `TestReplacingEachHistoryDiskInTurnLosesNothing` on real processes.

## Cost

A history node is ready up to two rounds later, which is 4 s at most, and not until a relay answers. `HealthReply` has one more field, and history nodes may ask for it.

## Review

Mended:

- **A node that lacked the index of dropped blocks was ready whenever the node that had it was silent,** or a segment behind. The operator could then empty the last copy's disk.
  It now goes by each other node's last claim, and is not ready while it lacks an index and one of them has not answered since its start. So where an index is lost everywhere, a node that restarts
  is not ready until all the others have answered, or have been removed. `TestANodeThatLacksAnIndexIsNotReadyWhileAnotherMayHaveIt`.
- A copy stayed with a source whose reads hang: [bug 106](bug-106-a-copy-stays-with-a-hanging-source.md).

Read, and found sound: a damaged last segment leaves no gap, but the relays' beginning shows the lack; a backup that has passed over a segment fails unless every group and the ledger lie beyond the gap.

`TestARunningBackupTakesItsLedgerAcrossAGapAtOnce` is as strict as before. It only waits longer in its set-up, and still demands the ledger and the gap.
