# Forerunners

**Problem.** Everything contended had to be finished in one process, the lane's, because only there were a chain's outputs at hand before their settlements. That process ended near 55,000 tx/s of `peak`.
And a receipt rested on one machine's run (bug 177). But the log holds all that finishing needs: each entry has its witnesses, and the positions of its writers.

**Choice.** A node without state reads the log, and runs every entry on its witnesses and its own earlier outputs. Its run is the second computation, and any finisher can take a chain's outputs from it.
The core is [package ahead](../internal/forerunner/ahead/ahead.go).

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How finishers get runs | They ask for a batch of positions. The answer comes when all are ready, 2 ms after the first is, or after 50 ms | A stream for each finisher saves asking again for a slow entry, but needs series that survive lost replies. Answering only when all are ready lets one heavy entry hold up a batch |
| What a start, a backlog and a wrong run lead to | One remedy: drop everything, and go on from the next batch | Fetching writers from a relay, or running again only what rests on the wrong run, would each be a mechanism of its own. Other forerunners serve meanwhile |
| An entry whose writer it lacks | It says so at once, and takes that entry's outputs from its settlement | |
| An entry that is settled before its turn | It is not run | Running it tells nobody anything, and a slow forerunner would never catch up |
| Heavy entries | A run is stopped at 1.5 million gas, and starts again on a quarter of the cores | Taking their outputs from settlements would leave them without a forerunner's run |
| The graph | Its own | The finisher's has predictions, replays, loans and agreement, and can't end an entry from outside |
| Who carries one in a small network | Relays, then sequencers, then history nodes, until there are two. It follows from the list of nodes, so nothing is stored | Gateways and lanes make the first run, and take precompiles' results from each other. A host would execute other groups' entries. We first put history before sequencers, and then saw that its process gives way to all others |

## The stage alone

`lab/forestage` plays a recorded log to a real forerunner's process, over TLS, and asks for every whole outcome. It holds each run to its checksum and to its settlement.

```sh
scripts/record-log.sh peak.log --workload peak --senders 1000000 --contracts 60000 --rate 14000 --duration 36s
go run ./lab/forestage -last 490000 -prefix "taskset -c 0-7" play peak.log
```

The figures are from a quiet EPYC machine with 32 virtual cores, in three series with a new log each. Each cell has the least and the most of three runs, in thousands of tx/s.
**The machine drifts by about 10% within a series,** so only the order within a round says much. In every run that ended, all 400,000 or 490,000 runs equalled their settlements.

| Series | Build | Eight cores | Sixteen |
|---|---|---|---|
| 1 | The first | 118 to 146 | 125 to 138 |
| | And a chain's runs are packed on another core | 136 to 145 | 137 to 143 |
| | And decoded entries are used again | 130 to 134 | 129 to 133 |
| | And an outcome is digested only once | 126 to 142 | 133 to 136 |
| 2 | And batches are decoded on several cores | 119 to 148 | |
| | And replies, searches and spent entries are off the loop | 124 to 139 | 132 to 134 |
| | The same, but packing on the chain's core | 107 to 122 | 116 to 123 |
| | The same, but digesting twice | 126 to 140 | |
| 3 | And rehearsals | 101 to 138 | 120 to 125 |
| | The same, without rehearsals | 124 to 133 | |
| | The same, but packing on the chain's core | 117 to 122 | 111 to 113 |
| | The same, with fresh memory for each entry | 135 to 137 | |
| | The same, with one core decoding | 116 to 129 | |

Paced at 100,000 tx/s in series 2, an entry took 43 to 45 µs of CPU, and its run was back 3.0 to 3.2 ms after its batch, and 8.2 to 9.3 ms at p99. That includes 2 ms of the stand-in's own steps at most.

## Three wrong guesses

Sixteen cores gave no more than eight, so something serial was the limit.

1. **The loop and the decoder.** The loop was 68 to 85% busy, and the rate followed its time for each entry. But a loop that is woken more often only looks busier: at 100,000 tx/s it takes 1 µs. Relieving both changed nothing.
2. **The bundles' chain.** We ran a log on one core, and added up the longest path. It was not the pool's. ERC-4337 bundles with one paymaster took 170 µs each, or 4.2 µs for each transaction of the load, against 3.5 for the pool's swaps at 16.6 µs each.
   Three quarters of a bundle are signatures. So a waiting entry is now *rehearsed* on another core, which keeps only the results of its checks. That changed nothing either, in series 3.
3. **Fresh memory.** Using decoded entries again took allocation from 8.8 to 6.1 KB an entry, and gained nothing.

The one gain that repeated was packing off the chain's core, which is about 4 µs for a swap, and gave 10%. So the pool's link took about 40 µs, and not 17. We should have timed it first.
On four busy cores a swap's run took 22 µs, and **its worker then waited 38 to 46 µs for the graph's lock.** A Go mutex puts its waiter to sleep, and that then waits for a core that no worker yields.
Spinning took the wait to 2 to 10 µs. Looking writers up outside the lock took it to 1 to 5.
Those four cores were shared with other work, and the rate there did not rise: 64,000 tx/s before, and 45,000 to 64,000 after.

## After the lock

The same stage on a quiet machine, with 400,000 entries of a new log, and eight cores. The rows were run in turn, twice.

