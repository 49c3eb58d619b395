# Bug 186: a leader that has become distant keeps the lead, and some calls wait for seconds

**Open. No fix has been tried.** It costs only time.

## How it showed
A tester of the core put 150 ms between the leader and every other node, under the load of the check of the promises, and saw waits of up to 9 s. The network would have carried on within a second if that leader had died, so it breaks L1 and O4.

It was shown again with real processes and 150 ms each way for 20 s. The leader stayed. 17 of 41,341 waits were over the check's bound of 5 s, the longest 8.5 s: 16 polls of filters, and one send. Every other promise that was checked held.
The delay was a patch to the check's switchboard, which was not kept.

## Cause
Its heartbeats still arrive, so nobody stands against it. And it hands over only if its disk hangs or is full, or if more gateways reach another sequencer. It does not judge how long that takes.
Each record then needs two long round trips, one from the gateway and one to a quorum. Why polls of filters suffer most was not looked into; they keep their cursors in the log.

## Why it was left
A leader sees the same slow answers whether it is far from the others, all are far from each other, or all are busy. Only in the first case does a change of leader help. In the others the lead would go round and round, and each change costs the clients a pause.
To tell them apart, followers would have to measure their distance from each other and report it, and the leader hand over only to one that is much nearer to a quorum. That is possible, in `sequencer/fitness.go`.
It was found too late to be built and tried under overload, where a wrong judgement would do the most harm.

## Tests
`TestALeaderThatHasBecomeDistantHandsOver` shows that the leader stays, and is expected to fail.

## Review
