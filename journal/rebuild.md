# Rebuilding, voting and backups

**An empty disk is an old disk.** It becomes a store at position 0, which answers for nothing later. So there is one path, and
a wrong guess between log, results and snapshot costs only time.

**Files, not keys.** A snapshot is a Pebble checkpoint, so the source reads no keys and the receiver compacts nothing. Over
loopback it moves 375 MB/s for 5 s of CPU a gigabyte, both ends together; TLS and its writes are the largest part
(`go test ./internal/platform/snapshot -bench Fetch`). At most 2.3 MB are under way, on connections of their own.

**1 GB on loopback**, from the host's start until it is ready, with the commands of `docs/recovery.md`. The 32 cores were shared
with other work, at a load average of 60 to 180, so these are rough.

| Load | Three rebuilds, s | of which copying | Memory | Clients' p99 in the worst second of each, ms |
|---|---|---|---|---|
| `hot-pool` 2,000 tx/s, the pool in another group | 3.9, 3.1, 2.6 | 3.4, 2.9, 2.5 | 360 MB | 29, 30, 30 |
| `hot-pool` 3,000 tx/s, the pool in this group | 6.9, 4.6, 2.7 | 6.3, 4.4, 2.3 | 377 MB | 197, 244, 30 |

A plain copy of the same files (sendfile over TCP, then fsync, after the load had ended) took 1.5 to 1.6 s. So **twice the plain
copy was met in one run of three, as was a p99 of 100 ms**. Loopback is limited by CPU, where a real link of 160 to 200 MiB/s
should not be; that is not yet measured. No answer was wrong, and the digests agreed.

**A connection for each stream.** Those twelve streams shared one connection, so one core encrypted and one decrypted. Apart, on six
cores and with no load, 1.06 GB took 1.25, 1.25 and 1.28 s from start to ready, against 2.45, 2.45 and 2.37 s before. `tar` over TCP and a
sync took 2.0 to 2.6 s between those runs. With `hot-pool` at 2,500 tx/s on the same six cores and the group's first host wiped, it took 2.6 s and
345 MiB; clients' p99 was 61 ms in the worst second, and all 1,044 answers to `--watch` were right. That was one run.

**Results in spans.** After a copy of 200 s, a group that runs 15,000 entries a second is three million results ahead. The store was
not the limit: reading, sending and decoding a page took turns, and the store waited. With four spans of the log under way, 118,083 Uniswap
swaps took 0.67 to 0.75 s instead of 0.93 to 1.14 s: **about 165,000 a second** instead of 110,000, on loopback. (On a busy machine, before the store's
writes were buffered, it was 40,000.) A result is 1.2 KB on the wire, so a link of 100 MB/s allows 84,000. Sending the store's compressed
packs would need less of it, but would tie the protocol to the disk's format.

That measurement would not repeat at first: after a restart the host always chose the snapshot. Its peer claimed 18 MB for 1,063: see [bugs](bugs.md).

**Filling a group** ran at about 24 MB/s whatever the machines, because `CREATE2` raises its creator's nonce: one filler made all transactions a
chain. With 256 fillers, senders in the same group, cheaper noise and four hashes of each contract on a host instead of seven, six cores
that also ran all three replicas took 61 MB/s. One store writes about 150 MB/s, and three quarters of that time is Keccak.

**Moved code stays** on the old group's disk. Dropping it needs a count of users for each hash, a delay of one retention for reads of the
past, and then a rewrite of the blob file that it shares with other code, which is turned off. It is at most 24 KB a contract.

**Two loops that would never end**, both found by thinking about 20 GB. A copy that takes longer than the retention finds the
results after it pruned, and copies again: without the source's hold, `TestACopyMayOutlastTheRetention` made seven copies and
never got ready. And on a slow link a fresh copy is again so far behind that another looks quicker, so it always takes results.

**Votes.** Comparing states alone would miss a wrong receipt, or a wrong value that was overwritten. A running sum of outcomes'
digests costs one addition and never converges again. One against one, both stop: waiting beats guessing. Votes are not
independent, though. A replica that has copied a wrong peer votes with it.

**Backups reuse the relay's archive and the host's scheduler.** Restoring is recomputation with every other group silent. On real
processes, with a retention of 15 s, the hot pool's group lost all three disks at 3,000 tx/s and stayed down for 26 s. `weft restore`
replayed 141,810 positions from a snapshot of the genesis in 9.4 s, and all 149,669 receipts and every digest agreed. The bench read back only
62,740 values before that short retention pruned its position.
