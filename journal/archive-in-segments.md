# The archive in segments, and parts that are not decoded

## The problem

Every sequencer and relay decoded each batch, encoded each entry again, and gave Pebble about six keys for it, two of them random. That took 16 µs a transaction on each copy, 5 to 7 of them in one loop.
Then each entry was encoded once more for every host, with its block's ancestry. Relays sent 8,300 bytes a transaction, and the budget for 100,000 tx/s is 3,000.

**The floor** (*reasoned*) is about 2.5 µs and 680 bytes on each copy: 1.1 µs of s2, 0.4 to hand 575 bytes to the kernel, and two cache misses and a sort for the indexes, which take about 100 bytes.

## The design

- **Batches are appended to segment files,** compressed, each in a frame with a checksum. A batch is compressed once, for the disk and for all who tail it, and a separate relay stores the bytes that it got.
- **A segment's index is in memory, and is written once** when the segment ends: four sorted tables, of hashes, senders, groups and settlements. Bloom filters and each page's first row stay in memory, so a lookup reads one page of each segment that has the key.
- **Pebble stays as the catalog,** with three keys for a batch and none for an entry, unless that is void. It keeps what it kept before: blocks, code, nonces, placements, tenures, old hashes and spared entries. So sparing, seeding and most of pruning are unchanged.
- **The catalog is the commit point.** It says how long each segment is. Bytes beyond that are a torn tail, and bytes that are missing before it are damage, so nothing has to be guessed. Pebble flushes when it likes, so its disk is wrapped: creating a table first syncs the segments.
- **No byte is ever changed.** A process never appends to an earlier process's file. So a hard link is a copy, for peers and for a recovery.
- **Each checksum covers a random salt that only the catalog has.** A file of the same name from another archive is then damage, which for Pebble's blob files took a guard of its own.
- **Appending does not touch the disk.** Frames wait in memory, up to 64 MiB, as they did in Pebble's memtables. So lookups go on while the disk is full or slow.
- **Follow cuts a group's part from the packed batches,** outside the lock, and compresses it from 2 KiB on. Only `Known` needs entries decoded, so a host now asks for it. A settlement names its groups, so it wakes only their polls.
- **The leader's relay is asked last.** Its replies say that it leads, so hosts need not ask anybody.

The first release's archives are converted when they are opened (`logstore/version1.go`). The conversion appends as usual, so after a crash it goes on where the segments end.

## What it gained

