# Compiled traces

**Problem.** A contended transaction runs once on the lease holder's serial path and once on a host's, so the time of one run bounds
the rate. The [first design](straight-line-programs.md) recorded whole paths through a transaction. Real contracts rarely repeat one: on Uniswap V3 it
finished 2% of the runs, and a miss cost more than the interpreter alone, because of the part run in vain and the recording. It could not record a
precompile or a creation at all. An audit also found that it did work before gas had paid for it, and skipped some of its self-checks.

All times here are from a 32-core machine that others kept at a load average of 12 to 80. The same run varied by a third, so
variants were run side by side, and only large differences mean anything.

## The options

| Option | Outcome |
|---|---|
| Whole paths, with a larger tree | Not built. Turning a tick into a price is 20 branches in a row. After five passes over the same 20,000 V3 transactions the old design had 1,267 paths, and was still slower than the interpreter |
| Parts of recorded paths, joined at run time | Not built as such. A recorded part assumes its memory offsets and all that earlier guards taught it, so a join must give those up. What is left then is the next row |
| **Each contract compiled from branch to branch, lazily** | Kept. It reuses parts of paths, needs no recording, and serves the first call |
| Both designs | Rejected. Whole paths are faster where they do repeat (below), by 4 µs on a V2 swap. That is not worth a second compiler |
| Machine code | Not built. The loop that it would replace is 25 to 40% of a run. It would need a second back end for other processors, and would execute what strangers' bytecode compiles to |

The design is in the comment of package `compiled`. A V3 swap through the router is about 2,300 instructions.

`go test ./internal/evm -run xxx -bench Traces -benchtime 20000x`, in µs a run, with its inputs at hand. *Cold* is the first pass over 20,000 transactions, from
no traces, with all compiling and checks. *Warm* is the best of five more passes, which flatters whole paths, since those transactions are then
the ones recorded. The old design recorded in line here; a node did that on another core.

| Workload | Interpreter | Whole paths: hits | cold | warm | Now: cold | warm |
|---|---|---|---|---|---|---|
| v3-pool | 66 | 19% | 109 | 57 | 34 | **20** |
| uniswap-v3 | 83 | 2% | 142 | 110 | 37 | **25** |
| order-books | 33 | 87% | 43 | 14 | 13 | 13 |
| nft-drops | 21 | 98% | 12 | 8.2 | 11 | 8.2 |
| vaults | 36 | 79% | 43 | 15 | 13 | 10 |
| arbitrage-bots | 60 | 82% | 49 | 27 | 22 | 18 |
| aave-v3 | 88 | 97% | 52 | **24** | 47 | 41; 27 in other runs |
| exchange-safes | 53 | 50% | 67 | 57 | 50 | 42 |
| entry-point | 180 | 0 | 239 | 188 | 168 | 141 |
| market | 30 | 78% | 41 | 26 | 20 | 16 |
| factory | 9.1 | 0 | 13 | 8.9 | 6.7 | 5.9 |
| swaps on Uniswap V2 | 38 | 99.7% | 9.2 | **6.9** | 12 | 11 |
| hot-pool on Uniswap V2 | 23 | 98% | 13 | **5.6** | 8.4 | 7.7 |
| steady | 12 | 99% | 5.6 | **3.6** | 6.2 | 4.3 |

Every row now hits 100.0% in its cold pass. The interpreter's column is on Weft's own state, and so is faster than plain go-ethereum.

## What was tried after that

The profile is flat. For V3, Aave and the order books together, the loop is 37%, storage with Weft's state 16%, Keccak-256 8% behind its cache, and division and shifts 5%.

