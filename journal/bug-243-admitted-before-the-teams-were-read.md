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
A tester looked for a way in which this could stop a gateway for good, and found none. Under load, the only gateway was killed and started twelve times while one, two or all three sequencers were paused, and those then went on or were killed and started.
No transaction failed, and the longest took 2.8 s, with the quorum away for 2 s. By reading, a postponed transaction is tried again at each tick, and a gateway that can't read the teams was never ready anyway. The test fails without the fix.
