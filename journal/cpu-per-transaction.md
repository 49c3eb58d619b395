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
