# Bug 8: relays pruned the last copy after history had lost its store

## How it showed
History's store was deleted. The node said so within a round, but for the next retention relays and hosts went on pruning all that the store had once had.
An operator who took longer than the retention to start a new store lost those blocks. The same happened if the node died with its store.

## Cause
The node answered `Sealed` from its catalog, which is memory. Relays also kept the last answer of a node that was down, and hosts the last word of a relay.

## Fix
What history calls sealed is now a claim that expires.

- A node claims something only if a check of its store that began within 8 s has succeeded, and it has listed the whole store since anything last failed (`history/claim.go`).
  The check runs beside the node's loop, so a long copy does not hold it up.
- A relay counts only the answers of its latest round, and for 3 s at most (`relay/sealed.go`). The old figure still measures how far history is behind, so a short outage refuses no transaction.
- A host uses each word of a relay for one round of pruning.
- Before a relay drops an era, history reads its segments through: see [bug 9](bug-09-pruning-over-damage.md). That closes the seconds between a loss and the next check, too,
  but for a reading that another relay asked for within the last eighth of the retention.

## Tests
`TestNothingIsPrunedOnceTheStoreIsKnownToBeLost`; `TestNothingIsPrunedWhenHistoryDiesWithItsStore`, with real processes; `TestASealRestsOnlyOnPresentClaims`.

## Cost
While too few history nodes answer, pruning stops at once, and not a retention later. So relays' and hosts' disks grow by up to one more retention's worth during an outage.
`SealedReply` has two more fields. Speed was not measured.

## Review
A reviewer ran twelve rounds on three nodes with stores of their own. In each, segments of one store were deleted, cut short or changed by a bit, and then another node was paused or replaced.
Pruning went on beside a paused node, every receipt stayed the same, and `weft verify` passed.

`TestNothingIsPrunedWhenHistoryDiesWithItsStore` skipped on a slow machine. It now goes by the log's blocks, as relays do, and kills history at a moment when the receipt can't be due yet.
It fails if claims never expire and nothing is read through. The planted bug of `TestPlantedPruning` no longer applied; it does again, and both of its runs notice it.

Two things were read and left. A node lists its segments from memory while its store is away, but nobody deletes anything on that list, and a backup compares its copy with the log's end.
And a fault in the moment between the last reading and the pruning is the same as one just after it, which no order of steps can prevent.
