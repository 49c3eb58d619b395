# Bug 286: `weft status` did not say that the log is crowded

## How it showed
A tester of the fix of [bug 196](bug-196-one-client-fills-the-log.md) noted it, and a developer's test showed it. While the log was crowded, the status named the group that was down and the transactions that waited. Nothing said why busy contracts of other groups were slow.

## Cause
A sequencer reported only that it refuses all new transactions, which a crowded log does not.

## Fix
It reports that too, and the status has it as a severe problem.

## Test
`TestVoidsThatWaitKeepOutNobodyElse` now also asks for the status, and fails without the fix.

## Cost
One more field of `LogHealth`.

## Review
A tester read the change and found no fault. It was not tried with real processes.