| Build | tx/s | CPU, µs | Allocated, KB |
|---|---|---|---|
| **With all changes** | **180,837; 176,431** | 39.7; 39.5 | 6.7 |
| Without rehearsals | 141,794; 161,953 | 45.3; 40.9 | 6.9 |
| With one core decoding | 142,649; 155,827 | 44.1; 36.4 | 6.2 |
| With fresh memory for each entry | 175,911; 175,607 | 40.8; 40.8 | 9.5 |

Three more runs with all changes gave 167,795 (under the profiler), 178,740 and 194,990. **So one forerunner follows 160,000 tx/s,** though one later run fell short: see below.
**Two of the three wrong guesses were right after all:** the lock had hidden them. Rehearsals and the parallel decoder each give about a sixth. Using entries again gives 3% of the CPU, which is within the machine's drift, and 30% of the allocation. All three stay.

This time we timed the chain. A throw-away patch noted when each run began and ended, and walked back from the last entry through the writer that had ended last.

| On that path, in 250,000 entries | Links | Each run, µs | Between two runs, µs | Waits of over 20 µs, in all |
|---|---|---|---|---|
| The pool's swaps | 49,051 | 24.7 | 1.1 | 12 ms of 1,289 |
| Bundles | 29 | 331 | 1.7 | none |
| Without rehearsals: swaps | 26,539 | 30.0 | 1.2 | 19 ms of 1,546 |
| and bundles | 2,760 | 244 | 1.5 | 2 ms |

A link now takes 26 µs in place of 40, and 96% of it is the run. We had measured 16.6 µs for that on one core of an idle machine. With sixteen cores it took 29, so the rest is probably shared cores and caches, and no work of ours.
The chain and the eight cores now end together, near 180,000. To replay a recording of each swap would shorten the link, but takes a second run, for which there are no cores.

**The CPU has no large part left.** Compiled code is 53%, of which signatures are 12 points and Keccak 9. What surrounds a run is 10%, packing 8, decoding 8, sockets 6, the loop 3 and the collector 2. On slower machines, at 45,000 tx/s, an entry took 60 to 65 µs in the same shares.
So where one machine is full, two forerunners cost about 80 µs of some 900, and that is the price of the second run. We did not build one that runs only what it is asked for: nearly all are asked of two, and a run would then begin a trip later.

One part was worth mending, and helps every role. A run found its claims by a loop over their tags, or with over 48 by a new map. It now searches the tags with vector instructions, up to 256. Three alternating runs on shared cores, in µs to look up all claims:

| Claims | 6 | 20 | 48 | 80 | 250 |
|---|---|---|---|---|---|
| Before | 0.18 to 0.20 | 0.67 to 0.73 | 2.5 to 2.8 | 14 to 18 | 49 to 59 |
| After | 0.15 to 0.24 | 0.51 to 0.59 | 1.3 to 1.4 | 2.3 to 3.1 | 7 to 15 |

### Rehearsals that ran too far ahead

On `full-bundles`, where one paymaster chains all the load, forerunners fell behind at 1,600 bundles a second. Three quarters of the signatures were still checked on the chain's core.
A rehearsal read an account's nonce from its witness while the account's last bundle was still waiting. The EntryPoint then gave up at the first operation. So a backlog spoilt the rehearsals, which made the backlog grow.
Now a rehearsal takes the writes of earlier rehearsals, and only 16 entries are rehearsed before their turn. Single runs on four shared cores, with 100 accounts and 4,000 bundles waiting:

| Rehearsals | Bundles a second | Signatures left to the chain |
|---|---|---|
| As before | 1,456 | 77% |
| They build on each other | 1,739 | 79% |
| At most 16 ahead; at most 8 | 2,307; 2,687 | 49%; 35% |
| **Both, with 16** | **3,064** | **26%** |
| Both, with 32 | 2,497 | 57% |

The first alone does little, because one rehearsal that fails misleads those of all its accounts' next bundles.
On eight quiet cores and 2,000 accounts, three alternating runs gave **3,559 to 3,850 bundles a second, against 1,718 to 1,849.**
`peak` gave 182,853, 184,377 and 146,088 tx/s with the change, and 188,612 and 169,250 without. The worst of those was the last, and took 48 µs of CPU for each entry in place of 38. The machine probably drifted, but we did not trace it.
Sixteen entries that wait for long, as behind a heavy one, leave no room for any other rehearsal meanwhile.

How soon a forerunner has an entry is in [a page of its own](the-second-runs-wait.md). A forerunner that a leading sequencer carries has not been measured at speed.

**Other workloads.** We recorded 10,000 entries each of `hot-pool`, `market`, `entry-point`, `order-books`, `nft-drops`, `dynamic`, `busy-sender`, `factory` and `wallets`, and played the last 9,000. Every run equalled its settlement.
While those networks ran, on four busy cores, their own forerunners skipped no entry, and found 0.03 to 5% settled before their turn.

## A fault on the way

A relay answers after a second even if it has no batch. The driver then went on from the log's end, which the core took for a gap. So an election of over a second made all forerunners drop their runs at once.
It now keeps its place unless the log has gone back. `TestAForerunnerKeepsItsRunsWhileTheLogStandsStill` shows it.
