# Slices: replaying only what depends on the run before

Slices were first used in the lane, before ordering, as this page says. [They have since moved to the finisher](the-finisher.md#replays-after-ordering), which checked every replay, and this page's benchmark is gone. They are now [deleted](steady-calls.md#what-was-idle).

## The problem

The swaps on one pool are a chain, so the time of one run bounds their rate. [Dividing the lane](dividing-the-lane.md) found that one Uniswap V2 pool takes 29,000 to 34,000 swaps a second,
against a goal of 60,000, and that no division can mend that. A tracer had shown that only 18% of a swap's working opcodes depend on the swap before. The rest decodes arguments, hashes
mapping keys, finds accounts and copies memory, and could be done on any core beforehand.

## The design

A *recording* is a run of the [compiled traces](compiled-traces.md) on state that is a little old. A recorder follows every word that depends on a key that may *vary*: through registers, memory, calls' data and values,
storage, transient storage and balances. What it leaves is a *slice*: straight-line arithmetic from those keys' first values to the written keys' last values, with *guards*.

| A dependent word is | The slice |
|---|---|
| An operand of arithmetic, a stored value, a call's value | computes it |
| The condition of a branch | guards the side |
| In a write of storage, as the old or the new value | guards the price and the refund. So gas is exact, and `GAS` is a constant |
| A balance that pays, or decides whether an account is empty | guards the comparison |
| Anything else: a key, an address, an offset, an exponent, the input of a hash or a precompile | guards the whole value, and treats it as a constant from there on |
| Only in a log's data, or in the output | drops it |

Keys that were not to vary must be equal, and so must the block's time or number if the run read them. If any guard fails, the caller makes a whole run.
A run that creates a contract, or that needs the interpreter, is not recorded. No rule knows any contract.

A replay has no logs' data and no output, so it is only ever a prediction: the finisher runs its entry whole. One replay in 1,024 is compared with a whole run, and a difference turns traces off in that process.

## The options

| Option | Outcome |
|---|---|
| Stop the run at its first hot read, and resume it in series | Not built. The router reads the reserves before both transfers, so most of the run would be left |
| One slice for each path, shared by all transactions | Not built. That is [whole paths](straight-line-programs.md), in which the calldata varies too, and so nearly everything does |
| **A slice for each transaction** | Kept |
| Following memory by whole words | Not built. Solidity copies a call's arguments four bytes out of line, so a word passes through two others. Marks are by byte, and a step splices them |
| Telling quickly that an instruction meets no dependent word | Built, and dropped: recording `peak` took 47.8 µs for 51.4 on a busy machine, for 40 lines that repeated the recorder's rules |

## Measured

`go test ./internal/evm -run xxx -bench Slices -benchtime 8000x` records each transaction 16 ahead of its turn, and lets every key vary that has been written. Times are means in µs, of the transactions whose replays held,
in single runs on a busy Xeon. The whole run is a repeat, with warm caches.

| Workload | Replays that held | Steps | A whole run | Recording | Replay |
|---|---|---|---|---|---|
| `peak` | 98.5% | 69 | 19 | 51 | **2.3** |
| `hot-pool` | 99.4% | 70 | 13 | 33 | **2.4** |
| `aave-v3` | 94% | 318 | 75 | 215 | **11** |
| `balancer-v2` | 96% | 733 | 52 | 198 | **19** |
| `entry-point` | 70% | 28 | 63 | 137 | **1.7** |
| `nft-drops` | 55% | 30 | 6 | 18 | 1.0 |
| `vaults` | 15% | 78 | 17 | 44 | 4.6 |
| `v3-pool` | 1.5% | 632 | 52 | 176 | too few to time |

**In the lane,** spare cores recorded only for a worker that stays behind, and seldom for a key whose replays fail.
In `lab/lanestage`, on eight virtual cores of a quiet machine, **replays took one V2 pool from 20,700–23,400 swaps a second to 30,200–34,100,** for 45% more CPU.
The goal of 60,000 is missed. Under half of the swaps were replayed, and the lane's loop alone takes 15 to 20 µs a swap.

On four crowded cores, the lane replayed under 1% of `aave-v3`, `balancer-v2`, `entry-point` and `v3-pool`, with no void. Those cores had no time to spare, so we do not know whether the first three gain.

**The floor.** A replay must ask for each of the run's keys, and copy its accesses: 117 bytes each, about 3 KB for a swap. The steps are little over half of its time, so a better
interpreter of slices could not even halve it. The lane's own work for each swap is now the larger part of the chain.

**Wrong guesses.** I expected a recording to cost one and a half runs. It costs about three, since every instruction passes the recorder, and the slice and the accesses are new memory.
With the finisher's run, a replayed transaction costs about four runs, and any other transaction two. So it can pay only where a chain is the limit and cores are idle.

I also expected Uniswap V3 to gain. It does not: `v3-pool` moves the price by many ticks in a few swaps, and the search for the next tick branches on the bits of the tick, and shifts by it.
The commonest failed guards of `vaults` are comparisons of two amounts that both vary. A mint's key depends on the counter, and keys are guarded. Turning short branches into selections would mend the first two, and was not tried.
Most failures of `entry-point` are a guard on a word that had been zero, probably since the benchmark records an account's bundle before its earlier bundle has run.

## Evidence that it is right

Every differential test of the traces now also records its runs, and replays them on changed values: random contracts, the state tests and every workload. A replay must hold on the recorded values. On any others it must
fail, or give the interpreter's keys, values, gas, error and logs' addresses.

Those contracts show their words in their output, which a slice drops. So the generator has a second manner, in which many words come from the state, and all end there.
Its 1,500 seeds in CI have 60,000 replays that hold on changed values. It also passed 38,000 more seeds, and the first generator 5,700. No test found a bug, so I planted 30 errors of one line. That generator and nine written cases caught 28.
One of the other two showed a needless special case, which is gone. The last removes a guard that matters only if a balance overflows to zero.

## Review

A second engineer followed a replay's results through the code, by reading. They reach the lane's map, and an attempt's keys, predicted inputs and claims of gas and logs. Witnesses come only from offers and hosts, and each receipt and settlement from a run of the ordered entry.
The recorder itself was not reviewed.
