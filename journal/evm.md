# The EVM adapter

**The problem.** Every key that a run touches is a claim, and so a dependency. go-ethereum touches more than a contract can
see: the sender's balance and nonce, the coinbase, whether each callee exists. Left alone, every transaction would need its
sender's group, and all would queue for the coinbase.

**The choice.** There were two ways: to write the state transition again around `vm.EVM`, or to keep `core.ApplyMessage` and
give it a `vm.StateDB` that answers those questions without reading. The adapter does the second, so intrinsic gas, refunds and the
calldata floor are go-ethereum's own code. The first was not built. The price is one trick: until go-ethereum calls `Prepare`,
a balance is boundless, because it is only checking that the sender can pay for free gas. The value was checked before that.

A missing input unwinds the EVM by a panic, since its state interface has no errors. The interpreter restores its depth and
stack in deferred calls, so the machine can be used again; a test holds it to that.

**Cost.** `go test ./internal/evm -bench .`, on one core of a machine that was busy with other work; the middle of three runs.
The contract loads distinct slots from a Go map.

| Slots | A run | Allocations |
|---|---|---|
| 0 | 3.3 µs | 14 |
| 10 | 7.6 µs | 14 |
| 100 | 59 µs | 20 |
| 7,000 | 5.3 ms | 139 |

A slot costs 0.4 to 0.75 µs at any count: tables are scanned up to 24 rows, and indexed by a map beyond. That number was not tuned.

**The state tests.** Each of 1,904 cases from ethereum/tests is predicted, ordered, and run on every participant of a network of
16 groups. Status, gas, logs and the whole state are compared with plain go-ethereum. None differs.

| Cases | |
|---|---|
| 1,651 | run as signed |
| 243 | refused: their gas limit is above Osaka's cap. They are signed again at the cap, and then run too |
| 10 | refused: blob transactions |

1,341 of those run have several participants. To see that the comparison can fail, a revert was made to leave slots warm: 26 cases differed.
Each case is one transaction on genesis, so they say nothing about dependencies. The simulation does.

**Decoders.** Reading the generated code before fuzzing it showed two bugs (docs/bugs.md): it allocates what a header announces,
and its limit for arrays also applied to bytes. `wire.Decode` now walks a message once before decoding it, so memory is at most
a fixed multiple of the bytes received. Forty seconds of fuzzing each target then found nothing: 838,000 inputs for transactions,
182,000 for the calls between nodes, 1.3 million for claims and 166,000 for frames.
