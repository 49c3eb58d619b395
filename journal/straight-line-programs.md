# Straight-line programs

This was the first design of compiled traces. [The second](compiled-traces.md) has replaced it.

**Problem.** Swaps on the hot pool run one after another, so 10,000 a second leaves 100 µs for each. On go-ethereum's
interpreter one Uniswap V2 swap took 60-80 µs on the development machine and 115-300 µs on the test machines. Gateways pay
for it too, in dry runs. The cure had to be general, with no rule that knows a contract, and had to leave `core/vm` unpatched.

**Choice.** Forerunner's idea (SOSP 2021): record one run, keep only what depends on its inputs, and guard the rest. The design
is on `straight.Program`. A swap's 5,600 units of recording work (nearly all opcodes) become 375 instructions: 84 guards,
24 storage accesses, 7 calls, 5 hashes, 46 constants, and mostly arithmetic otherwise. I did not build the alternatives. A faster
interpreter would still run every opcode, and would be a second definition of the EVM with no fallback; machine code needs cgo or an assembler.

Four decisions kept it small:
- Arithmetic is emitted at its first use. Dead values vanish, and paths have equal beginnings, so merging them into a tree is a comparison.
- Memory is shadowed by the byte, and masks and shifts by whole bytes are done on that shadow. So the same mapping key is
  recognised in every frame, however it was packed on the way.
- Programs use the interpreter's own `world`, so warmth, aliasing and reverts need no reasoning of their own.
- A fallback, a check and a recording are all a second run on remembered answers. `State` is asked nothing twice, and a
  recording can't touch a result.

**Speed.** One core of a shared 32-core machine with a load average near 55, state in a Go map.
`go test ./lab/workload -bench BareEVM -benchtime 200000x`, three runs: a Uniswap swap takes **14.9-15.4 µs**, and one on
the project's own pool 11.5-12.2. The aim was 15. That includes the checks (about 6%) and the map (about 9%).

`go test ./internal/evm -run xxx -bench Programs -benchtime 100000x` starts with no programs, so recording is included. One run each, with
Uniswap, at a limit of 256 paths a key (now 1,024). The interpreter runs second, on warm caches, which favours it.

| Workload | Interpreter, µs | With programs, µs | Hits | Paths |
|---|---|---|---|---|
| swaps | 72.5 | 15.4 | 99.9% | 9 |
| arbitrage | 94.1 | 19.6 | 99.9% | 17 |
| routes | 137.6 | 33.2 | 99.6% | 48 |
| wallets | 52.0 | 19.3 | 99.0% | 125 |
| order-book | 39.7 | 18.0 | 98.6% | 175 |
| one-sender | 9.4 | 3.9 | 99.7% | 32 |
| dispatcher | 10.9 | 5.0 | 99.98% | 2 |
| mint | 10.4 | 6.4 | 99.98% | 3 |
| hot-pool | 50.0 | 24.8 | 94.7% | 382 |
| hot-pool, a million transactions | 45.9 | 17.3 | 98.0% | 787 |
| steady | 29.4 | 24.2 | 93.1% | 423 |
| steady, a million transactions | 28.0 | 15.4 | 97.8% | 828 |
| dynamic | 19.5 | 14.1 | 78.8% | 144 |
| factory | 15.9 | **19.2** | 0 | 0 |

On a dev network on the same machine (hot-pool, 4,000 a second, 20 s from a cold start), hosts hit 83-93% and the gateway 94%,
with no fault and no mismatch in `weft verify`. There `execute` added 9% to the time in `Machine.Run`, so I left it alone.

**Wrong guesses.** I expected hashing to dominate what was left; behind a cache of 128 hashes it is 4%, and the profile is flat. I
expected a few dozen paths for a function, but the tokens have immutables and so differ in code hash, and every pair of them is a
path of its own. Hence the slow start of `steady`. Checks first used `reflect.DeepEqual`, which was 4% of a host's execution.

**Bounds.** Recording is done in line and takes about 1 ms for a swap. It happens on a key's eighth miss, and only on credit: a process
starts with a million units of work (about 0.2 s) and earns one for each 1,024 gas that it interprets. A path has at most 60,000 units and
8,192 instructions, a key 1,024 paths, and the process 32 MiB of them.

**Not recorded:** creation, `SELFDESTRUCT`, precompiles (so no `permit`), `CALLCODE`, `EXTCODECOPY`, `BLOCKHASH`, `BLOBHASH`, and any
run in which a frame fails other than by `REVERT`. They cost a little more than before, as `factory` shows.

**Evidence that it is right.** The tests in `internal/evm` record at first sight, turn the checks off, and demand the same `Result`
and the same questions to `State` as the bare interpreter, under changed calldata, storage, code, sender, value, access list and gas,
refused answers, and a search for the least gas that works.

| | Runs that a program finished | Differences |
|---|---|---|
| 1,894 state tests (the rest don't decode as transactions that Weft takes) | 11,683, on 1,112 paths | 0 |
| 600 sets of four random contracts | 29,597, on 2,843 paths | 0 |
| `FuzzPrograms`, 17,974 seeds | not counted | 0 |
| every workload but `fill`, with and without Uniswap | about 1,000 each | 0 |

None of these found a bug, so I tested the tests with 26 one-line errors planted in the source. They caught 18. The other eight (two computed jump
targets, value in a static frame, a delegation, the system address, a precompile as recipient, another chain's ID, code that
belies its hash) now have cases in `guards_test.go` that catch them.

The checks in a running node are a net, not a proof. They cover a path's first 16 uses, whose inputs need not differ, and then one in 256. A wrong
result between checks would be used, and would be left to the hosts' digests and `weft verify` to find.

## Immutables

The numbers above are from before this change. Hosts missed too often: each pair of tokens was a path of its own, to be missed
eight times, recorded, and checked 16 times, on every host. Now a program guards a callee's *shape*, its code with the immutables blanked, and reads
them from the code at hand (`straight.Code`). Treating every `PUSH32` as variable would lose the masks and selectors that recording folds away,
so only one that begins with a zero byte counts, which no compiler emits for a literal. An immutable that fills its word, such as a hash,
still makes a shape of its own. The policy for checks is the same. `BenchmarkPrograms` with Uniswap, old and new side by side, one run each:

| Workload | Hits in the first 2,000 | Hits in 100,000 | Paths | µs a run |
|---|---|---|---|---|
| hot-pool | 72.6% → 90.4% | 94.7% → 99.5% | 382 → 55 | 23.0 → 13.1 |
| steady | 66.2% → 90.5% | 93.1% → 99.5% | 423 → 62 | 23.4 → 10.4 |
| wallets | 82.6% → 95.1% | 99.0% → 99.9% | 125 → 16 | 19.5 → 16.1 |
| routes | 83.9% → 90.2% | 99.6% → 99.7% | 48 → 32 | 27.2 → 27.1 |
| dynamic | 61.6% → 69.0% | 78.8% → 79.0% | 144 → 114 | 11.9 → 11.6 |

A host of a dev network hit 99.3% of 60,000 from a cold start. The random contracts now have immutables and are redeployed with others
between runs; they and `guards_test.go` caught all four errors that I planted in the new code. Recording's own profile is flat, and I left it.
