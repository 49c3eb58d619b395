# CPU per transaction

**Problem.** In profiles of 8 groups at 16,000 `hot-pool` transactions a second, the interpreter still had about 45% of the time of
`Machine.Run`; witnesses from the store cost 34 µs a transaction, writing to it 25 µs on each replica, and recovering a signature 55 µs.
The first two are in [straight-line programs](straight-line-programs.md#immutables) and [the store](store.md#a-buffer-before-pebble).
This file has the rest. All numbers are from a shared machine that lost up to half its CPU to neighbours, so only pairs can be compared.

**Around a run.** `go test ./internal/evm/execute -bench HotPool` runs whole entries, with Uniswap. The variants ran side by side;
these are the ranges over three rounds of the best of four.

| | µs | Bytes allocated | Allocations |
|---|---|---|---|
| before | 16.5-17.1 | 3,400-3,500 | 15-17 |
| programs shared across immutables | 12.1-14.0 | 3,200-3,300 | 13-14 |
| and accesses, values and state reused | 12.5-12.7 | 1,540 | 10 |

Reuse spares the collector, and gained no time that I could measure. What is left is flat: the digest is 4-5%, Keccak 5-6%, finding
claims 6%, and the checks against the interpreter 4%.

**Signatures: no gain.** go-ethereum already uses libsecp256k1, which is 83% of `evm.Check`. Its `BenchmarkRecover`, best of 25 in each of three
rounds, took 48-55 µs as it is, 48-53 with `-O3`, 51-56 with `-march=native` and 49-55 with its x86 assembly. No other library was tried.

**A profile-guided build: not adopted.** The profile was `go tool pprof -proto` of a gateway's, two hosts' and a sequencer's, and of the
two benchmarks that were then measured, which flatters them. With `-pgo`, whole entries took 12.1-12.6 µs for 12.5-12.7, and a replay through the EVM and
the store 4-6% less CPU. But two networks side by side at 1,500 a second did not differ: 619 µs for 596 at the gateway, and 482 for 479 on hosts.
Each new profile also recompiles every package, which took three minutes of CPU. It has not been tried at a high rate.

**Memory after a busy time.** I expected to find it in Pebble. Most was Go's garbage: an idle host had 7 MB of live objects, but allocated too
little to start a collection. Now a node that has been quiet for 10 s collects and returns what it can, its store having emptied its caches.
Three hosts, after 40 s at 1,500 a second, by `RssAnon`; `RssFile`, which is the binary and shared by all nodes, was 31-37 MB more.

| | MB |
|---|---|
| before, 29 s and 80 s later | 78, 81, 97 |
| with the collection, 30 s later | 27, 36, 57 |
| and with `malloc_trim`, for Pebble's blocks, 23 s later | 22, 27, 29 |

## Hosts and relays, after lanes

**Problem.** At 400 groups, `market` with 60,000 contracts took 3,200 µs a transaction, for an aim of 2,300. Hosts took 1,776 of that, and relays 260.

The figures below are from eight cores of a shared machine, with the same load for each group: `weft bench --start weft --rtt 2ms --workload market --groups 24 --relays 1 --lanes 1 --rate 1500 --contracts 10000 --old-slots 50000 --seed 7`.
**None of this has been measured at 400 groups.** At so low a rate, sequencers and gateways cost far more for each transaction than they do there.

By `perf`, with 3,600 contracts, the hosts that are asked first took 742 µs, and the two other replicas together 511. The first asked a relay for entries 1.15 times for each transaction, and so ran nearly every entry
alone, on cold caches: 96 µs a run, where a replica that stood by took 47. That hurry dated from when receipts came from hosts.

### What was adopted

**The host that is asked first takes its entries in batches too,** unless somebody waits for one. It rests until about 32 have gathered, for 5 to 100 ms, and gives witnesses meanwhile: gateways accept those that are 1.2 s old.
Its requests to relays fell to between 0.13 and 0.25 a transaction. The price is that a witness can miss a write of the last 0.1 s. The claim then gets a writer, whose output the finisher takes from the log.
Voids and serial round trips did not change measurably. This replaces the relay's [keeping back of entries](cold-hosts.md#fewer-wake-ups), which is deleted.

**A quiet host syncs every 30 s, not every 5.** Each sync makes a table, and sixteen tables make a compaction, however small they are. A host with 10,000 new results still syncs within 5 s.
The price is up to 30 s of a quiet group's entries to run again if all its hosts crash, and some memory.

Runs of 30 s from a cold start, in turn:

| µs a transaction | Hosts | Relay | All roles | p50, ms | p99, ms |
|---|---|---|---|---|---|
| before | 1,489; 1,419; 1,376 | 255; 251; 247 | 4,122; 4,073; 3,986 | 15.2; 13.6; 13.0 | 111; 104; 139 |
| with batches | 1,281; 1,171; 1,249 | 182; 164; 174 | 4,070; 3,839; 3,966 | 13.9; 12.0; 13.3 | 99; 73; 80 |
| and fewer syncs | 1,222; 1,169; 1,182 | 172; 173; 173 | 3,898; 3,942; 3,921 | 13.6; 12.9; 12.7 | 120; 59; 86 |

So hosts take 17% less, and the relay 31%. **Gateways and sequencers took about 8% more in these runs,** so the sum fell by only 3%. In a pair of profiles at 1,000 tx/s the gateways did the same work for the same CPU, so
I take that for the known effect of free cores, which make smaller batches and dearer wake-ups. That is not proved. Applied to the figures of 400 groups, the two gains would give about 2,800 µs, which **still misses 2,300.**

Compactions show only in long runs. In one pair of 140 s, with a sync every 60 s, hosts took 1,026 µs for 1,086, and the largest had 167 MiB for 138. We chose 30 s to bound the replay.

| Checks that nothing is worse | Before | After |
|---|---|---|
| `hot-pool`, 8 groups, 3,500 tx/s and 300 calls a second, with batches alone: hosts' µs | 632; 620; 573 | 605; 582; 593 |
| its p99, ms | 89; 80; 56 | 67; 71; 82 |
| its calls' p99, ms | 72; 81; 41 | 68; 55; 59 |
| `hot-pool`, 4 groups, offered 18,000 tx/s for 7 s: carried | 5,598; 5,438; 6,280 | 5,796; 5,251; 5,477 |
| `market` at 1,000 tx/s, with the relay paused for 4 s: p99, ms | 64; 59; 124; 93; 97 | **100; 99;** 89; 88; 85 |
| the same, with a host paused | 76 | **97** |

The first two pairs with the relay paused are worse, as is the one with a host paused, and hosts saved nothing in them. Gateways took up to 17% more CPU in those runs too, so the machine was probably slower.
In the three later pairs the gateways agreed within 3%, and hosts took 1,644 to 1,762 µs for 2,033 to 2,063. The worst second of the relay's pause had a p99 of 43 to 134 ms over the four runs whose seconds were read, for 41 to 82.
A host that rests notices a silent relay only after 1.3 s, or as soon as somebody waits for an entry.

### What was not

| Option | Result |
|---|---|
| A rest of at most 50 ms, or 150, for the first host | Hosts took 1,333 and 1,282 µs, for 1,503. Beyond 100 ms, a rest and an idle poll together outlast the 1.2 s |
| A rest of up to 900 ms for the other replicas | 1,185 µs for 1,260, in one run. But a relay has only about a second of the log in memory at full load, so they would read from its disk |
| Huge pages for hosts | 1,255 µs for 1,260 |
| A profile-guided build, from all roles under this load | All roles took 3,844 and 3,954 µs, for 3,864 and 3,879 |
| 1.5 ms between proposals, not 0.5 | Sequencers took 1,004 µs for about 1,200 at 1,500 tx/s, but 438 for 476 at 3,500. It saves a cost for each second, which is small at 25,000 tx/s |
| The archive compacts later, or has a file for each table | 15.3 and 15.5 µs an entry, for 13.8, in `BenchmarkWrite` without pruning |

### What is left

In the steady state of the long run, hosts took about 970 µs, or a fifth less than in a run of 20 s, which still fetches code and compiles traces.

| On hosts | µs a transaction |
|---|---|
| 4.8 runs, of which 70 µs are signatures and hashes that contracts ask for | 330 |
| Answering 1.5 requests for witnesses: waking, the socket, TLS and the store | 270 |
| Taking entries from relays, storing and comparing results, flushes | 220 |
| Go's monitor thread and collector | 70 |

A gateway asks a group too seldom for requests to share a packet. So the next large gain needs fewer requests for witnesses, or fewer runs.

**The leader has room for 60,000 tx/s** of `BenchmarkOpenLoad`'s attempts, which have six claims. At that rate, applying the log took 8 µs a transaction on each sequencer, or half a core, and Raft's loop about 1 µs on average.

**Resends cost a gateway about 50 µs each in its JSON-RPC front,** which was 45% of its CPU in one overload, and a third of that is parsing. But CPU is not what ends such a run. Offered 18,000 tx/s for 16 to 22 s by clients that give up after 2 s,
one gateway's receipts fell to about 500 a second, before these changes too, and in the longest run to none. The gateway keeps each abandoned send open for a minute and answers that one, so resends fill the limit on sends in flight, and are refused. That is not fixed.

## A gateway on 400 groups: `6679d5ed`
Profiles of five well gateways, 10 s each, at 3,500 tx/s each of `peak`. They took about 635 µs for a transaction.

| Part | Share | |
|---|---|---|
| Runs of the EVM | 16% | The prediction, and the run after ordering |
| Signatures | 16% | A tenth of that checks others' first nonces |
| The pools' loops | 20% | |
| The scheduler and its wake-ups | 11% to 14% | `futex` alone has 6% |
| Calls to other nodes: writing; reading | 7%; 8% | 2.9 calls for each transaction |
| The updates | 7% | It grows with the whole network's rate |
| The front door | 7% | |
| Allocation, within the above | 6% | 34 KB for each transaction, and no site over 7% of that |

**The profile is flat, and we found no large cut.** Of the calls, 0.83 are for witnesses, 0.60 for second runs, 0.38 submissions, 0.23 offers, 0.20 news for other gateways, 0.15 checks of signers and 0.13 the brake's.
Most are paced by the clock, so their share falls with the rate: at 6,000 tx/s a gateway took 470 µs.

News for all gateways had a reply from each, forty times a second and shard. It now asks for those twice a second, which by count saves about 0.19 replies for each transaction. The gain in time is below what a shared machine shows.
One shard in place of two would halve the paced calls, but its loop would be nearly full at 10,000 tx/s. That was not tried.
