# Bug 291: dropping history could remove an input that a stopped group needed

## How it showed
A tester suspected it from the guide. A developer then ran [bug 31](bug-31-a-group-returns-after-the-retention.md)'s chain of creations in a network with history, and had history say that the pruned blocks were dropped.
The group at the chain's end had its disk, but stayed down for good: "its entry at position 200 lacks an input: position 142 has been pruned".

## Cause
Relays kept their archive able to run each of its entries only if the network had no history node. Otherwise they counted on history for the start of such a chain.
But the operator may drop that at any later time, and it lies before the group's own position, so no rule of the guide kept it.

## Fix
Relays always prune with `PruneAlone`. To do so only once something has been dropped would be too late for a group that is down at the first drop.

## Tests
`TestAGroupReturnsAtTheEndOfAChainThatHistoryHasDropped`, in `internal/host`, fails without the fix. It has real transactions, a real relay and a real host. Its history node is a stand-in, which vouches for every block and then gives none.

## Cost
What bug 31 costs without history, it now costs every network. Each pruning reads ten more seconds of the log, and a relay, also one in a sequencer, runs on one core the entries of chains that have lasted for over an eighth of the retention.
If clients keep up more such chains than one core can run, pruning falls behind. Under `hot-pool` with a short retention, [all the fixes together](results-of-the-first-release.md#what-the-fixes-cost) left the p99 as it was. Heavy chains were not measured.

## Review
A tester sent the chain through a gateway, on real processes with history, a retention of 8 s and a round trip of 20 ms. Clients called a factory whose each child's code is a hash of the previous child's, some 50 links a second.
Two groups took a value from it and were killed. From 30 to 55 s later history was dropped past that block, and they were started. In three runs both were back within a second, and every link and both stored values matched the tester's own sums.
In one of those a sequencer got an empty disk meanwhile, and the other two were killed in turn. In another the chain lasted for 108 s and 5,300 links, and the relay's archive never had over 1.2 MB when it was looked at, nor a trend.

Without the fix, both groups were still stuck 30 s after their return from an outage of 54 s. After one of 30 s, with fewer clients, they did come back, in 5 s.
The new test fails without the fix. The older one that now shares its body demands the same as before. Pruning under a heavy load was not tried.
