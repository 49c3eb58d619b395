# The relay and its archive

## Delivery

Follow is on every transaction's way, and 1,200 hosts wait in it. Polls are filed by group, a batch wakes only its own
groups' polls, and a goroutine other than the sequencer's applier answers them. `BenchmarkDeliver`, 25 entries to 75
hosts without the network: 88 µs with 25 groups, and 88 µs with 400.

Blocks advance ten times a second, so a log that stands still for 400 ms is cut off, and the relay sends its hosts away.
At 2,000 tx/s, the longest wait was 141 ms after one of two relays was killed, and 169 ms around a pause of the other and
its return, on a machine where 147 ms also occurred without a fault.

## The disk

This is the first release's archive. Entries have since moved to [segments](archive-in-segments.md).

Lookups must see the newest batch. Instead of a second set of indexes in memory, a lookup has the waiting batches
written first. Pebble runs without a write-ahead log, so that is only an insertion into its memtable.

Hashes and senders are random keys. Pruning them one by one would double the writes, so every key starts with its *era*,
an eighth of the retention: pruning is one range deletion, and a lookup tries about nine places. A sender's nonce is folded
into a lasting table when its era goes.

| `BenchmarkWrite`, with flushes, compactions and pruning | Bytes written for an entry | CPU for an entry |
|---|---|---|
| entries in the tables | 1,127 | 18.4 µs |
| entries in blob files | 596 to 668 | 14.7, 19.1 and 20.4 µs |

The aim was 15 µs. The machine was busy, and the runs differ more than the options do; blob files were kept for the bytes.
In the profile of the best run, inserting, flushing and compacting took about a third each.

## What a stopped group needs

A group that restarts replays its entries after its durable position, and their inputs may have to be recomputed.
Keeping the whole log from there would let one dead group fill every relay. So pruning copies only the group's entries,
and the closure of their inputs, into the next era, and does that again each time.

- Hosts tell their own relay their durable position, and relays ask one another before pruning. The lowest of the last ten
  seconds in which the group was heard counts, so one dead host holds nothing back.
- Recomputation stops at witnesses that it has met, which depends on the order of its walk. So a copy has the witness
  written into its claim, and then no walk can leave the copies. The test runs the real scheduler in random orders.
- Following each sender's previous attempts kept 4,405 of 13,041 entries in that test. Stopping at those that are known
  to have run keeps 2,288; the rest are chains of voids.

With a retention of 16 s, the hot pool's whole group was killed for about 50 s under 1,000 tx/s. It came back, and all 99,813
receipts were right. A relay's archive was 41 MB at the end of the outage, at most 120 MB while the backlog drained, and 26 MB after.

A warning in that run led to two corrections. A host that asked another relay once in a while left an old position there,
which counted as new. And it turned out that an attempt could outlive its outcome unsettled: see `docs/bugs.md`.
An era now stays until its attempts are settled, and half a retention longer.

A damaged block takes Pebble long to report, and a page of batches read it again for every entry: replacing the
archive took 12 s, and once over 200 s. A view now stops at its first failure.
