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

## Where it stands

**The goal of 160,000 tx/s on eight cores is not shown.** The best run was 148,000. Paced at 160,000 in series 3, it fell 16,000 entries behind within a second, and so met their settlements. The two changes to the lock came later, and no quiet machine has measured them.
At 45 µs an entry, eight cores end at 178,000 even without a chain. About 58% of that is the EVM, of which signatures are 12 points; decoding is 7%, packing 6%, sockets 6% and the loop 5%.

Next, measure the lock's changes. Then try again without rehearsals, without using entries again, and with one core decoding, and delete each that still gains nothing.

**Other workloads.** We recorded 10,000 entries each of `hot-pool`, `market`, `entry-point`, `order-books`, `nft-drops`, `dynamic`, `busy-sender`, `factory` and `wallets`, and played the last 9,000. Every run equalled its settlement.
While those networks ran, on four busy cores, their own forerunners skipped no entry, and found 0.03 to 5% settled before their turn.

## A fault on the way

A relay answers after a second even if it has no batch. The driver then went on from the log's end, which the core took for a gap. So an election of over a second made all forerunners drop their runs at once.
It now keeps its place unless the log has gone back. `TestAForerunnerKeepsItsRunsWhileTheLogStandsStill` shows it.
