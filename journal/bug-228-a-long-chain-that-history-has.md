# Bug 228: a group that returned recomputed a long chain whose end history had

## How it showed
It is the wait that [bug 206](bug-206-a-long-chain-is-blamed-on-the-disk.md) left, which a tester of the fix of bug 31 had found. Groups were stopped for longer than the retention, each just after it had taken a value from a long chain of creations.
On their return they stayed down for 18 to 92 s, at a retention of 8 s and a round trip of 20 ms. That grows with the chain, which one client can make as long as it likes.

## Cause
A host asked history for an input only once the relays had pruned its entry. But they spare such a chain whole, so the host followed it to its start, at two round trips a link.

## Fix
Before a host recomputes an entry that the relays have only spared, since its block is pruned, and whose inputs the log does not state, it asks history for the outcome (`rescue`, in `host/engine/inputs.go`). That is the answer which it already trusts for a pruned entry.
It waits for a second at most, and after a failure goes without history for ten. Entries within the retention are treated as before, so a group that has just stopped makes nobody wait for history.

## Tests
`TestALongOldChainIsNotRecomputedIfHistoryHasItsEnd` fails without the fix. In the tester's case, on real processes, the three groups that were killed came back in 0.4 s each, and the one that was paused in 2.9 s, with the right values.

## Cost
While history hangs, such a recomputation takes up to a tenth longer. While it is down or has dropped those blocks, the wait is as it was.

## Review
A tester ran the first case again on separate processes. The four groups came back in 0.3 to 0.4 s, with the right values. The test fails without the fix.
A second tester paused the history node before the groups returned. Three came back with the right values in 21, 49 and 76 s, which is 45 ms a link at a round trip of 20 ms.
The fourth had 2,325 links, so 105 s at that rate, and was still at work when the case gave up after 100 s.
The fix at first went by an entry's age, and so could take an input from a fork's wrong side: that is [bug 250](bug-250-a-host-took-an-input-from-a-forks-wrong-side.md).

## Still open
Without history, a chain is still followed link by link. No fix was tried. `TestALongChainIsFetchedInPagesWhileHistoryIsAway` is expected to fail.

## An attempt that is not in
[A patch](patches/chain-in-pages.patch) fetches a spared chain in pages. It fails two older tests, and its own test of the relay.
