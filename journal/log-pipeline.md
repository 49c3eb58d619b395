# The log's format and pipeline, as built

[The prototype](log-format-and-applier.md) chose the design. This page says what was built, where that differs, and what it gained. Figures are for each transaction.

## The problem

At 100,000 tx/s the applier may take 5 µs in series, and a leader of three sequencers may send 1,500 bytes. They took 16 µs and 3,500 bytes.
The prototype's rules took 1.7 µs in a program of their own, against a floor of about 0.7.

## What was built

- **An attempt is encoded once,** by its gateway or lane (`SubmitRequest.Pack`). The leader joins the requests without decoding their attempts, and compresses them with s2. The same bytes go into the batch, with a stamp after them (`entry.PackedBatch`).
- **A batch and a reply give their block's ancestry once.**
- **Three stages:** decode, rules and publish (`sequencer/pipeline.go`). A short record that finds the pipeline empty goes through all three on one goroutine, so a quiet log wakes no more goroutines than before.
- **Writers are in flat tables** (`order/generation.go`).
- **Proposals gather by load** (`sequencer/gather.go`).

## Results

`go test ./lab/workload -run '^$' -bench Sequencers -benchtime 1500000x` runs `peak` on real bytecode with a million senders. Eight clients then submit and settle those attempts as fast as they can, on three sequencers with Raft, TLS, fsync and their relays' archives, for 400 groups.
Everything is in one process, and nobody reads the relays or the feed. These are three runs each, in turn, on an EPYC with 32 cores. Other tenants took some of its time in the last round.

| Step | Thousand tx/s | µs in series |
|---|---|---|
| Before, but with the new feed and archive | 58, 64, 53 | 17.3, 15.5, 18.7 |
| The format, the pipeline and flat writers | 93, 157, 142 | 10.5, 6.2, 6.9 |
| Hardly any new memory in the rules | 172, 192, 159 | 5.6, 4.9, 5.9 |

Beside the rules, decoding takes 3.0 to 3.5 µs, publishing 2.3 to 3.0, Raft's loop with s2 3.0 to 3.6, and the relay's archive 4.4 to 5.2.
A record has 430 to 490 bytes, so a leader of three sends about 1,000 with its replies (*reasoned*). The prototype's page divides the first step's gain further.

**Hardly any new memory.** The first version copied each entry for its pending attempt, allocated that attempt, and allocated the batch: 2.2 KB that no cache held.
Now an attempt points into its batch, which the relay and the feed hold anyway. It gets a copy only if it outlasts 32 MiB of the log. Passed attempts are used again, and the decoding stage allocates the batch.

**Fewer waits for memory.** The decoding stage lists a record's senders and its distinct code. The rules load the table's lines and the settled attempts in tight loops before they use them. Replies are built in the record's memory.
This step has only one pair of profiles, from four busy cores. The rules took the same time in both while unchanged code was 10% slower in the second, which suggests a gain of a tenth.
Tags in flight then became a set of bits. Their map was 7% of the rules on separate machines, and the change itself is not timed.

### On separate machines

One run of `peak` at 33,000 tx/s, on 400 groups and virtual machines with cores about half as fast, came before *fewer waits for memory*. **The rules took about 10 µs there, which is twice their budget,** and the leader sent 1,700 bytes in all.
No line has more than 7% of the rules' profile. The largest are cache misses: in the writers' index, the attempts' bytes, the table of nonces, and the maps of senders and tags.

### Gathering

`hot-pool` at 25,000 tx/s, on the same machine with 8 groups and `--rtt 2ms`. The machine was nearly saturated, and the third round was disturbed.

| Longest gap between proposals | Sequencers' µs | p50, ms | p99, ms |
|---|---|---|---|
| 0.5 ms | 159, 166, 144 | 45, 30, 140 | 220, 158, 892 |
| 2 ms, reached at about 30,000 tx/s | 149, 149, 138 | 37, 34, 108 | 153, 157, 441 |

That is 4 to 10% of the sequencers' CPU. The waits, and all roles' CPU together, differ by less than the noise. Below about 7,500 tx/s the rule is the old one.
On idle cores the longer gap must add 0.75 ms to the mean wait (*reasoned*).

## Where it differs from the prototype

| The prototype | Built | Why |
|---|---|---|
| Sealing is a later stage | The rules join and hash the batch, for about 1 µs | The head is whole after every record. So reads, snapshots and the check for a fork need not pass through the later stage |
| Compact claims, and rules written anew | `entry.Claim`, and the old rules | They can be compared line by line. 1.4 KB cross from one core to the next, in place of about 0.6 |
| A flat table of senders | Go's maps for the pending attempts, and the table on disk as before | There is no second cache to keep right. The rules still wait for a sender that only the disk has, which happens beyond about 1.4 million senders |
| The leader parses a request before it proposes it | Only the decoding stage parses | Every sequencer must pass over a malformed request anyway. Its caller gets `Invalid` |
| A settlement names its sender by four bytes | It keeps its sender and nonce | 22 bytes, and no reader needs the entry |

The first three rows are where the rest of the way to the prototype's figure lies, and slow cores will need it at 100,000 tx/s.

## How it was checked

The old machine ran beside the new one on random logs from the golden log's recorder, with teams, repeated requests, stale placements and restarts from snapshots.
Every batch's bytes and every reply were equal for 677,000 entries, with all twelve statuses and 11,240 moves. So were the orphans, the exports and the unfinished bytes. The next two steps were compared in the same way, on 181,000 and 112,000 entries, with settlements in their attempts' own records. The old machine was then deleted.

## What it cost, and what went wrong

- **Compression made some tests empty, and they still passed.** They sent zeros to fill a slow link, or to outgrow Raft's log. These now send as many random bytes, with the same limits:
  `TestALargeRecordIsSavedOverSlowLinks`, the two `TestALeaderWithAGap…`, `largeSubmissions`, the four tests of `lab/cases/log/slow_links_test.go`, and `replaceTwoSequencersDisks`, which needs more gas for them.
- We first counted compressed bytes toward the next snapshot. A sequencer that could save none then took 25 times its bound of batches, and two tests said so. Records now count as uncompressed.
- A snapshot follows 256 MiB of records, where it followed 128. Records of `peak` take about the same memory as before, and records that don't compress take twice as much.
- We expected twice the prototype's 1.7 µs, and first got four times that. The difference is nearly all cache misses, since a real process has other work between records.
- `BenchmarkSeal` went with the code that it timed. The transcript `hot_keys` now pins the heat that chooses an entry's lead.

## Review

**Sequencers could name different lanes.** The empty name also stood for "no heir", so after a request without a name the choice followed the order of a map. Batches don't hold the lane, so no check for a fork would have noticed.
No gateway or lane sends such a request. The rules now don't count it as a node's (`TestARequestWithoutANameHasNoSayInNamingTheLane`).

The rest was read, and ran on real processes through [pauses, kills and wiped disks](archive-in-segments.md#review). Nothing else was found:

- Decoding overwrites every field of the memory that it uses again, and the machine keeps none of it. Replies are encoded before their job is used again.
- A record's check for a fork comes before its rules, on the goroutine that also answers reads.
- A request with both submissions and a move, a cursor or a team's change would leave the record's lists out of step. The leader refuses such a request, and the rules rely on that.
- The tests that still send zeros to the log meet bounds that count uncompressed bytes, so they still test what they did.
