# Bug 74: a lowered quota stopped a team for minutes

## How it showed

A team that had used its 2G gas a second could send nothing for 235 s after its quota was lowered to 20M.

## Cause

Its debt, two seconds' worth at the old rate, was paid off at the new one. So was the half second of charges that gateways had yet to report.

## Fix

A debt is converted when the quota is lowered, so that it takes as long to pay off as before (`protocol.OwedAt`). Each report says under which quota its gas was taken, and is converted likewise. The totals of gas are not changed.

## Tests

`TestALoweredQuotaHoldsAtOnceAndStopsNobodyForLong` in `internal/gateway/quota`, for keys and addresses, and from an unlimited quota too. The reproducer is beside it.

## Cost

Protocol, and the format of Raft's records: `TeamUsage.GasPerSecond`. A gateway's first report after the change may be converted as a whole, so a team can get one burst of the lower quota for free.

## Review

A tester who had not written the fix had a team fill its quota of 400M gas a second on real processes, with transactions of 1.4M and 14M, and lowered it to 2M. The team's next transaction ran at once, and so did one every 2 s after that.
The reproducer had changed only by its mark. Nothing was found.
