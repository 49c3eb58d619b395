# The sequencers and history, with slack at 100,000 tx/s

Times are µs for each transaction. "Quiet" figures are three alternating runs on an EPYC with 32 cores. "Busy" figures are single runs on three cores of a shared Xeon.

## The rules

They took [10 µs on separate machines](log-pipeline.md), against a budget of 5, and only 5 to 6 on their benchmark. So we first made `BenchmarkSequencers` as cold as a network.
It now begins with a million senders in the table, sends chains of `After`, and sends its first half at a fixed rate. The stages then sleep between records, and wake on other cores. The old rules took 7.9 there, and 4.8 flat out (busy).

The rules mostly wait for memory. Their floor is about 0.7 µs of cache misses that overlap, and a prototype took 1.7. So each change has them read less, or overlap more misses.

| Change | Its part of the rules' profile, before and after (busy) |
|---|---|
| **The rules read no attempt's bytes.** The decoding stage hashes each attempt and note. A batch's hash covers those sums and the stamps, and the publishing stage copies the batch together (`entry.Draft`) | 1.6 to 0.5 |
| **Outlines.** The decoding stage lists the claims that can have a writer, a cache line each. The rules read about 400 bytes of claims in place of 1,400 | 0.5 to 0.3 |
| The decoding stage looks keys up in the old generation of writers, which never changes | all of the rules: 4.4 to 3.8 |
| Pending senders are in a table of their own, and pending attempts are smaller. New nonces are in a `flat.Table`, and the table's cache grows to a million lines | not separated from the noise |
| A generation is allocated in pages, so it never copies or clears 32 MB at once | not timed |

| Quiet | Before | After |
|---|---|---|
| **The rules, at 100,000 tx/s** | 7.1, 7.1, 5.7 | **4.7, 4.2, 4.3** |
| Decoding | 3.9, 3.7, 3.3 | 4.5, 4.2, 4.4 |
| Publishing | 3.5, 3.4, 2.7 | 2.2, 2.2, 2.2 |
| The relay's archive | 4.8, 4.6, 3.7 | 2.9, 2.5, 2.4 |
| Three sequencers and the benchmark's clients, in all | 137, 120, 99 | 97, 90, 92 |
| The rules, flat out | 4.8, 5.6, 5.2 | 4.0, 4.1, 3.9 |
| Thousand tx/s, flat out | 171, 147, 158 | 169, 166, 167 |

**We aimed at 2.5, and missed.** The rules do take 2.5 when they replay the same records beside nothing but the decoder (busy), and no record then takes over 5.4 ms.
We guessed that the rest comes from changing cores, and locked the rules to one thread. At 50,000 tx/s that gave 5.7, 5.3 and 5.8, for 5.0, 6.0 and 5.4 without, so it was not kept. Those runs had half as many transactions in a record, and shared their machine with a network.
The highest rate gained nothing that the noise does not cover: decoding is now as long as the rules. It could run on two goroutines.
**On separate machines** the leader's rules then took 5.7 µs on `steady`, and 7.8 and 6.1 on `peak`, where the earlier run's same counters gave 11.8. Those counters include the setup, idle time and reads. So the budget of 5 is not shown to be met.

The prototype hashed a batch in a later stage. We kept the hash in the rules, at the cost of encoding the stamps there, about 0.3 µs. So the head is still whole after every record, and reads and the check for a fork are as they were.

With the old hash put back, the golden log gave the same batches and replies, before and after delegations were added. The look-up in the old generation was among what that checked. Then the golden files were recorded again.

Publishing and the archive gained from four small changes, which were timed only together. A relay's settlements in memory share pages. A batch says once whether it has moves, where five loops had parsed every entry for that. Dropping a batch from memory no longer reads it. And the open index is in flat tables.

## What the leader sends

With six sequencers and `hot-pool` at 16,000 tx/s, the busiest sent 1,102 to 1,113 bytes a transaction (quiet). Before, two runs gave the same, and one gave 1,512.
The likely cause is that any follower that was 50 ms late got its own copy for 3 s, in case its carrier had failed. But it is usually the follower's own machine that has stalled.
It now returns to its carrier after 30 ms, and gets the 3 s only if it is soon late again. In the simulation, with one stall of 80 ms a second, the leader sent **4.40 copies of each record, and now 2.06.** A route that is really broken costs one more wait of 50 ms.

