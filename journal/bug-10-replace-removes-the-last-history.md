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
`TestAuditReplaceKeepsTheLastCopyOfHistory`; `TestAHistoryNodeIsRemovedOnlyForACopyThatHasBeenReadThrough`, with real processes.
`TestAHistoryNodeIsNotRemovedForOneThatLacksItsPast` now runs a real node on an empty disk in place of its stub, and asks for the removal every 20 ms from that node's start.

## Cost
Removing a history node takes as long as reading another's store: hours for terabytes. The command shows its progress. That was not measured on a large store.
