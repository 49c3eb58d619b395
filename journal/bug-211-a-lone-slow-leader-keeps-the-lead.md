# Bug 211: a leader whose links alone became slow kept the lead

## How it showed
A tester of the fix of [bug 172](bug-172-a-large-record-on-slow-links.md) found it on real processes. Three sequencers on links of 12 Mbit/s carried a transaction of 120 kB each second, with ease, and the leader was restarted once.
Then the new leader's links fell to 60 kB a second. It kept the lead, and small transactions got no receipt in 20 s. Without the restart, or without that fix, another took the lead at once.

The tester also saw that at 25 kB a second a large transaction, which usually took 6 s, now and then took up to 48 s and a dozen elections.

## Cause
Any frame of over 50 ms counted its term as slow, and kept the count alive, though it had deposed nobody. So followers were patient before any election had failed.

And a frame was reported only with its second packet, which on so slow a link often came after the election had begun.

## Fix
Only a message that holds up the heartbeats for 0.25 s counts its term, or keeps the count (`countSlowLeader`). A frame's first packet is reported once the rest is 50 ms late (`rpc.Arriving`).
The invariant is that of bug 172: this only times elections.

## Tests
`TestRecordsThatDeposeNobodyExcuseNoLaterLeader`, in `consensus`, and `TestALeaderWhoseLinksAloneBecomeSlowIsReplaced`, in `lab/cases/log`, failed without the fix. Now only the first does, since such a leader also [hands over by itself](bug-186-a-distant-leader-keeps-the-lead.md#fix). In the tester's case, receipts now take 10 ms.
Only repeated runs show the second part: before, 8 of 16 such transactions took 10 s or more, and now 15 of 15 took 5 or 6 s.

## Cost
[Bug 215](bug-215-records-that-nearly-depose-a-leader.md), since fixed, was what it left. No format or message changed.

## Review
The tester who found it wrote this fix. A second tester found [bug 215](bug-215-records-that-nearly-depose-a-leader.md), the same case with records of a quarter of a second. The rest held, on real processes and busy cores:

- The first case, also with five sequencers and two restarts, and with a pause in place of the restart: receipts took 0.1 s at most.
- On links of 150 kB a second, three and five sequencers met seven faults each. All 1,522 calls of a counter ran once and in order, and none of 2,591 reads was stale.
- At 25 kB a second, four large transactions took 5 or 6 s, and one took 12 s.

The test in `consensus` has a fake clock, and fails without the fix. The other was not run without it, and passed 14 times of 14 on busy cores.
By reading, it could still fail by chance, if a stall stretched its first records to 0.25 s. The fix of bug 215 mended that.
