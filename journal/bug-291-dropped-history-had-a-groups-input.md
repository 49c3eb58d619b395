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
No such chain was sent through a gateway, and nobody else has reviewed it.

## Cost
What bug 31 costs without history, it now costs every network. Each pruning reads ten more seconds of the log, and a relay, also one in a sequencer, runs on one core the entries of chains that have lasted for over an eighth of the retention.
If clients keep up more such chains than one core can run, pruning falls behind. Speed was not measured.
