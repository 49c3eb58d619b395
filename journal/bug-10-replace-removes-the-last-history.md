# Bug 10: `weft node replace` removed the last copy of history

## How it showed
The only node with the old blocks was down. Its replacement began at the relays' oldest block, sealed a segment at once, and reported its gap only a round later.
In between, `replace` removed the old node, and said that its folder was no longer needed. An earlier fix had been tested with a stub in place of the new node.

## Cause
The leader went by the *end* of the other node's store. And even a store without a gap was taken on trust: nobody had read it.

## Fix
- A history node's `Health` gives its [claim](bug-08-pruning-after-the-store-is-lost.md): the last block before any gap or known damage, and 0 unless the store has just been confirmed.
- Before the command asks the leader, another node must read all its segments through, up to the furthest block that any node claims (`ops/membership/history.go`). It gets 10 s to mend what it finds.
  That node must also lack no index that the leaving one may have, since an index can be the only record of dropped blocks. `--force` skips all this, and a shared store needs none of it.

## Tests
`TestReplaceKeepsTheLastCopyOfHistory`; `TestAHistoryNodeIsRemovedOnlyForACopyThatHasBeenReadThrough`, with real processes.
`TestAHistoryNodeIsNotRemovedForOneThatLacksItsPast` now also runs a real node on an empty disk, and asks for the removal every 20 ms from that node's start.

## Cost
Removing a history node takes as long as reading another's store: hours for terabytes. The command shows its progress. That was not measured on a large store.

## Review
A reviewer killed `weft node replace` four times at random moments and ran it again, eight times over, each with fresh damage in another node's store, and deleted the old folder. Nothing was lost. Two other attacks broke the fix:

- **Two removals at once took both whole copies.** Each had the other's node read its store through, and the leader was content with a third that had damage nobody had met.
  The request now names the node that has read (`Keeper`), and the leader counts no other. `TestTwoHistoryNodesAreNotRemovedOnEachOthersWord`, `TestAHistoryNodeIsRemovedOnlyWhileItsKeeperIsThere`.
- **The only whole index of dropped blocks could be removed,** after which every unknown hash was an error for good. The node that stays now reads those indexes through too (`Dropped`).
  `TestAHistoryNodeIsNotRemovedForADamagedIndexOfDroppedBlocks`.

The reading also reaches the end of the staying node's store, and not only its first known fault. The cost is two fields, and the time to read those indexes, which was not measured.

The new form of `TestAHistoryNodeIsNotRemovedForOneThatLacksItsPast` was less strict than the old: it had to hit a moment, and passed four times of four with the bug put back.
It has its stub again beside the real node, and asks that node what it claims. It now fails with the bug.

A second reader went through the keeper and the reading of indexes, and found no way to remove the last copy: of two removals that name each other as keeper, the second is refused.
Readiness had the hole that removal no longer has: see [the review of bug 89](bug-89-history-ready-on-an-empty-disk.md#review).

`TestAHistoryNodeIsNotRemovedForADamagedIndexOfDroppedBlocks` later came to drop every segment that begins at block 1, and not only the first, since both nodes may have sealed one.
A tester who did not write that change found it as strict: no check or limit differs. It passed three times of three, and failed three of three with the reading of dropped blocks' indexes taken out.
