# Backups that hosts upload

## The problem

An operator's review timed `weft backup` at 100 MB/s: one process copied every group whole, in turn, to one folder. A second run with no
transaction in between wrote all 263 MB again. For 8 TB that is 22 hours a round, and 12 more for `weft recover`, which read everything first.
Only the newest snapshot was kept, nothing told its age, and `weft verify` needed the whole state in memory and history from the genesis.

## What to upload

| Option | Why not, or why |
|---|---|
| Pebble's new files, as TiKV does | Not built. Keys are hashes, so 1% of changes touch every table, and a compaction rewrites them all. Another replica has other files altogether, so each failover would cost a whole backup. And a store's files hold the retention's results, which history has already |
| Chunks of the sorted records, named by their content | Not built. With one change in a hundred records, a chunk of even 100 records changes with a chance of 63% |
| Records whose position is above the last backup's | Not built. It reads nothing back, but misses deleted keys once the retention has dropped their zeros, and owners and code have no position |
| **The difference between the sorted records and the last backup, read back** | Chosen. It is exact whoever made the last backup. The read is needed anyway, since a backup counts only once its files are read through |

The price is that each round reads the whole state, from the host's disk and from the store. So the bytes written follow the changes, and the time follows the size of one group.

`store.Export` gives a checkpoint's records as if it were pruned to its own position. `platform/layers` stores the difference as a layer.
A stack has at most 12 layers. The newest are merged first, and once the changes outweigh the first layer, all is uploaded again.

**Parity.** All snapshots share the first layer, so one flipped bit there would end them all. Each 16 pieces have their XOR, and the next upload
mends what it finds. A layer of one piece thus costs double. That is why pieces begin at 32 KiB, and grow to 2 MiB.

**An uploaded snapshot is a folder `group-7-81234` like any other,** which holds only its description. So waiting for history, publishing, setting aside and the
checks for forks are the old code. The whole copy stays for networks whose hosts can't reach the backup's disk, which every earlier command assumes.

**It has no results,** so a restore uses it only once history has passed it. A copied snapshot can be used at once.
Nor has it old state. The scenario `uploads` caught that in its third run: after a restore, a call at a block that was 8 s old was pruned, with a retention of 10 s.
So a restore goes back to the newest snapshot that is older than the retention, and replays more. If the backup has none so old, old state begins at its oldest.

**What may delete.** Only the command does, after a new snapshot of that group, and only in a directory whose random name is in its own folder.
My first version swept before the upload. A store that was half copied would then have had its snapshots set aside, and the other half deleted, before anything replaced them.
A recovered log takes new directories, so a rehearsal on a copy of the folder deletes nothing of the original's. The price is one whole upload after a recovery.
A copy that went on backing up did delete them: [bug 574](bug-574-copies-of-a-backup-swept-each-other.md).

## Measured

An import of 400,000 random slots for each group, two replicas, 200 tx/s, and SeaweedFS 4.18 as the bucket for history and uploads.
All of it shared four cores with other work, so the times are rough. One run each.

| | 1 group, 27 MiB | 10 groups, 270 MiB |
|---|---|---|
| `weft backup`, first: time, peak memory, bytes that it read | 2.3 s, 80 MiB, 2.6 MB | 4.2 s, 84 MiB, 3.4 MB |
| `weft backup`, second | 1.7 s, 77 MiB, 1.1 MB | 2.0 s, 77 MiB, 1.8 MB |
| The largest host: before, and at its peak during both | 179, 279 MiB | 166, 280 MiB |
| `weft recover`, which waits 5 s for a bucket | 5.5 s, 82 MiB, 4.5 MB | 5.7 s, 84 MiB, 4.6 MB |
| `weft restore` of one host | 1.2 s, 131 MiB, 30 MB | 0.7 s, 134 MiB, 30 MB |
| `weft restore` of a machine, with 1 and with 7 hosts | 1.3 s, 150 MiB, 32 MB | 4.7 s, 184 MiB, 207 MB |
| `weft verify --group 0` | 2.2 s, 137 MiB | 2.8 s, 135 MiB |

A machine's restore takes its hosts in turn. I did not trace its further 34 MiB, nor how much of a host's further 100 MiB is the upload's and how much the load's.

**After 1% has changed,** evenly over 80,000 slots, under load, and with other replicas uploading: 115 kB beside 3,323 kB, or 3.5%, in each of three runs. Half of that is the backup's own folder (`TestUploadsGrowWithTheChanges…`).
The changes count double there, since so small a layer has one piece.

Two runs of that test wrote 9.5% instead. I blamed the pack of results at the snapshot's position, and cut that down to its last result, which a store must be able to give.
That bounds the overhead, but was not the cause. A host stores results some time after their receipts, so the first snapshot had lacked the last 5% of the filling. In other runs the second lacked the changes, and the test passed on 372 bytes.
History had the rest either way. Now the command first waits until the host has stored the log's end, and prefers a replica that does.

**What clients notice.** Two groups of 800,000 slots, 3,000 tx/s for 6 s, on 20 cores that other work shared. The backup ran with `--every 1s`, so two hosts were uploading nearly all the time, to a folder.

| In turn | p50, ms | p99, ms | Cores of all six hosts |
|---|---|---|---|
| No backup | 7.3, 6.7, 7.4 | 17.4, 17.6, 17.1 | 0.9, 1.0, 0.8 |
| Uploads at 32 MiB/s | 8.1, 7.4, 8.1 | 21.6, 19.6, 22.4 | 1.7, 1.7, 1.5 |

So an upload takes about a third of a core. Those rounds also had history seal early, and the command copy it, which an hourly backup does far less. I have no figure without the pace.

## Going back to a time

A manifest keeps a ledger, and names a snapshot of each group. `--until` writes the start of the segment that has the target as a segment of its own,
and the plan then is that of a log which ended there. That segment has the old log's name, since its blocks are as they were. Under the new name, the recovery would call them unconfirmed.

The cut is between blocks, so it gives up at most 100 ms more than a position asks for, and under a second more than a time does. A block's time is in whole seconds.
A target that nothing follows is refused: to go on would hide that transactions before it are lost.

## The backup's age

The command may be dead, so it can't be the one to tell. History nodes keep a note, which has the time from which the backup is overdue. So one alert fits every schedule.

## Verifying one group

It restores the snapshot in a scratch folder, runs history's records on it, and checks each input from that group against the replayed state.
Then it compares every host's digests and keys, page by page. A scan of 20 GB can outlast the retention, so it replays further whenever a host has pruned the position.
It runs Weft's own EVM, and trusts the snapshot. So it finds a wrong disk, a wrong input or a wrong order, but not a fault that is in every run.

## What still goes through one process

- **The ledger:** every sender's nonce and all code, in memory, and written whole in each round. Each restore reads it too. It grows with senders and code, not with slots.
- **History.** The command copies it unless it is in a bucket, and even then reads each new segment for the ledger.
- The folder itself can't be a bucket: a recovery and a sequencer's restore write to it, and rely on its lock and on renaming.
