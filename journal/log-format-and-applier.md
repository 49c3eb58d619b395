# The record's format, and a pipelined applier

A prototype, which [has been built in](log-pipeline.md). Its patch, which `git show 43219764:journal/patches/p-log.patch` prints, applies to `d9dab741` and adds `lab/logproto` and `sequencer/flat`. Figures are per transaction, and are written `market` / `hot-pool`. They are measured unless they are marked *reasoned*.

## The problem, and the answer

At 100,000 tx/s the applier's serial loop may take 5 µs, and the leader may send 1,500 bytes. They take 11 to 16 µs and 3,500 bytes.

- **Keep the format plain, and compress each record with s2.** That takes it from about 1,070 bytes to 560 / 400. Our own tight encodings were larger and slower.
- **Encode an attempt once,** at its gateway or lane. Its *body* then goes unchanged into the record, the batch, the archive and each group's part. The rules add a *stamp* of about 25 bytes.
- **Leave only the rules in series,** on flat tables that compare whole keys. The loop then takes **1.7 / 1.4 µs** where it took 9.5 / 8.2, and the stages together pass over 400,000 tx/s. No sharding is needed.
- **Bodies need not bypass the leader.** With three sequencers they fit. With six they don't, but followers can pass records on, which is simpler.

## How it was measured

Records were captured from networks of 8 groups, two gateways and a lane, with `--rtt 2ms` and real Uniswap: about 120,000 transactions of each workload. They are joined into records of 50 to 75 submissions, as a leader would make at 100,000 tx/s.
For the applier they are repeated six times, with other senders and other hashed slots each time, on 400 groups and with a clock of 100,000 tx/s. A generation of writers then has about 390,000 keys.

There were two captures. **A** is from four shared cores, overloaded at 1,400 / 2,300 tx/s. **B** is from 32 idle cores at 10,000 tx/s. Times are of B: a thread's CPU time on an idle EPYC, with six programs at once on separate cores, as the median of three runs. The tables of encodings and of relays are of B too. Fields, logs, slices, replies, updates, batches and the profile are of A. Whole records' sizes, compressed or not, differ by under 10% between the two.

```sh
git apply journal/patches/p-log.patch
lab/logproto/capture.sh D 10000 12
lab/logproto/measure.sh D today; lab/logproto/measure.sh D changes  # all the times
D/logproto fields D/records-market/*.records $(cat D/market.start)   # or results, or encodings
D/logproto check D/market                                            # or tables, or forward
D/logproto apply D/market today cpu.prof
```

## Where the bytes go

| Today's record | 1,074 / 1,079 |
|---|---|
| Signed bytes; zeros in their calldata | 278 / 309; 118 / 139 |
| Claims, 11.1 / 9.6 of them | 516 / 428 |
| of which slots | 219 / 105 |
| hashes of code | 93 / 115 |
| other values | 87 / 85 |
| addresses | 67 / 80 |
| Hash, sender and nonce | 58 / 59 |
| Payer, tags and conditions | 47 / 54 |
| Settlement; its inputs, outputs and growth | 151 / 218; 32 / 50, 46 / 79, 16 / 32 |

The ancestry is only 3 / 0 bytes of a record, but 82 of each entry in a batch, and it is in each admission too. Replies take 181 / 157 bytes.
The floor is what can't be guessed: a signature, a hash, a sender, two checksums, a tag, two new slots and some amounts. That is about 250 bytes (*reasoned*).

## Encodings

