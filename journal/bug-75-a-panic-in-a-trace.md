# Bug 75: a panic in a block's trace would have ended the gateway

## How it showed

By reading. No input is known that makes the EVM or a tracer panic.

## Cause

The server recovers on a method's own goroutine. `debug_traceBlock…` and `eth_fillTransaction` run the EVM on others.

## Fix

Those goroutines recover too (`ethapi/survive.go`), and the call fails with "method handler crashed". No other goroutine of a read runs the EVM.

## Tests

`TestAPanicOnAMethodsOtherGoroutinesFailsOnlyItsCall` in `internal/gateway/ethapi/calls`, and `TestAPanicInOneOfABlocksTracesFailsOnlyItsCall` in `traces` beside it.

## Cost

None.

## Review

A tester who had not written the fix listed every goroutine that a gateway starts. No other runs the EVM for a read, and a run that panics gives its core back. Predictions of transactions do not recover, as the hosts' runs of them don't. Nothing was found.

## Residue: predictions

A reader of the journal listed the last point as a bug. Still no such input is known, so the tests plant a panic in a precompile. Neither a gateway's pool nor a lane caught it.

`evm.Machine.Predict` now turns a panic of the EVM into a result with `ErrCrashed` and the keys that led to it, and renews the machine. A lane returns such a transaction. A gateway never submits it, and refuses it once a dry run has crashed too, since the prediction may have guessed wrongly. One that is saved already waits for a state on which it runs, which has no test.

`TestATransactionThatCrashesTheEVMIsRefused` and `TestALaneReturnsATransactionThatCrashesTheEVM`, in `internal/gateway/txpool`, panic without the fix. The client gets the panic's message, and no node logs its stack. Runs without compiled traces now record their inputs too, at a cost that was not measured.

## Residue: saved entries

A transaction that panics only on the state at its position is saved, and ended each node that ran it. The executor now gives no outcome for it instead.
A finisher then asks the hosts, and history reports an error. A host logs the stack, names the position on `/readyz`, and goes on answering for what does not need that entry.
`TestAHostOutlivesAnEntryThatCrashesTheEVM` and `TestACrashThatNoPredictionForesawEndsNoNode` fail without that. History's and the relay's part have no test.

**Still open:** no node may invent the outcome, so its groups store nothing further until a release mends the EVM. `TestASavedTransactionThatCrashesTheEVMEnds` is marked.

The short path makes no prediction in the lane, so a call there that panics only on a newer value is saved, where a prediction would have kept it out. That widens what is open.
A replay that panics only fails, and the whole run is made (`TestAReplayThatPanicsOnlyFails`).
