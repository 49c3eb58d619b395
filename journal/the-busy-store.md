# The busy store: spills beside Apply, and tables that are written once

## The problem
The stablecoin's group gets nine tenths of `peak`'s entries. On separate machines at 60,000 tx/s its storing loop took 7.5 µs for each, and flushes and compactions were a fifth of a replica's CPU.
A spill held that loop up for 100 to 400 ms. The aim was 130,000 results a second, under 400 bytes written for each, no stall over 30 ms, and no serial step over 6 µs.

**A wrong guess.** We meant to move results out of Pebble, into files that only grow. But they were already written only once, to its blob files. Compactions rewrote the *history* of keys, and the state.
So the records' format has not changed, and there is no second kind of file to copy, check or back up.

## Measuring
```sh
go test ./internal/host/store -run '^$' -bench Recorded -benchtime 9000000x -recorded STATE_FOLDER
go test ./internal/host/store -run '^$' -bench Token -benchtime 1400000x -holders 10000000 [-cache 32 -uncached]
```
Both read each changed key on four goroutines, and then apply, sync and prune as a host would. `Recorded` repeats the results of a stablecoin's host after about 200,000 transactions of `peak`.
Keys that were written only once are new in each lap, so its state grows without end, to about 250 MB. `-uncached` has the system forget each block that is read.

| `Recorded`, 9 million results; one run each, on four shared cores | Before | After |
|---|---|---|
| `Apply`, µs | 5.2 | **3.2** |
| All of the store's CPU, µs | 21.4 | **11.5** |
| Bytes written | 767 | **545** |
| Allocations | 2.9 | 0.5 |
| The longest `Apply` of 2,000 results, ms | 261 | 84 |
| p99 of a read beside it, ms | 3.6 | 0.27 |

| `Token`, after; three runs on eight cores of a quiet machine | 1 million holders, Zipf | 10 million, uniform |
|---|---|---|
| Payments a second, with reading and applying in turn | 193,000 to 221,000 | 51,000 to 54,000 |
| `Apply`, µs | 2.0 to 2.5 | 2.7 to 2.8 |
| All CPU, µs | 8.8 to 10.0 | 55 to 57 |
| Bytes written | 208 | 380, before compactions have begun in earnest |
| The longest `Apply`, ms | 12; 18; 31 | 15; 16; 17 |

The old store did not end those two within the 75 s that they had, where the new one took 55 to 59. So it has no figures on that machine.

**The bytes miss their aim on `peak`.** A result takes 360 before any compaction: 250 in its pack, 65 of history and 45 for its keys' newest values. The rest is the compaction of the state, which grows with the state.
The 84 ms were on cores that others used, and one such run had 543. A traced run had no wait for a spill or a lock of over 10 ms.

## The changes, and what each gave
Single runs on shared cores.

| Change | Before | After |
|---|---|---|
| **A spill works on a frozen buffer,** while `Apply` fills the next. The buffer has 64 MiB in place of 32, and grows by pages. **A large spill is written as four tables, and ends its epoch.** Measured together, on 2 million recorded results | 251 ms, 6.0 µs in `Apply`, 485 bytes | 21 ms, 3.9 µs, 402 bytes |
| The same, on 3 million uniform payments among a million holders | 468 ms, 591 bytes | 81 ms, 367 bytes |
| **The filter has a fifth layer,** for 28 million keys in all, and surveys without the writer's lock. All CPU, on 8 or 9 million recorded results; the size of an `Apply` differed too | 17.7; 19.4 µs | 11.5 |
| **The owners of cleared keys are read 16 at a time.** `Apply`, if one payment in ten empties a balance, with 3 million holders and nothing cached | 10.8 µs | 5.9 |
| **Readers get the lock after every 256 keys of an `Apply`,** and add to the cache under its shards' locks | Only as the p99 above | |
| **A page of slots scans 8 bytes for each buffered key,** and not 160. `BenchmarkSlots` | 4.9; 6.0 ms | 2.9; 4.2 |

`BenchmarkQuiet` is as it was: 191 and 200 µs before, and 196 and 207 after.

**Why tables.** History is sorted by epoch first. If each large spill has an epoch of its own, its history and its packs overlap nothing. Pebble then ingests them into its last level, and later deletes them whole.
A trace of compactions showed that for all packs and most history. Compactions must end their tables at the same borders, or one table would span the packs, and drag them along.
A quiet host keeps the batch, which makes one file where tables make four. If tables can't be written, the spill becomes a batch too, so a full disk behaves as it did.

**What it costs.** A busy host takes about 100 MB more (*reasoned*). Its epochs have 65,000 to 130,000 results in place of 262,000, and a read of the far past looks at each. It now does that with one iterator. We did not time it.

## A state larger than memory
With 10 million holders and a cache of 32 MiB, a payment's two reads take 2.03 reads of files, which is the floor. `Apply` stays under 3.5 µs, also with nothing cached.
The storing loop's worst wait for the disk was for the owners of cleared keys, and is mended. **A cold read is the limit:** 20 µs of CPU from the system's cache, and about 75 with nothing cached.
A third of the 20 goes into opening and filtering the upper levels' tables, and a third into reading and caching the block. At 130,000 such payments a second the reads would take five cores, over the three replicas (*reasoned*).
An absent key costs as much once the state is beyond the filter's 28 million keys.

## Not taken
| Option | Why not |
|---|---|
| s2's better compression for packs | 356 bytes in place of 361, for 1.3 µs more in the storing loop |
| Snappy for a large spill's tables | 358 in place of 361 |
| Twice as many tables between compactions | It would save about 100 bytes and 1 µs, and cost reads 2 µs (*reasoned*) |
| Pebble's filters for the last level | At 20 GB they take twice the cache, and each miss reads megabytes (*reasoned*) |
| [Iterators that are kept for the next read](patches/iterators-kept-for-reads.patch) | All CPU fell from 49 to 40 µs on 10 million uniform holders, in one pair of runs on crowded cores. It is worth finishing. It lacks tests of damage, of staleness, and of the files that those iterators hold |

## Tests
`spill_test.go` holds a spill at the disk while results, reads, credits and pruning go on, and loses the power before each write of three large spills. Eight planted errors each failed a test.
One of them, a spill that caches a key which has since changed, passed at first, and got a test of its own. Pruning could have deleted a key that a spill was filling again: that was found by reading, and has one too.
On a dev network at 12,000 tx/s of `hot-pool`, with 12 s of retention, one of the token's hosts was killed and later wiped. All 383,249 receipts were right, and `weft verify` found nothing. The simulation's groups are probably too quiet for a large spill.
