# Bug 492: a host that was slow to warm up kept leaving the log

## How it showed
In [a check of the promises](checks-of-version-2.md), a whole group was wiped. One host was still not ready after 45 s, and kept saying that "a peer is seconds ahead".

## Cause
A host that is a second behind stops its engine, and copies a replica's results. The next engine has no code and no outcomes in memory. If it needs over a second to get them, it is stopped too, and so on for ever.

## Fix
Each engine that follows one which never caught up may lag for twice as long, up to 16 s. Once an engine has caught up, a second is enough again.

## Test
`TestAHostThatIsSlowToWarmUpStaysWithTheLog` fails without the fix. The check that first showed it was not run again, so it is not certain that this was its only cause.

## Cost
A host that can't run its entries at all now copies every 17 s, and not every two. Callers go to its replicas meanwhile.
