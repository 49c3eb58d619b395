# History at 100,000 tx/s

## The problem

One history node must keep up with 100,000 tx/s on 8 cores, which allows 80 µs a transaction in all, and 10 in any one goroutine. It cost 39 µs on `hot-pool`, and 54 to 61 on `peak`.
Only the runs were parallel. One goroutine prepared, compared, encoded and compressed every record, and the runs waited for it. It also took more cores only as it fell behind: five needed a lag of 24 blocks.

| Part, on `peak` | Share of CPU |
|---|---|
| Running the entry | 66% |
| zstd | 13% |
| Decoding batches | 4% |
| Encoding records, and posting their terms | 3.5% |
| Sorting and writing the index, with a radix sort | 3.5% |

**The floor of 10 µs assumes that history runs nothing.** But events are not in the log, and history's run is what lets it seal a receipt without any host. So its floor is one run and about 10 µs.

## What changed

- Pages are compressed in the background, four at once.
- Decoding, finding inputs, making records and comparing them are divided among cores.
- A block gets a core for each 2,000 entries, before any lag. A light network still uses one.
- Postings are sorted by radix.

The format is unchanged. A record is an `entry.Entry` in MessagePack, so it does not depend on the batch's format.

## Measurements

A history node on 8 cores of a quiet machine caught up with 264,000 transactions of `peak` at **96,000, 103,100 and 101,300 tx/s,** with 54 to 56 µs each. The old code's three runs passed their time limit before they gave a figure, so the gain is not known.
Under saturating load the CPU was the same before and after: 59, 54 and 61 µs, against 56, 59 and a disturbed 69.

That is 5.5 cores, and no slack. The runs still waited while a block's records were encoded, which under saturating load took about 6.5 µs each, waits for cores and compressors included.
So a block is now encoded while the next one runs. That change, and the one below, came after those runs, and the rate has not been measured again.

## Compressing records

20,000 records of `peak`, of 1,521 bytes each, three runs on a busy machine:

| | Bytes | µs |
|---|---|---|
| zstd at its fastest | 487 | 11.6 to 11.8 |
| **without entropy coding of literals** | **487** | **8.4 to 9.0** |
| s2's better mode | 528 | 4.8 to 5.5 |
| s2 | 537 | 2.4 to 2.7 |

At 100,000 tx/s, s2 would save half a core, and add 430 GB a day to what is kept for ever. So zstd stays.

## Each loop

At 100,000 tx/s a loop has 10 µs for each transaction, and `peak` makes 51 MB/s of segments. The writer's stages are from [runs on separate machines](runs-with-the-short-path.md): their busy shares, divided by the rate.
The rest are three runs on two cores of a busy machine, with 20,000 sealed records of `peak`. No run has carried 100,000 tx/s, and the runs on separate machines had only one history node.

| Loop | `hot-pool` at 63,600 tx/s | `peak` |
|---|---|---|
| Running a block, by the clock | 3.9 µs, on four cores | 11.6 µs at 29,200 tx/s, on two cores. At the target a block gets six |
| Filling, indexing and storing a segment | 0.8, 1.9 and 0.9 µs | 0.7, 1.4 and 1.4 µs |
| Merging indexes and reading them back | | 0.9 µs for each level. The loop for small indexes has four levels |
| Another node's copying, with a round trip of 2 ms | | 117 to 122 MB/s |
| The same with 10 ms, and with 20 ms | | 60 to 63 MB/s, and **33 to 37 MB/s** |

So within one region no loop that sealing or pruning waits for should be half busy. The loop that follows the log has no meter: fetching and assembling took under a tenth of the node's CPU in a profile.

- Between regions the copy falls behind, since it has only 1 MiB in flight. With 4 MiB it made 73 to 81 MB/s at 20 ms, and 125 to 137 at 2 ms. That was not taken, since it is untried on narrow links, where the nodes' other calls would wait behind four times as many bytes.
- The scrub reads 10 MB/s, so above about 20,000 tx/s the store grows faster than it is scrubbed. Pruning reads segments back by itself, and does not wait for the scrub.

## Not taken

Taking receipts from hosts, checked against the settlements, would save two thirds (*reasoned*). But sealing, and so pruning, would need a second way for groups that are down, and history would no longer be an independent computation.