| Encoding of a record | Bytes | µs to encode | µs to decode all of it |
|---|---|---|---|
| Today's | 1,062 / 1,055 | 0.7 / 0.5 | 2.9 / 2.5 |
| with s2 | 596 / 443 | +1.3 / 1.2 | +0.5 |
| *Plain:* no stamps' fields, payers once, short settlements | 980 / 964 | 0.7 / 0.6 | 1.4 / 1.1 |
| **with s2** | **559 / 401** | **+1.1 / 1.0** | **+0.4** |
| with zstd at its fastest | 542 / 369 | +5.7 / 4.4 | +0.6 |
| with a zstd stream across records | 427 / 318 | +4.4 / 3.8 | not timed |
| with runs of zeros squeezed out | 874 / 843 | 1.0 / 0.9 | 1.4 |
| with references to addresses and words that the body already has, as in its calldata | 906 / 838 | 2.2 / 1.5 | 1.4 / 1.3 |
| *Tight:* both of those | 800 / 718 | 2.4 / 1.7 | 1.5 / 1.2 |
| without the hash | 767 / 685 | 2.3 / 1.6 | 2.8 / 2.7 |
| with numbers for code | 721 / 629 | 2.4 / 1.6 | 1.4 / 1.3 |
| with a dictionary of each record's words | 670 / 578 | 2.2 / 1.4 | 1.4 / 1.2 |
| with a fixed dictionary of 4,096 words, from the run's first fifth | 581 / 575 | 1.8 / 1.4 | 1.5 / 1.3 |
| with s2 | 552 / 387 | +1.0 / 0.9 | +0.3 |

- **Repeats are between transactions, not within one:** the same contracts, code hashes, proxies' slots and calldata. s2 finds those, in the signed bytes too, and needs no state between records.
- With submissions shuffled over the whole run, s2 gives 588 / 444 bytes by 50, and 698 / 552 by 5. **Plan with 590.** These networks had 1,000 contracts, so 60,000 will compress a little worse.
- s2 for each request, at its gateway, gave 659 / 490, and requests shrink as gateways are added.
- A dictionary that lasts must be versioned, sent to every reader and kept as long as the archive. It still loses to s2.
- Settlements already give only the inputs that have a writer. Giving only changed outputs saves **nothing**: 46.1 of 46.1 bytes, and 77.9 of 77.9. Inputs and outputs as differences from the witness and the input save 20 / 53 bytes before compression, but then no settlement can be read without its entry. Not taken.
- The hash stays in the body. Without it, every reader pays for a Keccak, which costs as much as all the other decoding.

### What the leader sends (*reasoned* from those sizes)

| Sequencers | Records | With replies, about 100 |
|---|---|---|
| Three | 2 × 400 to 590 | **900 to 1,280** |
| Six | 5 × 400 to 590 | 2,100 to 3,050; 1,700 at best with a zstd stream |
| Six, and the leader sends to two followers, which pass records on | 2 × 400 to 590 | 900 to 1,280 |
| Six, and bodies bypass the leader | 5 × about 150 | 850 |

Six direct copies fit up to about 50,000 tx/s. Beyond that, pass Raft's appends on through one follower in each other zone, and send them directly when that fails. A quorum of four then waits for one more hop inside a zone, and Raft's safety is untouched.
Bypassing needs a store of bodies, its repair and its pruning, and a second quorum behind the word *saved*. Don't build it.

**This leaves no room for updates.** They are 156 / 194 bytes for each reader, so ten readers cost more than the records. Followers or relays must serve them, and the leader's own relay must serve nobody. A follower hears of a commit half a round trip later, so watch the voids.

### What relays send, with 400 groups

| To one replica of each participant | Bytes | With s2 for each reply, every 5 ms |
|---|---|---|
| Today's entries and settlements, without outputs | 2,411 / 3,787 | |
| Bodies, stamps and notes, cut from the batch | 2,165 / 3,382 | 1,067 / 1,381 |
| Slices: the group's writes and logs, with hash, sender and verdict | 492 / 696 | 314 / 404 |

Cutting a batch into its groups' parts takes **0.6 / 0.7 µs,** where decoding and encoding again takes 3.2 / 3.7. s2 of the parts adds 2.3 / 3.3, which divides by group, and s2 of the batch for the archive 1.2 / 1.1. The busiest group gets 220 / 164 compressed bytes.

The budget is 3,000 bytes for all three replicas. One runner and two slices take 1,700 / 2,200 with s2, and 3,150 / 4,800 without it. Three whole copies take 3,200 / 4,100 even with s2. So both slices and s2 are needed.

