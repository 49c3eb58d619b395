# A relay, when hundreds catch up

## The problem

A zone returned after 20 s, at 20,000 tx/s. Both surviving relays fell behind for over 49 s, and one took 3.4 GB.

By the code, three things fed each other. Each request that missed the window got a goroutine, which decoded a page of 2 MiB, so 400 of them shared the cores with the one that followed the log.
A host that waited 160 ms asked the next relay too. And the window held 48 MiB of decoded entries, so once the relay or its own hosts were a second late, they read the archive as well.

## The design

- **Readers of the archive take turns,** on a quarter of the cores. A turn lasts at least as long as its page takes at 100 MiB/s, or at 1.5 times the log's own rate if that is more. So cores, memory and bandwidth are bounded however many there are.
- **The reader that is furthest behind goes first,** and a page covers at most 16,384 positions. Readers then bunch up, and share a cache of decompressed batches. A group is in about 40% of the batches (*reasoned*), so without that 400 hosts would decompress the log 160 times. Measured, it was about twice. One turn in four is random, so that nobody starves.
- **A host that gets no turn within 100 ms gets an empty reply,** and asks the same relay again. An error or silence would send it to every other relay, and at last to the leader. The exception is a relay [whose reads hang](archive-in-segments.md#review).
- **The window is two seconds,** which is twice a long poll, within 384 MiB. Packed entries take about half the memory, so that holds at 100,000 tx/s.
- **An idle group never reads the archive.** The window remembers each group's last entry that it has dropped.

## Measurements

One relay without sockets, on four cores of a busy machine, at 50,000 tx/s of `peak`'s entries. 400 followers keep up, and 400 more return 10 s behind.

| | CPU of catching up, µs a transaction | The others' p99 for a reply |
|---|---|---|
| Each table remembers its last page | 17 | 6 ms |
| A shared cache of 2,048 index pages | 13 | 3 ms |

In the second run all had caught up after 12 s, at the bound on bytes. The other run's hosts were made slower, so its time does not compare.

A whole network, on a quiet machine with 32 cores: `peak` at 12,000 tx/s, 16 groups and two relays. One relay and one host of each group are killed for 12 s. Three alternating runs, with every receipt checked.
The newer commit also has other roles' changes, above all that only one replica runs an entry. So this is not the turns' own gain.

| | Before | After |
|---|---|---|
| Until all are ready, s | 10.0, 5.8, 5.6 | 2.1, 2.7, 2.1 |
| The surviving relay's CPU meanwhile, s | 6.6, 5.5, 5.2 | 1.2, 1.6, 1.1 |
| Its most memory, MB | 507, 504, 519 | 392, 389, 388 |
| Clients' p99 in the second of the return, ms | 792, 423, 256 | 136, 227, 183 |
| In the next second | 832, 397, 158 | 63, 68, 74 |

So the target of 150 ms was missed for one second in two of the runs. Seventeen processes start in that second, on the same cores.

The promises' scenarios `lost-zone`, `power`, `disks`, `flip-replace`, `slow-disks` and `stragglers` passed with the seed 7101, on four cores of a busy machine.
`history` failed twice there, because a returning group's backlog held others up for 5.4 and 7.2 s. Before the segments that wait was 4.6 s, which just passes, and with later changes to other roles it was 1.5 s. Those are single runs, and the cause was not found.

## Limits

The bound on bytes does not know the link. At 100,000 tx/s it is about 170 MB/s, which with the live traffic can fill a link of 200 for some seconds. A lower bound could leave hosts behind for ever, if one relay serves them all.
A returning zone has not been measured at 400 groups on separate machines.
