# Recovering without a backup (bug 541)

## The problem
`weft init` starts no backup. A review let three sequencers lose their disks, while the host and three history nodes kept theirs. `weft backup` then failed for want of a leader, and `weft recover` for want of the backup's `cluster.json`.
Every transaction was on four disks, and the network was lost for good. Bugs [452](bug-452-one-bit-of-the-teams.md) and [531](bug-531-a-lost-ledger-and-its-spare.md) were small cases of the same fault: the recovery was built around one folder's files.

## What was built
**The backup's folder is one source among others, and may be empty.** The recovery fills it, and the restores read it as before.

| Option | |
|---|---|
| A second command that makes a backup from stopped nodes | It would need the recovery's whole plan, to know which segments and stores fit together |
| Restore each node straight from the survivors | Every machine would need every survivor, and the sequencers might get different seeds |
| Let the recovery fill an empty folder | **Chosen.** It already read nonces and teams from history, and replayed a group without a snapshot. The cost is a copy of history |

- **Which log was lost** comes from the nodes' labels: the one that knows all the others (`lineage.go`). With only a store of history, the segments' hashes lead back through earlier recoveries. Two unrelated logs are refused.
- **The cluster file** comes from `--cluster`. A label confirms its genesis, or else [a mark in history's store](bug-543-a-recovery-took-any-genesis.md).
  A backup that is begun after the loss now saves the file too, though no leader answers.
- **A group's state** may come from a host (`starts.go`). A host is nearly always a few batches beyond history, so a copy is [rewound](bug-542-a-recovery-lost-old-state.md), and its unconfirmed results are run again.
  Without a relay's folder, no hash [links](bug-266-a-snapshot-needs-a-link.md) such a host. The group is then replayed if history is whole, and otherwise the recovery asks.
- **If history is lost too,** or ends before what a sequencer still has, the log is sealed from the start of that sequencer's archive. It gives the nonces, hosts give the state, and history has a gap. Before, only `--until-gap` went on from there, and gave up all since the backup.
- **Teams** that nothing has whole get what history shows of them, but no keys: a revocation may be what is missing. A repeated recovery takes such teams for lost, so it asks again, and a late sequencer's teams win.

**Every question is one type** (`questions.go`), with the parts of a node's: what is unknown, how to say yes, what a wrong yes costs, and what else settles it. The older advice on `--until-gap`, `--recompute` and `--join-gaps` became such questions.

## Not built
- **Nonces from a relay.** Its archive has them, but not the transactions that have only been void, nor the moves under way, once their batches are pruned. After a drop, a recovery needs the backup's ledger or a sequencer.

## Tests
`no_backup_test.go` in `ops/backup` recovers from a bare store, from folders, after an earlier recovery, after a drop, without history, and without each file of a backup in turn.
`TestANetworkUnderLoadOutlivesItsSequencersDisksWithoutABackup` wipes three sequencers under sixteen senders, on real processes. It compares every receipt up to the named position, sends every transaction again, and demands that each has run once.
The check of the promises has no such scenario, since its judge follows one log.