| Change | Effect | |
|---|---|---|
| Dense instruction numbers, so that Go makes a jump table | V3 **12 to 37% slower** | dropped |
| An inner loop without calls, so that Go spills nothing | none | dropped |
| Comparisons ordered by frequency | none | dropped |
| Constants in a second page, chosen without a branch; the next trace chosen by index | plain branches are 12% faster on V3 (20.2 → 17.4 µs) | dropped |
| An ADD folded into the MLOAD or MSTORE after it | 2% | dropped |
| Tags in the tables of slots and accounts, scanned up to 128 rows; MULMOD without a reciprocal if the product fits | Aave 9%, V3 2% | kept |
| Any PUSH32 that looks random is an immutable | Tokens with an EIP-712 domain were a shape each, 47 KB apiece. The order books went from 973 traces to 502 | kept |
| CREATE and CREATE2 hand only the constructor to the interpreter | `factory` 14.5 → 5.9 µs | kept |
| Recent outputs of slow precompiles | A *repeated* run of `entry-point` 141 → 34 µs, of `exchange-safes` 42 → 8.5 | kept |

**Wrong guesses.** I expected dispatch to dominate, and a jump table to cure it. A toy loop showed why it does not: on this processor (AMD, family 26) a repeating sequence of
1,000 indirect jumps takes 1.1 ns each, and one of 2,500 takes 4.9, while the same sequence by comparisons stays under 1 ns up to 10,000. A V3 swap is past that edge.
I first rejected the cache of precompiles, thinking that a gateway runs a transaction about once. It ran each 2.4 times, and `entry-point` at 1,000 a second fell
into 12 runs each and a p99 of 9 s. With the cache that was 2.8 runs and 195 ms (one run each, with a host killed).

**Still slow.** A host sees each signature once, so ECRECOVER is three quarters of its time on `entry-point` and `exchange-safes`. Only running those
ahead of the serial chain would help. A run that gives up pays for both ways.

## Work that gas has paid for

A run pays before each effect and at the end of each trace, which is at most 128 opcodes. It may compile one opcode for each 4 gas that it has used, and gives up beyond that.
A budget for the whole process was the other way, but one client could use it up for all. `BenchmarkHostileCode` runs full-size contracts made to be slow to compile, each
on an empty cache: 5 to 17 ns a gas, with the interpreter's repeat included, and 27 for nothing but KECCAK256, of which the interpreter takes 13. For comparison, BLAKE2F takes 21 and a point evaluation 26.

## Budgets

The gateway stops a run at a budget, and repeats it in a slow class. A lower gas limit would show in `GAS` and in what calls pass on. A timer with `EVM.Cancel` is not deterministic, and does not stop a precompile.
Traces compare their gas with a floor instead of with zero, which costs nothing. The interpreter gets a tracer that does the same.

## Precompiles

Those whose work grows with their input, ECRECOVER and the point evaluation were run on large inputs while another goroutine stopped the world. Only BLAKE2F's assembly held it up. Beside `steady` at 1,000 a second, one client's calls of it
made p99 868 ms; with the long runs in Go it is 16 ms. The cost is a loop of our own, which a test compares with go-ethereum's. The BLS multiplications spread over up to 60 goroutines, but
can be preempted, and take 12 ns of CPU a gas, so they were left. The first point evaluation in a process took 2.5 s to load the trusted setup; loading that at every
node's start would be as wasteful, so the check is written out with the one point that it needs.

## Evidence that it is right

Each test demands the same `Result` as the interpreter, and the same questions to `State` in the same order.

| | Runs that traces finished | Differences |
|---|---|---|
| Random contracts in CI: 1,600 seeds, some runs also on go-ethereum's own state | 141,000 | 0 |
| The same for eight minutes: 115,000 seeds | 10.1 million | 0 |
| The audit's fuzzer, which was written for the first design | 412,000 | 0 |
| 1,894 state tests, with changed inputs and gas | 15,700 | 0 |
| Every workload, with changed inputs and gas | about 1,000 each | 0 |
| Dev networks on V3, `market`, Safes and ERC-4337, with a host killed | about 850,000 | no fault, and no mismatch in `weft verify` |

They found no bug, so I planted 57 errors of one line. Twelve survived. Two of those changed nothing. The others showed that the generator seldom
took both sides of a branch in one contract, never let paths meet with stacks of different shapes, and lacked some edge values. It does now, and the tests catch all 55: the fuzzer 52, and written cases the other three.

The checks in a running node are a net, not a proof. A trace's first run is checked, but not every combination of traces, nor every input. A wrong result
between checks would be used, and be left to the hosts' digests and `weft verify` to find.
