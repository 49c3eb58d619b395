# Tests that failed by chance

CI failed once in `lab/review`: the mutation for "blocks linked" broke other checks, but not that one. The client asks for every fourth block a second time,
by its hash, and the checker linked only the last copy of each. So the mutation of an earlier copy was missed whenever its block was one of those.
The checker now links every copy, and the test has both orders on purpose.

## Mutations of a live record

Fifteen other mutations needed something that the random load only probably had, such as a cycle or a subscription with three logs. Two could pick a call on which they did nothing.

| Option | |
|---|---|
| Commit a record, and mutate that | Exact, but a large binary file, and it would go stale: a check that a new format had made empty would still seem to work |
| More load | Only makes a miss rarer |
| **Send one of each on purpose, before the load** | Chosen. With the load's duration set to zero, every mutation is still noticed |

## The search for others

All on eight cores that other work kept at a load of 30 to 100. The tests with real nodes ran as packages about seven times, three of them on two cores.
Then each test that has a clock or a socket ran alone, over and over: 130,000 runs of the short ones, and 1,300 of the long.

| Found | Whose fault |
|---|---|
| A host crashed when its store closed during a measurement of its contracts | The system's: [bugs.md](bugs.md) |
| An open call ended as *failed* when its server stopped, 16 times in 3,000 | The system's: the same page |
| `TestAskEndsWithItsContext` hung if its set-up took over 20 ms | The test's: its callback blocked |
| Chaos demands a void, and a short run had as few as 4. It read the count with a time-out of 300 ms. Neither was seen to fail | The test's. A run now goes on until it has had one, and waits for the count |
| `TestIndexers` failed in two runs of three at a low priority on those cores. Ponder took 150 to 400 ms for a block with events, so it fell further behind at each stage, until two minutes were not enough. The other two indexers kept up | The test's: its load did not wait for the slowest indexer. It now rests once Ponder has been catching up for 10 s |
| `TestRepliesThatNobodyReadsTakeOnlyTheirClientsShare` lost its bystander's connection, once at a load of 110 on 32 cores | The test's: it cut the time-out for stalled clients to 1 s, for the bystander too. The time-out now has a test of its own |

Starving whole packages found only that last one. Repeating single tests thousands of times, and the race detector's other timing, did better for their cost.
The simulation's `TestSeeds` was suspected wrongly: two sweeps gave the same counts on four and on seven threads, so only a change of the code can fail it.

## A void that the sequencers prevented

`TestSeeds/12` failed in about four runs of ten: "no void was in the log when a fault began". We first blamed keys that stay hot for longer, but it failed as often without that. The script mends its cut as soon as the overtaking mint has its receipt,
which is before its settlement is in the log. The sequencers then rightly turn the overtaken mint down as dependent, so it is never void. This changes the script's timing: it now waits 50 to 250 ms for that settlement, and demands the same as before.
Twelve runs of twelve then had their void at the first try. An independent reader found it as strict, and would rather have it wait for the settlement itself than for a time.

## Fake time, and tests side by side

**The first row of the table below was wrong:** whole networks do run in a bubble, and [all such tests now do](fake-clock.md).

We looked for the tests under `internal/` that wait on the real clock and could run in a `testing/synctest` bubble. Few are left: most of the long tests of
`gateway/{jsonrpc,subscriptions,quota,txpool}` and `relay/logstore` already have a fake clock, and spend their time computing. Four were converted, in `platform/database`, `platform/loop` and `host/store`.
Only the two of `platform/database` had waited for long: 2.2 s together, and now 0.02 s. Each of the four still fails when its code is broken, and no longer has a deadline that a busy machine could miss.

| Not converted | Why |
|---|---|
| Whatever makes a call through `platform/rpc`: the two 40 s tests of `history/catalog`, and the waits of `gateway/{submit,chain}`, `platform/{peers,snapshot,node}`, `host` and `relay` | We guessed that `net.Pipe` in place of the socket would do. With it the handshake ended, but the first call never did. The flusher is one goroutine for the process, and waits on a channel that was made outside the bubble, so the bubble's clock never advances. It also never returns, and its clock counts from the real start of the process. `rpc` would need a flusher and a clock for each network, and `nodetest` a listener in memory |
| `jsonrpc`'s effects on delivery (5 and 10 s), `objects`' buckets, `rpc`'s own tests | They use real sockets, and those ask the kernel when a request arrived |
| `platform/workers` | Its goroutines and its number of cores belong to the process |
| `TestADamagedArchiveGivesNoWrongAnswer` | Tried: four seeds had not ended after 25 s. It gives a compaction of damaged files 100 ms, and fake time passes only while every goroutine waits |
| Sleeps that make two goroutines overlap, as in `TestSmallAndLargeMergesRunBesideTheWriterAndReaders` | In a bubble the sleeper would wake only once the other had finished |

Then 37 test functions that only compute got `t.Parallel`, and four of them a subtest for each seed or case. One run of each package, on four cores of a busy machine, so the gains are bounded by the cores:

| Seconds | Before | After | CPU, after |
|---|---|---|---|
| `sequencer/consensus` | 68 | 60 | 219 |
| `relay/logstore` | 35 | 15 | 37 |
| `gateway/jsonrpc` | 30 | 27 | 26 |
| `history/catalog` | 27 | 20 | 54 |
| `evm` | 26 | 23 | 71 |
| `host/store` | 15 | 4 | 13 |
| `sequencer/raftlog`, `gateway/quota` | 3 each | 1 each | 3 each |

`gateway/txpool` was parallel already, but for the tests that measure their process. `TestTracesOnRandomContracts` keeps its four parts: the seeds of a part share a cache of traces, so smaller parts would test less.
