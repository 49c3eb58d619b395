# The cost of one run

## The problem

Runs took about 230 of a transaction's 900 µs, over all roles, and building their outcomes 36 more. Every role pays for them, so a saving helps all at once.

## The roofline

We counted what the mean run does, on [compiled traces](compiled-traces.md).

| | Instructions | Branches among them | Keys | `SLOAD` and `SSTORE` | `KECCAK256` | Frames | Logs |
|---|---|---|---|---|---|---|---|
| `peak` | 572 | 93 | 13 | 18 | 11.4, of which about 3 are new | 4.7 | 2 |
| `hot-pool` | 425 | 93 | 7 | 12 | 5.3 | 5 | 2.5 |

An estimate for `peak`, with all in the first cache and no branch mispredicted: 0.6 µs for instructions at 1 ns, 1.1 for three permutations of Keccak, 0.5 for 50 look-ups, and 0.5 to allocate and digest 1.6 KB.
That is **about 3 µs.** The signatures that contracts check come on top, and are about a fifth of all the time in runs.

## What was done

`go test ./internal/evm/execute -run xxx -bench Entries` turns entries into outcomes, as a host does, with those signatures remembered.

These times are from a Xeon at a load average of 60 to 70, which about doubles them. Variants ran at the same time, three times, and each figure takes the least disturbed pass of every hundred entries.

| Change | An entry of `peak` before, µs | After | Its own gain |
|---|---|---|---|
| Flat tables | 26.5–28.1 | 23.1–23.8 | 13% |
| Traces side by side | 23.1–23.8 | 22.3–22.8 | 5% |
| Claims are found by a byte each | 22.3–22.8 | 21.4–22.5 | 2%, within the noise |
| 21 shortcuts | 21.1–22.2 | 19.8–20.4 | 7% |
| 11 more | 19.8–20.4 | 19.3–19.6 | 4% |
| **All** | 26.1–26.9 | 19.3–19.6 | **28%** |

In shorter and noisier runs, all together took `hot-pool` from 17.8–19.6 to 13.5–14.0, and `market` from 29.9–31.4 to 21.6–27.2.

- **Flat tables.** Each access had converted its word to bytes, passed 52 bytes by value through three calls, scanned a list, and compared keys by a call of the runtime. `SSTORE` did that twice, and a call five times.
  Now an account is looked up once, and slots are found by their words in a table with open addressing. Also, each answer of the state was copied in case the run should be checked; they are now gathered afterwards, in that case only.
  Finding a contract's traces took a lock that all cores shared, and each log took two allocations. We did not time these four apart.
- **Traces side by side.** A third of the loop's samples were on the load of the next instruction.
- **Shortcuts.** The loop decoded three operands for every instruction, each a register or a constant elsewhere in memory. The common forms now have their own cases, with a small constant in the instruction.

## What was not kept

| Option | Outcome |
|---|---|
| Shortcuts chosen by comparisons, not by a jump table | No difference on the Xeon: 16.6 µs against 16.1–17.3. A jump table [once lost on an AMD](compiled-traces.md), so that deserves another look |
| Profile-guided optimisation, from a network's profile | 5% of an entry: 21.6–22.4 µs against 22.3–23.5. Each new profile compiles everything again, which took 8 minutes of CPU |
| Following Solidity's free memory pointer in the compiler | Not built. By the counts it would remove about 70 of 572 instructions, and the cheapest: some 4% of a run, for much new state at each join |
| A larger memory of hashes, shared by a process | Not built. Keccak is 11 to 12% of the runs' time, and most of its misses are users whom a process meets seldom. A hit in megabytes of shared memory would cost about a quarter of the hash |
| A quicker `Check` | Not built. The recovery is 79 to 86% of it, and Keccak 4 to 6%. The rest is go-ethereum's validation, which we would have to write a second time |
| Fewer repeats on the interpreter | No. They are 3 to 6% of the runs' time, but a finisher and its hosts share the compiler, so nothing else would notice its bugs at once |

**Wrong guesses.** I expected the instructions to be most of a run. They were a third. My first profile of a network showed storage and Go's maps far above all else, because it had caught the workload's setup, which funds a million slots.

**What is left.** In a network at 2,500 tx/s of `peak` on four crowded cores, the runs' time was: the loop 22%, contracts' signatures 19%, Keccak 12%, storage 11%, repeats on the interpreter 6%.
A run there takes about twice as long as in the benchmark, and the loop's samples are mostly on its first use of a trace or an instruction. So the gap to the roofline is cold caches and predictors, more than work.
Each process that runs a transaction checks its contracts' signatures again. A gateway could pass its results to the lane, but not to hosts, whose run is the second computation.

## A second pass

A swap on `peak`'s pool is 1,181 instructions, and a payment 114. Each row leaves out one change, and gives the least and most µs of three runs of the same benchmark, all side by side on a quiet EPYC machine.

| | A swap | A payment | `market` |
|---|---|---|---|
| **All three** | 17.9–18.2 | 4.25–4.29 | 13.0 |
| Without comparing keys and words in line, where Go calls its runtime | 19.8–20.0 | 4.46–4.47 | 13.3–13.6 |
| Without a loop for the shortcuts that calls nothing, and nine more of them | 18.7–19.4 | 4.28–4.35 | 13.0–13.1 |
| Without memory that is cleared once for each frame, not as it grows | 18.7–18.8 | 4.28–4.31 | 13.0–13.4 |
| All three, and [a table of hashes that is searched by words](patches/hashes-by-words.patch). Not kept | 19.4–19.9 | 4.41–4.45 | 13.4–13.7 |

So their own gains on a swap are 9%, 6% and 4%, and on a payment 4%, 1% and 1%. On a busy Xeon the first two had seemed to give 0% and 7% of a swap, so some of this may be the code's layout.
A recorded run now takes no shortcuts, which we did not time.

**We expected more of the loop.** Go had saved five variables at every instruction, and now saves none. But the profile is flat: instructions are a third of a run, Keccak a tenth, and nothing else over 4%.
**A payment's fixed cost has hardly moved.** Its largest parts are the first touch of its claims and inputs, its one new hash, and eight allocations.

## The cold start

We timed each of the first 20,000 runs of a process, on one core of a busy Xeon, and took the least of four passes. Cells are ms so far, cold / warm.

| | After 100 runs | 1,000 | 5,000 | 20,000 | The slowest run |
|---|---|---|---|---|---|
| `peak`, 2,000 contracts: 5,339 traces | 21 / 1 | 52 / 12 | 125 / 57 | 375 / 227 | 2.9 |
| `hot-pool`: 289 traces | 3 / 1 | 11 / 7 | 42 / 34 | 148 / 136 | 0.7 |

So compiling and first checks cost a process 40 ms of CPU in its first thousand runs of `peak`, on as many cores as it has, and 4 ms on `hot-pool`. Yet `hot-pool` has had a first second with a p99 of 200 to 500 ms.
**Compiling is not the cause of that,** and we left it alone: to save those milliseconds, results would have to be used before their first check.

## Review

A second engineer read the shortcuts, the flat tables, `answers.recall`, each use of `extend` and the search for claims, and found no fault.
The package's tests reached neither a constant store beyond 16 bits of offset, nor a run after one that had outgrown the kept tables. Also, traces and the interpreter share the tables, so comparing those two says little about them.
`edges_test.go` now tries 12,960 cases of operands at the shortcuts' edges, and holds tables that grow, revert and are reused to known values. Both passed at once.
