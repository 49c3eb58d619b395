# Bug 75: a panic in a block's trace would have ended the gateway

## How it showed

By reading. No input is known that makes the EVM or a tracer panic.

## Cause

The server recovers on a method's own goroutine. `debug_traceBlock…` and `eth_fillTransaction` run the EVM on others.

## Fix

Those goroutines recover too (`ethapi/survive.go`), and the call fails with "method handler crashed". No other goroutine of a read runs the EVM.

## Tests

`TestAPanicOnAMethodsOtherGoroutinesFailsOnlyItsCall` in `internal/gateway/ethapi`.

## Cost

None.

## Review

A tester who had not written the fix listed every goroutine that a gateway starts. No other runs the EVM for a read, and a run that panics gives its core back. Predictions of transactions do not recover, as the hosts' runs of them don't. Nothing was found.
