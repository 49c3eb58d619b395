# The store

**Problem.** A hot group stores 15,000 results a second and serves tens of thousands of witnesses, while 1,200 idle hosts
share one machine. Reads of the past must work for ten minutes, and then the disk must be freed.

**Layout** (`internal/host/store/layout.go`). One record for each version would make every witness a seek, and pruning a scan. So
the newest value has a record of its own, with its writer's position, and history holds the values *before* each change, one
record for a key in each 50 ms. Results are packed. History and packs leave by range deletion.

**CPU.** `go test ./internal/host/store -bench Swaps -benchtime 2000x`: 1.5 million results of five changes and four events, over a
million slots. One run each, on a shared machine.

| | Apply, µs a result | with flushes and compactions | Get of a random key, µs |
|---|---|---|---|
| first version | 12.8 | 45 | 14.5 |
| packs compressed before the memtable, keys inserted in order | 10.5 | 29 | 12.0 |
| and epochs of at most 262,144 results | 10.8 | 27 | 11.4 |
| and a file for each kind of record | 10.7 | 26 | 10.7 |

I expected the memtable to cost most. Compactions did, because uncompressed packs filled it and so made many small files. The
last row was not worth five files for each sync of a quiet host. Only code has its own. A result takes about 450 bytes of disk.

**No write-ahead log.** The network's log is one, and Pebble's would reserve a memtable's size of disk for each of 1,200 hosts.

**Blob files** hold code and packs, so compactions move only keys. 1 GB of code made a store of 968 MiB.

**Idle.** Pebble's 100 ms ticker is off. An open store that syncs only its position levels off at 4.5 MB of memory. A host that
had been busy kept 93 MB, and used 0.44% of a core, about half a minute later. That is over the 50 MB of an idle host; where it lies is not yet measured.

**What failed.**
- The bit-flip test passed at first, and a later run hit a blob file's footer, on which Pebble 2.1.7 panics. Half of the flips now
  aim at footers, and `internal/platform/database` checks them first. Pebble's rewriting of blob files seems, from its source, to have the
  same fault, so the store keeps code apart from what expires and never rewrites.
- A result whose `Before` differed from the store first condemned the store. But one bad host's witness, once logged, would
  then make the two good replicas destroy their state, again at each replay. It is now an alarm, and votes decide.

## A buffer before Pebble

The numbers above are from before this change. Half of an `Apply` went into Pebble's skip list, and every witness walked that and then opened a table in each level,
mostly to find nothing. Without a write-ahead log the memtable is only a buffer, so the store now has a better one of its own (`buffer.go`). Changes and
results stay in memory until a *spill*: at a sync, at 32 MiB, or when pruning or a scan needs them on disk. A spill is one sorted batch,
and a large one skips the memtable, which is now 4 MiB. What is durable, and the records' format, are as before. Reads first ask a Bloom filter
of all the store's keys (`filter.go`), then the buffer, then a cache of 32,768 keys.

CPU by profile, old and new side by side, on a replay of 320,000 `hot-pool` transactions into one store, with a `Get` for each
key that had not been written in the last second (6.7 a transaction):

| µs a transaction | `Get` | `Apply` and `Sync` | Flushes | Compactions |
|---|---|---|---|---|
| before | 61.5 | 17.3 | 5.7 | 9.0 |
| after | 9.6 | 12.6 | 4.4 | 3.3 |

`BenchmarkQuiet`, with four results in each `Apply`, went from 370-500 µs of CPU to 233, and from 69 allocations to 9. The buffer alone
gave only 250-325: most of the cost was the eight keys that each `Apply` compares with the disk, and compactions. The filter answers most of
the first, and lets compactions wait for twice as many tables. My first buffer also allocated anew after each spill, and won almost nothing for a hot group.

**Limits.** The filter gives up beyond about four million keys. After a restart it reads 65,536 keys at each sync, and is of no use until it has them all. A key
that is present but cold costs what it did, about 12 µs. `Apply` waits while a spill is built. Of five planted errors the tests caught three; `buffer_test.go` is for the other two.
[Later](the-busy-store.md), spills moved beside `Apply`, and the filter grew.