Slices from the log need the logs in each settlement. Those are 294 / 407 bytes as they are, 187 / 261 without leading zeros, and **81 / 75 in a compressed record.** The writes add nothing, since the body has the keys and the settlement has the values.
The leader of three then sends 1,050 to 1,440 bytes, which fits with little slack. To cut a slice, a relay must walk the body's claims, as a preparer does.

## The applier

In today's loop, on A's `market`, the rules are 51% of the time (finding writers 19, stamping 9, settling 7). Decoding is 22%, the feed 9, sealing 8, prefetching 4 and the relay's append 4. A leader does its decoding elsewhere.
The benchmark leaves out counters, the memo, reads, snapshots of the machine and the sending of replies.

| Variant | The loop's µs on `market` (range) | On `hot-pool` | Thousand tx/s |
|---|---|---|---|
| `today`, as a follower | 9.5 (8.6–9.6) | 8.2 (7.3–8.2) | 100 / 113 |
| `decode`: only decoding ahead, as on a leader today | 7.8 (7.3–8.4) | 6.5 (6.4–6.9) | 119 / 138 |
| `writers`: only flat writers | 9.2 (8.8–10.3) | 7.8 (7.3–8.0) | 102 / 118 |
| `senders`: only flat senders, all in memory | 9.3 (8.9–9.7) | 7.8 (7.1–7.8) | 101 / 119 |
| `behind`: only sealing, the relay and the feed behind | 7.0 (5.7–7.3) | 6.1 (6.1–6.4) | 136 / 154 |
| `decode+writers` | 6.2 (5.9–6.9) | 5.7 (5.3–6.7) | 148 / 156 |
| `decode+hash+writers`: and keys hashed ahead, and prefetched | 6.7 (6.4–6.9) | 6.2 (5.9–6.3) | 136 / 142 |
| `decode+hash+writers+senders+behind`: all five | 3.8 (3.6–4.0) | 3.3 (3.2–3.5) | 244 / 274 |
| `flat+serial`: the new format and machine, all on one goroutine | 4.0 (3.6–4.5) | 4.0 (3.2–5.1) | 249 / 250 |
| `flat+notouch`: in four stages, without prefetching | 1.9 (1.8–2.0) | 1.8 (1.8–1.9) | 480 / 464 |
| **`flat`: in four stages** | **1.7 (1.7–2.0)** | **1.4 (1.3–1.5)** | **443 / 580** |
| `flat+wide`: with three preparers | 1.5 (1.4–1.9) | 1.5 (1.3–1.6) | 630 / 597 |

Beside that loop, preparing takes 1.9 / 1.5 µs with s2, sealing 0.5 and the feed 1.0. The whole process takes 6.4 / 5.5 µs, where it took 13.1 / 11.9. Its longest step was 0.6 ms, but for one of 7; today's is 4 to 10.

**Double these figures for a real leader** (*reasoned*): one took 16 µs on a busy virtual machine, where this benchmark takes 7 to 8. So the five changes to today's machine would miss the budget, and the new machine meets it.
Flat writers, flat senders and hashing ahead each gain no more than the noise by themselves.

`logproto check` shows that the new machine gives today's entries, settlements, statuses and teams' accounts, for all 1.47 million entries of A. Those include voids, retries and five kinds of refusal.

**The floor is about 0.7 µs** (*reasoned*). A transaction of `market` touches about 40 cache lines: 16 of the two indices, 8 slots, and 16 that another core has prepared. At 100 ns each and ten at once that is 0.4 µs, and the instructions add 0.3. We stopped there, since the loop is far within its budget.

### What a collision may do

A collision may cost a probe, and nothing else. If two keys shared a writer, an entry would be stamped with a writer that has no such output. If one key evicted another, an old witness would pass as exact.

| The writers alone (`logproto tables`) | µs |
|---|---|
| Go's maps, as today | 1.55 / 1.09 |
| Flat, with whole keys, hashed ahead | 0.79 / 0.51 |
| **and with a pass that loads the record's lines first** | **0.54 / 0.38** |
| The same, with a keyed 128-bit digest in place of the key | 0.57 / 0.36 |

