# Bug 463: a pause got a team refused for a quota that it never reached

## How it showed
A tester of teams sent a steady 47% of a quota of gas, and paused the contract's group for 10 s. About 110 of 400 transactions were then refused as over the quota.

## Cause
What waits for a group is admitted when the group returns, all at once. The quota saves up only 2 s of the gas that went unused.

## Fix
Once a transaction comes to the quota after being held up for longer than that, its client's transactions wait for gas, for ten times the delay (`catchUpTimes`, in `txpool/bill.go`). They get no more gas than before.

## Test
`TestABacklogWaitsForTheQuotaOfGasThatWentUnused`, in `gateway/txpool`, fails without the fix.

## Cost
For that time, a client that really is over its quota waits too, as far as there is room. A gateway that had none of the backlog still refuses the team while another's backlog takes its gas.

## Still open
The fix does not cover a backlog at another gateway. `TestABacklogAtOneGatewayGetsNothingRefusedAtAnother` shows that, and is expected to fail.
