# Bug 109: what no node keeps is an error

**Open.** It is from the inventory of documented limits. Neither case gives a wrong answer.

## How it shows
- State that is older than the retention gets "pruned", unless the group has an archive host.
- Once every copy of some blocks and of their index is lost or deleted, a hash that was never saved gets "pruned history unavailable" in place of null.

## Why no fix is possible
Without the index, such a hash can't be told from one in the lost blocks, for which null would be a wrong answer. That takes the loss of all of history's stores and of the backup.

To answer for every position, some machine must keep every old value, on a disk that grows without end. An [archive host](../docs/history.md#old-state) is that machine. It can be added at any time, and is built from history, so
nothing is lost meanwhile. Whether to pay for it is the operator's choice.

## What was mended
An index is made from its blocks, so it must not be lost while they are there. That held for merged indexes, in whose place the segments' own are used. It did not hold for those:

- A segment whose only copy had damage in its index waited for an operator, and held pruning back. It is now built again from its records, and stored if that gives the checksum in its name (`reindex`, in `history/catalog/damage.go`).
  Damage in a segment's footer still needs another copy, since the footer says where the records are. A first version used a footer that the node still had in memory. It then mended the segment that
  `TestNothingIsPrunedOverKnownDamageInASharedStore` damages, or did not, by chance; and that test goes on to delete the segment. Now the footer is always read from the store.
- One damaged index failed the search for any hash, even for one that another index had. It now fails only a search that finds nothing elsewhere (`lookUp`, in `history/catalog/read.go`).

`TestTheDamagedIndexOfAnOnlySegmentIsMadeAgainFromItsRecords` and `TestADamagedIndexHidesNoTransactionOfAnotherSegment` fail without these. A node now reads a damaged segment's index once more each time that it checks that segment again.

## Tests
`TestOldStateIsReadWithoutAnArchiveHost` and `TestAnUnknownHashIsNullThoughAnIndexIsLost`, which are expected to fail.

## Review
A tester flipped one bit in each of eight segments of the only store, at 30% to 99% of their length, and deleted the merged indexes, on separate processes. The three with damage nearest the end were made again, byte for byte.
Of 194 receipts, 156 were right and 38 were errors; none was wrong or null. With good copies put back, a check of the whole run passed. Both tests fail without the changes.

A second developer looked for a fix, and found none.
- *Old state could be worked out from history on demand.* No index leads from a key to its writers, so one read would replay a group from the genesis or search all its entries. To keep the result is what an archive host does.
- *The sequencers' nonces could stand in for a lost index.* They tell whether a sender's nonce was used, and so serve a transaction that is sent again. A hash alone names no sender.

Both marked tests were run again after [the fifth fix of bug 266](bug-266-a-recovery-spliced-two-sides.md#the-fifth-fix-readers-follow-the-hashes). Each ends in an error that names its cause, and neither in null or a value.

Hosts could also keep old state for as long as their disks have room. That only moves the point at which a read is "pruned", and makes it one that nobody can foresee.
