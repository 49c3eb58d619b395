# Bug 457: a transaction that failed for its codes has no trace

A tester of limits found it.

## How it showed
A call was saved just behind a write that made it look at 2,049 codes. It rightly failed. But its trace was error -32005, "code limit exceeded", with every tracer, and so was its part of the block's traces.

## Cause
The limit unwinds the run by a panic, so the tracer never hears of the transaction's end. `resultOf`, in `ethapi/trace.go`, throws such a trace away.

## Fix
`Machine.Trace` now ends each open frame with that error, and the transaction with all its gas (`trackingFrames`). As it is unwound, go-ethereum says that the calls have succeeded, and the tracer must not hear that.
`debug_traceCall` still gives the error, as `eth_call` does. So does `prestateTracer`, which would have to hold all those codes: that is the bound of [bug 245](bug-245-a-trace-stops-indexers.md).

## Tests
`TestATransactionThatFailedForItsCodesHasATrace`, in `gateway/ethapi/traces`, lost only its mark. `TestTheTraceOfATransactionThatFailedForItsCodesShowsNoEffect` checks what the trace says.

## Cost
None.
