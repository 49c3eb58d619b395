# Bug 187: a revert's reason took a trace past its bound

## How it showed
A tester of clients' tools saw it by reading, and a developer of the gateway showed it. A call that reverted with a reason of 2.5 MB got a trace of 20 MB, though traces have 16 MiB at most. Up to four times the bound was possible.

## Cause
`callTracer` gives a revert's reason as text beside its output, and JSON makes six bytes of a control character. Only the output was counted.

## Fix
Six bytes are counted for each of the reason's (`boundCalls`).

## Tests
`TestARevertsReasonCountsTowardsATracesBound`, in `internal/gateway`.

## Cost
A trace with megabytes of plain reasons is refused sooner than it need be. No format or message changed.

## Review
A tester traced reverts with reasons of 100 bytes to 2.5 MB of zeros, on real processes. With `callTracer`, also with `onlyTopCall`, 1.9 MB gave a trace of 15.2 MB, and 2.5 MB was refused.
`flatCallTracer` gives no reason, and was not refused. The test fails without the fix.
