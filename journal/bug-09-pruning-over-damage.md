# Bug 9: relays pruned over a damaged segment

## How it showed
Two nodes shared a store, and one bit of a new segment changed. The writer found that and reported it, but relays went by the other node, and pruned the last whole copy.
Looking further showed worse: only a merge of indexes ever read a new segment back, and only its index. With a bit changed in any other page nobody noticed anything, with any number of nodes.

## Cause
"Sealed" meant written, not read. Damage was known only in the memory of the process that had met it, and relays took the highest answer.

## Fix
- **A relay drops an era only after history has read its segments through,** by the new call `ReadThrough`: on one node of a shared store, and on two with stores of their own.
  One reading serves all relays for an eighth of the retention, or a minute.
- Damage is noted in the store, as an empty object in `damaged`. Every node reads the notes in each round, before it claims anything (`catalog/damage.go`).
- If a note can't be written, a node that reports a gap or damage still bounds the seal of a shared store.
- Damaged objects are read again every few seconds, so a good copy or a deletion is noticed without a restart.

The writer does not replace a damaged segment from the relays by itself: the operator deletes it first. With stores of their own, the nodes mend it from one another.

## Tests
`TestNothingIsPrunedOverKnownDamageInASharedStore`; `TestNothingIsPrunedOverDamageThatNobodyHasMet`, with real processes;
`TestDamageIsKnownToAllWhoUseTheStoreUntilItIsPutRight`; `TestASealRestsOnlyOnPresentClaims`.

## Cost
Every segment is read once more, or on two nodes: by the size of segments, about 9 MB/s at 25,000 tx/s. Pruning waits for that. Each node lists one more directory in each round, which on S3 is a request.
There is a new call and a new directory. None of this was measured under load.

## Review
`TestNothingIsPrunedOverDamageThatNobodyHasMet` skipped on a slow machine, and with its short retention a scrub could find the damage first, so it did not show that the relay has it read.
Now the retention is long until the bit is changed, and then only the relay's is cut. It fails if relays don't ask for the reading.

With a bucket that never answered two reads of segments, pruning went on after 6 s. The rounds of [bug 8](bug-08-pruning-after-the-store-is-lost.md#review) lost nothing.
That the operator has to delete a damaged segment of an only store was left: it holds pruning back and is reported, but loses nothing.

## The second fix: a damaged segment is sealed again
The writer seals only gaps, so it would have had to give up what is still readable before it knew that the relays can replace it. A node now drafts exactly that segment's blocks beside the writer, with the writer's checks (`history/reseal.go`).
It stores the draft only once that is whole. If its name differs, the damaged segment is deleted once the new one has been read back. A damaged segment whose footer shows another side of the log is left to the operator.

`TestTheOnlyCopyOfADamagedSegmentIsSealedAgainFromTheRelays` fails without the fix. It allowed 5 s, and now waits until the blocks read back whole. With the first version it took a minute: the node reported its writer's old failure until the next seal.

Two tests demanded that pruning stays stopped until the operator acts. `TestNothingIsPrunedOverDamageThatNobodyHasMet` now demands that the segment is mended before its blocks are pruned.
`TestNothingIsPrunedOverKnownDamageInASharedStore` keeps its checks, in a bucket that refuses the replacement.

The cost is one more run of a damaged segment's entries, on one core of each node that knows of the damage.