A slot with the whole key, its position, lead, heat and time takes exactly 64 bytes. The hash then only says where to look. So each process has its own random seed, which no client can aim at, and the hash is no part of the rules.
A 64-bit digest in place of the key would collide about once a year (*reasoned*: 800,000 lookups a second among 800,000 keys). A 128-bit one is safe only with a secret that all sequencers share, and gains nothing.

## Wrong guesses

- We expected a hand-made format to win, with s2 only as a yardstick. It lost on both bytes and time, even to s2 of today's format.
- We expected the settlement to repeat its attempt. It repeats only the sender and nonce.
- We expected the map of writers to be most of the gain. No single change to today's machine gains even a third. Making entries, and encoding them again, is spread over all of it.
- Our branch-free prefetch took an empty index word for a match whenever a hash's top half was zero. At this rate that would crash a sequencer every hour or so. Test it.

## The design to build

**Formats** (`body.go`, `record.go` and `behind.go` in the patch; leave out the codec's switches).

| Part | Holds |
|---|---|
| Body | Hash, sender, nonce, gas and log claims, signed bytes, claims. An `AsOf` is a distance from the newest. No group, writer or lead |
| Note | Verdict, gas, answerer, checksums, inputs, and last the outputs, so that a relay can cut them off. Logs would follow |
| Request | Today's rare fields, its payers once, settlements, submissions. A settlement is a position, four bytes that check sender and nonce, bytes added and cleared, contracts created, and a note |
| Record | Today's header, uncompressed, since `RulesOf` reads it and its seed is secret. Then s2 of the requests as they came. The leader compresses once, for its disk and all followers |
| Stamp | Participants, first log, payer, `NoDeploy`, `Previous`, and each writer as a distance, with its lead |
| Batch | A header with the only ancestry. For each entry its stamp, its claims' groups and its body. For each settlement its entry's participants, position, source and note. Then the hash. It is 968 / 964 bytes, or 532 / 392 with s2; today's is 1,110 |
| Reply | The head once, and a status, position and stamp for each submission: 24 / 28 bytes |

Hashes cover uncompressed bytes, so s2's output may differ between builds. Check `s2.DecodedLen` against a limit first. Relays append a compressed batch as it came, and give a host a block's header only once.

**Stages,** joined by bounded channels that carry one reused job for each record. Each stage is a plain function, so the simulation calls them in turn.

1. **Prepare,** on one or two goroutines (`prepare.go`). Decompress and parse into flat arrays. Hash keys and senders, find groups, and drop claims that the rules never look at. Look code up: that set only grows, so a hit is final, and the rules check a miss again. This can start before the commit.
2. **Rules** (`rules.go`, `sequencer/flat`). Two generations of writers, each an index over dense slots. One slot for each sender. Attempts in a slab, found by a ring of positions. The loop writes stamps, and makes no `entry.Entry`.
3. **Seal.** Join the batch, hash it, check the record's `Derived`, note the witness, and append to the relay. Only then reply. Answers to reads and snapshots must pass through this queue too, or they could show a batch that the check then rejects.
4. **Feed.** Encode one page of updates for each batch, with tags under a seed that is derived from the log's. Number pages by `Seq`, so that a reader can change servers. The prototype also keeps the changed nonces here.

**The prototype lacks these,** and none is in its times:

- Malformed bytes make it panic. Every sequencer must refuse the same malformed request, and the leader should parse a request before proposing it.
- Moves. Groups are found ahead, so the rules must find them again if the placement has changed since.
- Senders on disk. It keeps all in memory. A preparer can read the table's runs for a sender, and the rules use that only if memory has none. So evict a sender only once its nonce is in a run that every job under way has seen.
- Snapshots. The old generation's slots can be written as they are, but the next turn then needs a third table.
- An attempt keeps its whole record alive. Copy its body out when it is void, or has outlived a generation, and count those bytes.
- `Outputs`, `Orphans`, the details of refusals, and the feed's rare news. No capture had `Stale`, `UnknownCode`, `Inexact`, `Duplicate`, `Full` or `Revoked`, so those branches have never run.
- A key's heat is taken at its write, not at the batch's end. That changes only a hint.
