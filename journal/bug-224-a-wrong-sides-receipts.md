# Bug 224: a fork's wrong side gave receipts

## How it showed
A developer who reviewed [bug 108](bug-108-history-keeps-what-it-sealed.md) gave a history node a segment of a fork's wrong side, with a transaction that the log did not have. A gateway then gave a receipt for it, at a position where the log has another.
That lasted until the sequencers had judged the node's proof and it had stopped, and began again at each of its starts.

## Cause
A hash that the relays don't have is looked for in history, which searched all that it had. But only the blocks that relays have pruned have been [compared with theirs](bug-161-pruned-for-another-block.md).
The gateway also took the answer to mean that this position was pruned, and so turned to history for the true transactions before it.

## Fix
**History answers for a hash only from the blocks that the asker's relay has pruned** (`Attempts` and `Locate`, in `history/catalog/read.go`). The relay has searched the rest, in one view of its archive.
A gateway's other questions go to history only for what relays or hosts have pruned.

## Tests
`TestAForksWrongSideGivesNoReceipt`, through a gateway, and `TestASearchForAHashEndsWhereTheRelaysBegin` fail without the fix.

## Cost
None.

## Review
A tester made a real fork on separate processes: every node but history went back to an old disk, and history returned with the other side, cut off from the sequencer. That side's transaction was null in all four runs.
In another network two relays were paused or wiped in turn, twelve times, while 16,440 lookups crossed the edge of a retention of 2 s. Each gave its receipt. Both tests fail without the fix.
The fix of bug 228 then brought the same cause back for hosts: that is [bug 250](bug-250-a-host-took-an-input-from-a-forks-wrong-side.md).
