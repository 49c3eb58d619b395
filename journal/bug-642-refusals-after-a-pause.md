# Bug 642: a group's pause got transactions refused, far below the limits

**Its cause is fixed with [bug 641](bug-641-a-wait-for-a-nonce-is-no-overload.md).** A model that tested the limits found it.

## How it showed
The busiest token's group paused for 10 s under 25,000 tx/s of `hot-pool`. In three runs on 32 cores, 0, 44 and 1,122 transactions were refused while the backlog drained. On 8 cores, a pause of 30 s at 4,000 tx/s had 15,606 refused.

## Cause
Only what grew late while the group was down was spared the bound of 15 s. What came after its return, and waited behind those nonces, counted as an overload. The later nonces of each such job were refused with it, which the manual did not say, and now does.

## Fix and test
Those of bug 641. A test on the step function shows the rule. In one run of the finder's script on 32 cores, 226,810 were in flight, and none was refused.
