# Bug 266, for backups and recoveries: no link, no use

[Nine fixes](bug-266-a-recovery-spliced-two-sides.md) left a snapshot or a ledger to pass wherever history had nothing to compare it with. The seventh had refused those, and was taken out because one honest recovery then needed a flag.
That weighed a question against wrong state, and chose wrongly. It is back, from [the faster design](the-faster-design.md), as `ops/backup/links.go`.

**A snapshot, a ledger or a surviving host's store is used only if history has the hash of its last batch, and leads from there to its end.** Otherwise:

| Who | Does |
|---|---|
| A recovery or a restore | goes back to an earlier snapshot, a host or the genesis. A recovery takes the nonces from a sequencer. If history leads on from none of those, it asks for `--join-gaps` or `history.vouchedBeforeBlock` |
| A backup | keeps the snapshot before until history has the new one's last batch. It replaces a snapshot or ledger that a gap has cut off, and fails its round if a recovery would ask |
| `weft history drop` | does not count such a snapshot |

It is stricter than the faster design in two places, which had let a store pass: where the block's hashes are damaged, and in the first release's blocks, which have only their last batch's hash.

Three kinds of store need no such link.
- One that has followed no log yet, and so stems from the genesis and history alone.
- One whose last batch is beyond the end of an earlier log. The recovery that ended that log has judged it. If an earlier release ran that recovery, it has only compared it.
- One that a restore of a single group replays nothing onto. Its host keeps the proof, and the running log compares that.

An archive host's store is linked [by its tally](bug-542-a-recovery-lost-old-state.md).

## Cost
The flag, once a segment and its index are lost after the snapshots, even if it had only empty blocks: [bug 275](bug-275-damaged-empty-blocks-in-a-bucket.md)'s test now gives it. With whole history, the cost is a replay. A running backup copies each snapshot's small files once more after a restart, to read its proof.

## Tests
`TestASnapshotOfAForksOtherSideIsRefusedWhereHistoryLacksItsBlock` has lost its mark, and also tries ledgers and the operator's word. `unlinked_test.go` has the restores, recoveries and backups. All forge the other side: none has a fork between two real binaries.
