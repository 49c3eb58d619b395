# Bug 186: a leader that has become distant keeps the lead, and some calls wait for seconds

**Open. Fewer round trips for polls were tried, and did not help.** It costs only time.

## How it showed
A tester of the core put 150 ms between the leader and every other node, under the load of the check of the promises, and saw waits of up to 9 s. The network would have carried on within a second if that leader had died, so it breaks L1 and O4.

It was shown again with real processes and 150 ms each way for 20 s. The leader stayed. 17 of 41,341 waits were over the check's bound of 5 s, the longest 8.5 s: 16 polls of filters, and one send. Every other promise that was checked held.
The delay was a patch to the check's switchboard, which was not kept.

## Cause
Its heartbeats still arrive, so nobody stands against it. And it hands over only if its disk hangs or is full, or if more gateways reach another sequencer. It does not judge how long that takes.
Each record then needs two long round trips, one from the gateway and one to a quorum. So does each read of the log's end: 0.6 s.

A poll of a filter makes four such calls in a row: for its cursor, the log's end, its lease, and that lease's last confirmation. That is 2.4 s, and the quickest tenth of the polls took about that.
Polls of one filter take turns. One that finds the lease taken waits for the holder's confirmation and release, reads the cursor until it sees that, and claims again. Slow polls overlap more, so the median was 4 s.
The long waits that were looked at ended with an empty answer, and not at a time-out.

## What was tried
Two of those round trips were taken out: the cursor and the log's end were asked for at once, and a waiting poll repeated its claim in place of reading the cursor.
Each build ran once under the check of the promises, with the leader 150 ms away for 25 s, on a busy machine:

| | Polls | Median | Longest | Polls over 5 s | All waits over the check's bound |
|---|---|---|---|---|---|
| As it is | 67 | 4.0 s | 8.8 s | 14 | 198 |
| With both changes | 69 | 3.9 s | 7.9 s | 26 | 36 |

The polls were no quicker, so the change was dropped. The calls that are left keep a filter from giving an event twice.
In the first run most of the waits were not polls. It had 330 void attempts against 56 in the second, which neither change touches. So even quick polls would not keep L1: the lead has to move.

## Why it was left
A leader sees the same slow answers whether it is far from the others, all are far from each other, or all are busy. Only in the first case does a change of leader help. In the others the lead would go round and round, and each change costs the clients a pause.
To tell them apart, followers would have to measure their distance from each other and report it, and the leader hand over only to one that is much nearer to a quorum. That is possible, in `sequencer/fitness.go`.
It was found too late to be built and tried under overload, where a wrong judgement would do the most harm.

## Tests
`TestALeaderThatHasBecomeDistantHandsOver` shows that the leader stays, and is expected to fail.

## Review
