# Bug 250: a host took an input from a fork's wrong side

## How it showed
A tester of the fix of [bug 228](bug-228-a-long-chain-that-history-has.md) let a log [go back unheard](bug-96-a-log-goes-on-unheard.md), on separate processes. The history node returned with the lost side, and could not reach the sequencer, so nobody stopped it.
A host then came back after the retention, while the group that it needed an input from was down. It stored a value of the lost side, was ready, and gave that value to a client. With history down, the value was right.

## Cause
That fix asked history for the outcome of any entry that was older than the retention. But only the blocks that relays have pruned have been compared with history's, as in [bug 224](bug-224-a-wrong-sides-receipts.md), and a fork is just what holds pruning up.

## Fix
A relay says with the entries how far it has pruned. **A host asks history only for an entry of a pruned block** (`mayEndLongChain`, in `host/engine/inputs.go`). No clock decides any more.

## Tests
`TestHistoryIsNotAskedForAnEntryWhoseBlockIsNotPruned` fails without the fix, and `TestPruningSparesAStoppedGroupAndALateRelayCopiesThat` has the relay's part. The tester's case gave the right value in two runs of two.
In that of bug 228 the groups came back in 0.4 to 2.7 s.

## Cost
A field that only `Find` filled in is now filled in by `Entries` too. While pruning is held up, a host recomputes a chain back to the pruned blocks.

## Review
A second tester ran the first case once more on separate processes: the host recomputed five entries, and gave the right value. The host's test fails if it asks history for any entry.
That `PrunedThrough` is read before the entries, so that it can only be too low, was only read.
