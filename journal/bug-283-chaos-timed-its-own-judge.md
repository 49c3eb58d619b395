# Bug 283: `weft-lab chaos` counted its judge's replay against the network's time

## How it showed
A developer ran five seeds at a time, at a load average of up to 148 on 32 cores. Seeds 28, 30 and 31 failed with "context canceled". In each, the network had given every receipt, block and digest, and the record kept every promise.

## Cause
After the faults the network has a minute for all that is left. In the middle of that, the test replays the whole record in its own process, to learn which state to ask for.
On those three records the replay alone took 42 to 60 s of a core. It asks the network nothing. So the test was wrong, and the network was not slow.

## Fix
The clock stands still during the replay. The network still has one minute in all, and no check, load or seed has changed.

## Tests
`TestTheJudgesOwnTimeIsNotTheNetworks` covers the clock, with a fake time. No test has a whole run with a slow judge. [The review](review.md) has the later runs of these seeds.

## Cost
None to the network.

## Review
A tester who had not made the change read it, and ran its test ten times. The test is as strict. Only `checker.Check` is off the clock, which has just the record, and which the old limit could not interrupt either.
Progress, receipts, blocks and digests must all come before it, within the same minute. Reading the state afterwards gets only what was left of that minute, and a limit that has run out stays so.
The nodes run on during the replay, as they did before. The tester did not run the seeds.