One host of each group held a connection to the leader, to report credits, and so did every host that was behind, to ask for the head. Followers now pass the reports on, and a host that is behind asks its relay like any other.
A host still asks all sequencers at its start, and when its relay gives no answer.
At 400 groups each of three sequencers then had about 530 connections. Hosts had learnt who leads from their own calls to the leader, so now none knew whom to avoid. A relay now names the leader with each head. That has not been counted again.

## What a sequencer keeps

**The log is still written twice,** in Raft's log and in the archive: 1,030 to 1,080 bytes for each transaction of `hot-pool` on each sequencer.
Longer runs report twice that or more. In a file that is used again, Linux counted 42,700 bytes for each synced write of 1,000, and in a new file 5,100. That matches the excess of about 45 KB for each sync.
Probably it counts a whole large folio of the page cache; we did not measure what reaches the device.
To write it once, the archive would have to be Raft's log with stamps beside it. But records hold refused submissions, IP addresses and the log's seed, which relays must not get, and a recovery reads the sequencers' archives. It would save about 3 µs and 600 bytes (*reasoned*), and was not built.

**The short tail, which the merge [left out](the-faster-design.md): a sequencer keeps two minutes** where history and two relays exist. At 100,000 tx/s that is 9 GB in place of 45, and 200 MB less of filters (*reasoned*). Nothing is pruned before history has sealed it, as before.
It costs more frequent pruning. In a run with 12 s of retention, pruning took two fifths of all CPU, and three fifths of that went on reading entries whose settlements state no inputs. Nearly all of those have none, which the index now notes. That gain was not timed.
It also makes sequencers spare a stopped group's entries after two minutes, and sparing is slow: with no hosts at all, the same run spared every entry, and lost its leader.

Other bounds at 100,000 tx/s, by arithmetic: the feed holds its 2.5 s, and a relay's window 1.9 s. Unfinished transactions crowd the log at about 110,000. A snapshot that takes over 4.6 s to save makes its sequencer refuse records.

## A zone returns

The scenario `lost-zone`, with the seed 4601 on three crowded cores, showed two causes for changes of leader.

