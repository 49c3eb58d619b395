# Bug 238: a log's index in a trace was not its `logIndex`

## How it showed
A tester of clients compared `callTracer`'s logs with go-ethereum's, where `index` is the receipt's `logIndex`. Here it began at 0 in every transaction (R4).

## Cause
A run numbers its own logs, and only receipts added their transaction's part.

## Fix
The tracer is given each log with the receipt's index (`numberLogs`). One function makes both.

## Tests
`TestALogInATraceHasItsReceiptsIndex`, in `internal/gateway`, fails without the fix.

## Cost
None.

## Review
A tester ran the first case again, and compared 239 logs in the traces of five blocks with their receipts, beside reverts and void attempts. Every index agreed. The test fails without the fix.