`peak` at 30,000 tx/s offered, which saturated it: 8 groups, two relays, `--rtt 2ms`, a quiet machine with 32 cores, three alternating runs. All three replicas still took whole entries. One new run lost a sixth of its time to other tenants, and is in brackets.
These two commits also differ in [history's changes](history-at-100000.md), which touch neither role. The leader's relay served no host in either.

| For each transaction | Before | After |
|---|---|---|
| Two relays' CPU, µs | 91, 83, 93 | 50, (73), 56 |
| Their bytes sent | 6,389, 7,860, 6,709 | 2,578, (3,429), 3,393 |
| Their bytes written | 1,863, 1,803, 1,949 | 1,077, (1,060), 1,065 |
| Three sequencers' CPU, µs | 238, 192, 217 | 173, (244), 175 |
| Their bytes sent | 6,666, 5,380, 6,578 | 4,573, (4,071), 4,044 |
| The network's tx/s | 17,300, 16,653, 15,102 | 19,172, (8,495), 16,610 |

So the sequencers, which only store and pass on batches, show the archive's own gain: about 14 µs on each copy. The relays gain about 5 more each from not encoding. The network's rate is within the noise. Runs this short neither seal a segment nor compact, which favours both sides.

**One relay alone,** in one process without sockets, on four cores of a busy machine: `peak`'s real entries, spread over 400 groups, in batches of 50, with one follower for each group. It took 100,000 tx/s with 23 µs of CPU each, of which 3.6 was the disk in memory. It sent **940 bytes** a transaction. A batch is 1,090 bytes a transaction, or 575 compressed.

| Part, in that run | µs |
|---|---|
| s2 of the parts; cutting them | 3.7; 1.2 |
| `Known`, when every follower asks for it | 1.9 |
| The open index; sealing it | 2.3; 0.9 |
| s2 of the batches | 2.1 |
| Adding to the window; dropping from it | 1.4; 0.6 |

The archive's loop took 6.6 µs. With compression moved ahead of it, two runs at half that rate gave 6.2 and 4.5. That machine's times are about twice a quiet one's.

## What it cost

With 500,000 entries on a real disk, one run each on a busy machine:

| A random lookup, µs | The release | Now |
|---|---|---|
| A transaction by its hash; an unknown hash | 149; 2 | 57; 3 |
| A sender's nonce | 130 | 33 |
| A block of 6,000 entries | 36,500 | 14,400 |
| **One entry by its position** | **41** | **77** |

- One entry now costs its whole batch's decompression.
- **Tiny batches compress badly.** A single sequencer without round trips, at 3,500 tx/s, stored 1,420 bytes a transaction. Frames of several batches would mend that, but relays could then not store what they get.
- A hash or a sender is looked for in every segment: 130 at 100,000 tx/s, where there were 9 eras. The filters and first rows take about 4 bytes an entry, which is 270 MB at that rate (*reasoned*), and grow with the retention.
- **Damage in a segment that a crash left unsealed loses that segment's index,** and so does a damaged batch of the first release. Its other batches can still be read. But lookups by hash and sender fail, and pruning waits, until another relay gives a copy. A clean stop seals everything.

## Not taken

These were only reasoned about.

| Option | Why not |
|---|---|
| Write each segment whole, at each flush | No torn tails, but 17,000 files a day on an idle network |
| Indexes as Pebble tables, ingested | Scrubbing would come free. But an ingestion is durable before the memtable is, which gives two commit points, and the open segment needs its own index anyway |
| No Pebble at all | Nonces and code are random keys that last for ever, which is what Pebble is for |
| **A short tail on sequencers, where there are relays** | It can't be as safe. The archives are the only copies of unsealed blocks, spared entries and code, and a network may have one relay. It would save disk space and about 2 µs, but no write: relays tail the sequencers, and a sequencer may drop Raft records only once its archive is durable |

## Bug 353: a catalog's marker could outlive its name

The conversion's test cuts the power before every write, and lets a random part of what was not synced survive. One such disk had Pebble's marker of a new manifest, but not the manifest's name, and would not open. Pebble syncs the folder only after it has made both.
That could strike any database at any start, on a file system that reorders a folder's changes. `database.Options` now syncs the folder first. `TestTheFirstReleasesArchiveOpensWholeThoughPowerFailsAtAnyStep` found it.

## Tests that were replaced

| Test | What became of it |
|---|---|
| `TestSievesHoldEveryHashFromTheirStartAndFewOthers` | Deleted with the sieves. `check` finds every hash in open and sealed segments |
| `TestAnotherKeysValueIsDamage` | Its entry is now a spared one. Its batch is in `TestAFileThatIsMissingShortOrAnothersIsNamedAsDamaged` |
| `TestAnEntryOfAnotherShapeIsReportedAndIsNoDamage` | Plants the other shape in a frame |
| `TestPagesEndWhateverMakesEntriesLarge` | Measures pages before compression |
| `TestFollowersGetTheSettlementsThatTheyLack` | Demands that a settlement wakes the poll, where it demanded that the poll never sleeps |
| Those that damaged or removed `.blob` files | Do that to `.seg` files, in place of those or besides |
| `TestASurvivorWithADamagedArchiveStillGivesItsRaftLog` | It assumed that it would end before the sequencer's first snapshot, after 20 s, and failed on a busy machine. It now holds that snapshot back, and demands the same |

## Review

Three faults were found and mended. Each test fails without its mend.

| Fault | Mend | Test |
|---|---|---|
| **One read that failed with `EIO` during the conversion lost a batch for good.** It counted as damage, and the old tables were then deleted | The conversion stops, and goes on at the next start. So a node with a lasting bad sector there now needs its disk emptied | `TestAReadErrorThatPassesCostsTheConversionNoBatch` fails each read in turn |
| **A relay whose reads hung kept the hosts that were behind.** [Without a turn](catching-up.md) they got empty replies, and never asked another relay. Below eight cores one hanging read was enough | A poll without a turn fails once every turn's read has lasted 400 ms | `TestHostsThatAreBehindLeaveARelayWhoseReadsHang` |
| A checkpoint waited for ever if a sync failed during its flush | It ends with that failure | `TestACheckpointEndsIfASyncFailsDuringIt` |

**On real processes,** the release ran 75,000 transactions and was killed. Its four archives were then converted through eight kills. Under load, with 40 s of retention, a relay and two sequencers were wiped and copied a peer's archive, and all nodes were killed at once. `weft verify` found no mismatch in 389,772 positions.
A new test takes checkpoints beside appending, sealing and pruning, and found nothing.

**Planted faults.** The tests of power loss notice a missing sync of a segment or of an index, a catalog that flushes before its segments, and pruned files that are deleted too early. They pass without either sync of the folder, since Pebble syncs the same folder before it commits.
In the promises' runs, relays reported missing files as they lost power. The test's disk was replacing their folders while they could still open files, which it now prevents.

A recovery from survivors, and spared entries, were only read and covered by the existing tests. The changed tests that were read, of the relay and history, are as strict as before.

## An idle archive's files

On the faster design an idle relay gained a table file every 5 s, and had 480 after 40 minutes. The merged archive does not.
The faster design kept batches' hashes in rising order, behind the code. Each flush then wrote a table that overlapped no other, and so gave Pebble no reason to compact.
The merge took the third release's table, whose newest hashes sort next to the head. With the faster design's keys put back, `TestAnIdleArchiveGainsNoFiles` has 168 files after 160 flushes, and otherwise 16.
Its first form passed with either, since the tests' log brings code now and then, which made the tables overlap.

Every role's folder was also counted each minute on idle networks of real processes, for twelve minutes with a retention of 20 s, and for as long with one of ten minutes.
Only history's segments grew, by one for each interval of sealing.

## Bug 362: damage in an unsealed segment

A start after a crash builds the index of an unsealed segment from its batches. So damage there stopped look-ups and pruning until another relay gave a copy, which a network with one sequencer and no relay never gets.
The third release kept its index apart from the batches, and did not have this.

| Option | |
|---|---|
| Index the sound batches | Few answers would be safe: any hash may have a later attempt in the lost batch, and so may any sender. Pruning would then store a nonce that is too low, for ever |
| Take the batch from the Raft log or from history | The Raft log may have been cut, and history may lack the block, or be absent |
| Write the index's rows to a second file as they come | It is smaller, but a new format, with work for each entry. And the batch stays lost |
| **Write the unsealed segment twice** | Chosen, and the only one that was built. It needs no new format, and gives the batch back too |

**Fix.** Where the network has only one archive, an unsealed segment has a *second copy*: a file with the same bytes, which is synced with the first, and deleted once the seal is durable.
A start that finds the segment damaged puts a whole second copy in its place. If both are damaged, it reports that as before. Other networks write no second copy, since they copy a damaged archive from another relay.
The lone sequencer writes its batches twice, and needs up to 256 MiB more for each unsealed segment. What that costs in rate was not measured.

**Tests.** `go test ./internal/relay/... -run 'OnlyArchive|SecondCopy'`. The marked test asked only that sound batches be found. Its replacement demands every answer.
