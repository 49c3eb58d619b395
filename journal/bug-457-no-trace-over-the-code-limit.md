# Bug 457: a transaction that failed for its codes has no trace

**Open.** A tester of limits found it.

## How it showed
A call was saved just behind a write that made it look at 2,049 codes. It rightly failed. But its trace was error -32005, "code limit exceeded", with every tracer, and so was its part of the block's traces.

## Cause
The limit unwinds the run by a panic, so the tracer never hears of the transaction's end. `resultOf`, in `ethapi/trace.go`, throws such a trace away.

## What might fix it
No fix has been tried. `Machine.Trace` could end the frames with that error, and the transaction with all its gas.

`TestATransactionThatFailedForItsCodesHasATrace` is expected to fail.
