# Bug 243: a starting gateway admitted wallets' transactions before it had read the teams

## How it showed
A tester of the core had wallets send straight to a gateway that restarted while the leader was paused. In 5 of 60 restarts, calls ran that the quota of `anonymous` had to refuse, and sponsored ones were charged to it. No outcome was wrong.

## Cause
Only a request with a key waited for the teams. Until the first reply, the meter went by the cluster file's first quota, and knew no sponsor. Its question can still be at a silent leader when the pool has found the new one.

## Fix
Until then every client's transaction is postponed, like one whose client has too much unfinished (`AdmitOnceLoaded`, in `gateway/quota`). What is saved already does not ask the quota.

## Tests
`TestAStartingGatewayAdmitsNothingBeforeItHasReadTheTeams`, in `ops/teamadmin`, fails without the fix. The tester's program was run again.

## Cost
A transaction that reaches a gateway before that is ready may wait a moment longer. It needed the leader anyway.

## Review
