# History

**Problem.** After the retention, ten minutes, a final receipt became null, which a payment service takes for "never sent". It was found by
using the network as a new user would. Relays and hosts have to keep bounded disks, so the past needed another home: 2 billion transactions a day at the target.

## Choices

Only the first option of each was built. The others were judged on paper.

**Where receipts come from.** The writer runs every entry again, from the inputs that its settlement carries.
- *Asking hosts for their outcomes* would be 400 streams to merge, and one stopped group would stop sealing, and then pruning, for all.
- *Storing only the log, and running entries when they are read,* would make a search by topic run everything in its range.
- Running costs little: the whole writer takes 30 to 50 µs for a light transaction, against about 1,500 for the other roles together. It is also one more check:
  a verdict or gas that differs from the settlement raises an alert. (It now [stops sealing](history-gaps.md).)

Some settlements have no inputs: those of chained voids, of entries that take code from a recent creation, and of outcomes that came from a
host's disk. Those entries take their inputs from the last five seconds of outcomes, or after a restart from a record that is run again.
Each record is stored with its inputs. So a trace needs no state, and a restore no scheduler: the backup lost its own archive, its series and its recomputation, and runs on all cores.

**A role of its own,** not a part of the relay: that is inside each sequencer, where a core of EVM work and writes of 30 MB would be on every transaction's way.

**The default on separate machines,** with no bucket and no shared folder. One node with one folder would be the only copy of data that can't be replaced.
So `weft init` makes three, each with its own folder; one writes, two copy, and relays prune what two have. Gateways ask these nodes, and need no keys to any store.

**No manifest and no lock.** An object's name has its blocks, positions and checksum, and the listing is the catalog. Segments may overlap, so two
writers during a partition only waste work. Numbered segments would have needed a conditional put, which separate folders can't give each other.
That is also why the index holds positions, and not places in a segment.

**The index** is sorted postings of (48-bit term, position), for hashes, logging contracts, topics and groups. Each segment has its own, and they are merged four at a time.
A Bloom filter for each segment would take 2.7 GB of memory a day; a Pebble index on the node would be an unbounded disk, and slow to rebuild.

**The library** is minio-go, with Pebble's `vfs` for folders, which chaos can cut the power to. From what I know of it, `gocloud.dev`'s folder does not sync its files.

**Refusal** is a flag in the leader's proposal, so that it is applied after the check for duplicates, and never to the retry of a logged transaction.

## Figures

All are single runs on a shared machine of 32 cores, with a load average of 25 to 80.

The writer was stopped during a load, and timed from its start until it had sealed the backlog.

| Workload | Entries | Bytes each, with the segment's index | CPU each, µs | Caught up at, a second |
|---|---|---|---|---|
| `hot-pool` | 314,508 | 354 | 48 | 66,400 |
| `steady` | 199,349 | 342 | 30 | 22,700, at a load of 80 on 18 cores, where its low priority starves it |
| `uniswap-v3` | 42,122 | 686 | 117 | 5,500, at a load of 60, and with only 70 entries in a block to spread over cores |

Beside a live `hot-pool` it took 33 µs a transaction, which at 25,000 tx/s is 0.8 of a core. It has not been run beside a live 25,000 tx/s.

`BenchmarkLookups` with 50 million made-up token transfers among 60,000 contracts: 625 segments of 303 bytes a transaction, and 23 more in merged
indexes, which took 56 s to merge; a lookup reads 7. Times are p50 and p99 in ms, inside the history node, whose own caches start empty.

| | Folder, in the page cache | Folder, page cache dropped | Ceph 16 on loopback, objects in memory |
|---|---|---|---|
| a receipt by hash | 0.4, 1.3 | 0.9, 1.9 | 4.0, 6.9 |
| an unknown hash | 0.2, 0.6 | | 2.0, 3.0 |
| one contract's logs over all history, about 750 | 21, 37 | 40, 167 | 151, 221 |
| the busiest contract's 5 million logs, for one account | 3.6, 9.3 | | 13, 20 |

Through JSON-RPC, from a small store on that Ceph, a receipt took 4.8 and 13.3 ms. A receipt is three reads in a row: the indexes, a footer, a page.
So a distant S3 with 20 to 50 ms a read would miss the aim of 50 ms; that would take a copy of the indexes on the node's disk.

## What went wrong

- **Ceph first took 140 ms for a receipt,** 47 for each read: its gateway leaves Nagle's algorithm on. `tcp_nodelay=1` in `rgw frontends` gave the figures above.
- That showed that a filter with a common topic read up to 16 index pages in a row, for one condition after another: 1.4 s. Now a search
  takes two pages of each, all conditions at once, and the one that gets furthest sets the pace.
- **Reading 512 records at once** bounded their number and not their bytes. One can have 3 MB of logs, which compress to nothing. Now pages are fetched ahead, and records decoded one at a time.
- **A lost mount leaves an empty folder,** into which a segment could go before the next check noticed. It would have counted as sealed, and then been hidden by the mount's return. A folder now takes nothing unless it has the directory that only its creation makes.
- **Chaos,** in 13 long runs with a retention of 10 s, never saw a receipt change or vanish, but two runs failed. In seed 17 a sequencer with a full
  disk ended late, because its relay was waiting for two paused history nodes; that wait now ends with the relay. In seed 19 a hostile call at
  `latest`, over 6,300 accounts, took more than 11 s on an overloaded machine, and its state was pruned under it. That is not mended: the seed has passed since, but on another gateway core.
- A test that wiped the only store found no gap: the relay still had the whole log in memory, and history rebuilt itself.

## Limits

- The catalog has about 56 bytes of memory for each segment, and lists them all at the start and every ten minutes: 10 million after a year at full load.
- An index of over 100 GiB, some 5 billion transactions, is merged no further. At full load a lookup thus gains one read every few days. Nothing that large has been tried.
- Decoding, compressing and writing are the writer's alone, however many nodes help it to run entries.
- `weft verify` and `prestateTracer` still need the retention.
