# The rest of the standard, and large replies

We compared Weft's methods with the list in ethereum/execution-apis. All figures here are from three shared cores of a busy machine, over loopback, with the range of up to three tries.

## Methods

| Added | Small | Large | Bounded and charged as |
|---|---|---|---|
| `eth_getHeaderBy…`, `debug_getRawHeader` | 1.5 to 2.9 ms | The same for 799 transactions | One question to a relay, and none to a host |
| `debug_getRawBlock` | 2.5 to 7.6 | 7 to 11 | A full block |
| `debug_getRawReceipts` | 2.1 to 3.7 | 80 to 93 | A block's receipts, which took 99 to 112. The bytes are the leaves of [checkpoints](checkpoints.md) |
| `debug_getRawTransaction`, and by block and index | 2.1 to 2.7 | | A lookup |
| `eth_getStorageValues` | 1.7 to 2.4 | 8 to 10 for 1,024 slots, the most | A call's keys |
| `txpool_status`; `txpool_content` | 0.9 to 1.8 | 2 to 3; 19 to 22, for 1,000 transactions | See below |
| `eth_config`, `eth_baseFee`, `debug_getBadBlocks` | 1.4 to 2.1 | | Constants |

`txpool_` shows a client only its own transactions. Weft has no public pool, so nobody can trade ahead of another's transaction, and these methods must not change that.
A listing walks every job on the pool's loops. A client's debt would allow it a whole core, which is a whole loop. So all clients share one turn, which rests 50 times as long as the walk took.

Left out: `eth_getProof` and block access lists, for which there is no data; and `eth_capabilities`, since the oldest state differs from group to group and history can have gaps.

The error for pruned state named two positions, where the client had asked for a block. It now names that block and the oldest that the group has, and says that archive hosts keep all old state.

## Streaming

Nothing bounds a block, and a block is the least that an indexer asks for ([bug 91](bug-91-a-block-that-fits-in-no-reply.md)).

| Option | Verdict |
|---|---|
| Always stream | An ordinary block would lose its one request for all signed bytes, and an error in the middle could only be a closed connection |
| **Try the whole reply, and stream if that is too large** | Built. Ordinary replies are made as before. A large one wastes the first try, which the client pays for |
| Stream on WebSockets too | A message can't be interleaved, so every receipt on that connection would wait. go-ethereum's client takes no message over 32 MiB anyway |

A call leaves a mark in its reply, and the parts are made while the reply is written. So it works within a batch, as Subsquid needs. Each part has its own room, time and charge, and holds no turn while the client reads.
The number of transactions in a part doubles or halves with their size. If a later part fails, the gateway hangs up, so no client can take a part for the whole.
Only listed methods may stream. Otherwise a method that calls one of them for a piece of its result would be answered with that piece.

A block with 184,000 logs gave its 70 MB of receipts in 1.3 and 2.6 s, and its logs in 1.5 and 1.6 s.

One transaction's call trace can be too large as well ([bug 245](bug-245-a-trace-stops-indexers.md)), and go-ethereum's tracer holds all of it until the end.

| Option | Verdict |
|---|---|
| Write to the client from within the run | A slow reader would hold a core of the slow class, and the run's memory |
| Give go-ethereum's tracer short stand-ins for the data, and fill those in | It would serve the flat tracer too. But 140,000 empty calls, or a deep nest, are too large without any data |
| **A tracer that writes as it goes, and keeps one window of the text. Each part runs the transaction again** | Built, for `callTracer`. It agrees with go-ethereum's on 300 random programs |

| Calls, and the input of each | The trace | Time |
|---|---|---|
| 90 of 100 kB, as in the bug's report | 18 MB | 0.2 s |
| 100,000 of nothing | 17 MB | 3.4 s |
| 200 of 1 MB | 400 MB | 3.5 s |

A trace ends at 512 MiB, which is the most that Node.js can hold in a string. Gas allows 200 GB, so whoever wants to can still stop those tools, and bug 245 stays open for that.

Subsquid, asked for all logs, receipts and call traces, indexed a chain with that first trace and 440,000 logs in a few blocks, and missed none. Ponder was not tried on such a chain.

## Compression

3.4 MB of a block's receipts, in pieces of 256 KiB. Their logs were much alike, so real ones will shrink less.

| gzip | ns a byte | Bytes | A slow client holds |
|---|---|---|---|
| Go's own, default level | 10.4 | 183,000 | The compressor's tables |
| klauspost/compress, level 5 | 3.9 | 198,000 | The same |
| Level 1 | 2.1 | 225,000 | The same |
| **Stateless** | 2.7 | 232,000 | One compressed piece |

Building such a reply is charged 8 ns a byte, and compression is charged by its time. Over loopback that reply took 111 to 125 ms in place of 99 to 112.
Most HTTP libraries ask for gzip by themselves, so replies under 64 KiB are left alone: an ordinary receipt or call costs what it did. Nor are filters' polls compressed, whose promise rests on holding back their last byte.

## Review

**`txpool_content` showed strangers' transactions** to a client without a key, if they had its IP address: behind one router, or behind a proxy that is not listed as trusted, where that is everybody.
The two methods that list transactions now need a key. `txpool_status` still counts by address. `TestAClientSeesOnlyItsOwnUnfinishedTransactions` moved to `ops/teamadmin`, whose tests have keys, and also demands that refusal.

Streams and compression were only read. A reply that is cut off lacks its last chunk, its gzip trailer and its closing brace, so it can't pass for whole even through a proxy that speaks HTTP/1.0.