| Seen | Mend |
|---|---|
| One turn of the leader's loop took 438 ms, and sent 3.5 MB to the two returning followers. In another run the leader fell silent at that moment, and was deposed. Raft's library sends a whole window at once, of up to 16 MB | `consensus/catchup.go` lets a follower gain 50 MB a second on the log, unless the quorum needs it ([left out of the merge](the-merges-tests.md#what-stays-out)) |
| The leader waited for 75 ms, and its followers for 51, 68, **12**, 56 and 58. It handed over to the lucky one | Most of the followers that work must be far quicker |

Our first guess was that followers seem quick because only a node that is held up probes its cores. So followers probed while their leader's probes were slow, and were judged by their worst of three.
That changed nothing: five hand-overs in each run. And with it, on a crowded machine, a starved leader once kept its role in the scenario `sick`. So it was taken out, and that scenario then passed, once, on a machine as crowded.

With the mends, one run had one hand-over. **It still failed,** on a machine with a load of over 100: a surviving host said that it was catching up, and a call waited for 7 s. Of three earlier runs, one had passed. The last run, without the probes and at a load of 70, passed with two hand-overs.

`go run ./lab/shocks -sequencers 6 -groups 4 -ceiling 11000 zone` ran on 20 of the quiet cores, at 7,700 tx/s, with the cut shortened to 14 s. We gave that ceiling, and did not measure it. "After" has both mends, and the locked thread.

| p99, ms | Before | After |
|---|---|---|
| In the second of the cut; the next | 394, 604, 530; at most 42 | 411, 436, 587; at most 32 |
| In the second of the return | 1,011, 220, 170 | 236, 226, 178 |
| In the next | 559, 129, 65 | 170, 47, 52 |
| The longest wait of the run | 1,425, 658, 582 | 1,658, 489, 696 |

**So the return still misses 150 ms,** for a second or two, and the gain is not shown beyond the noise. The returning zone shares the survivors' cores here. The wait of 1,658 ms was not traced.

**Open:** both returning followers catch up from the leader. At 100,000 tx/s, four copies of the log are all that a link of 200 MB a second carries, so they might never catch up (*reasoned*). They should fetch from a follower, or take turns.

## History

`BenchmarkHistory` has one node catch up with `peak`. On 8 quiet cores:

| | Before | After |
|---|---|---|
| Adding a block to its segment | 4.7, 5.2, 4.5 | 0.5, 0.5, 0.5 |
| Indexing and storing a segment | 2.1, 2.3, 2.1 | 1.5 and 0.8, in two stages |
| All CPU | 44, 50, 44 | 44, 45, 44 |
| Thousand tx/s | 166, 145, 163 | 170, 167, 173 |

The core that runs an entry now also compares, encodes and posts its record. Pages of the log are fetched while earlier ones are decoded. And 2 s of blocks may wait for a settlement at 100,000 tx/s, where 0.5 s could.

We had taken history's limit to be [100,000](history-at-100000.md), and expected a gain. But the old code did 160,000 here too, since **the cores are the limit:** about three fifths of the CPU is the EVM, and a seventh is zstd.
So this buys slack only on slower or more cores. Eight cores that take 57 µs, as the separate machines' did, would carry 140,000. These runs came before the index by address.

## Tests that were changed

`TestKeysWithOneHashKeepTheirOwnWriters` is now `TestKeysKeepTheirOwnValuesWhateverTheirHashes`, in `platform/flat`, and no longer checks a slot's size. Three planted changes follow the rules' new names.

## Review

The short tail lost no transaction. But other code took every archive to hold the whole retention, so the tail shortened the retention in four ways.

| Found | Mend |
|---|---|
| An emptied or damaged relay copied a sequencer's archive first. After both relays had been replaced, no node had the retention | A relay copies a ready relay first |
| Sequencers pruned at two minutes while both relays were down. History then had the only copy, which is one copy in a shared store | They keep the retention while no relay is ready, unless their disks are nearly full |
| The tail was chosen once, at the start, and outlasted the removal of the relays or of history | The list of nodes is looked at for each pruning. Only read |
| `weft group remove` went by the leader's pruning, so a group's old state would go after two minutes | It also waits for the retention. Seen to work in the runs below, but no test is long enough |

We first meant to demand that a relay *has* the blocks. But after both relays were emptied, a sequencer with one era more than their copy would then keep a whole retention, and no operator could end that.

**On real processes,** with three sequencers, two relays, a retention of 170 s and `hot-pool` at 300 tx/s:

- A group was down for 155 s. Sequencers pruned meanwhile, the leader stayed, and all 60,000 receipts were right. What sparing costs at a high rate was not tried.
- With history killed, a block that only the relays had gave the same receipts.
- An emptied relay began at block 750 before the mend, and at the other relay's 212 after it.
- Both relays were down for 145 s. Sequencers kept 170 s, and were back at two minutes 6 s after the relays' return. `weft verify` then found nothing.

`lost-zone` with the seed 4601 **failed again,** in one run on three cores at a load of 120. There was an election as the first zone returned, and three sends waited for 6 to 8 s as the second did.
The median of all calls rose from 40 to 700 ms then, which looks like starvation but does not prove it. Only promises of progress broke. The seed 4701 passed while the machine ran nothing but the scenarios.

**Only read, and found right:** `StandsAlone`; a draft's join and the reuse of its memory; the batch's hash, which covers the header, each stamp and each piece's sum; the secret seeds of all of `flat`'s users; history's encoders; the changed tests.

**Open, and only read:**

- If no relay answers and a sequencer says "pruned", a gateway asks history for all earlier outcomes from then on. Should history fail next, those get errors although they are within the retention. That was [bug 375](bug-374-racing-authorizations.md#bug-375-a-sequencers-pruned-was-remembered), and is fixed.
- A follower that got its backlog at once, because the quorum needed it, is still charged for those bytes. If it falls behind again within seconds, it waits that much longer, unless the quorum needs it again.
