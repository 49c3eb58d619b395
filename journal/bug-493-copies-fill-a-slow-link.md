# Bug 493: copies of one large record filled a slow link, and the log stopped

No answer was wrong, and nothing was lost.

## How it showed
A developer ran the slow tests on crowded cores, and `TestALargeTransactionIsSavedOverSlowLinks` failed. With 25 kB a second between the sequencers, one transaction of 120 kB had no receipt after a minute, where it usually takes six seconds.
That case alone then took about a minute or more in 12 of 60 runs on the same cores. Often one sequencer led all the time, while every other node said that none did.

## Causes
1. **One caller's deadline made all others send again.** A node has one guess of the leader, and a call is sent again as soon as that changes. `askLeader` moved the guess after any error, also if its own context had ended.
   A question for the head ends after 5 s, and the record takes 4.8 s. So with a little delay the gateway submitted the transaction again, the next question waited behind that copy, and so on for ever. A log of each large message showed a new copy every 5.04 s.
2. **A leader that probes a follower sent its records again at each answer to a heartbeat.** Those answers wait for no disk, and the answer to a record does. So a sync of 300 ms after an election queued ten copies. This one was found by reading, and shown only on a fake clock.

## Fix
1. A call whose context has ended leaves the guess alone. It asks the other sequencers whether one of them leads, so a frozen leader is still left.
2. A probe that is repeated for a heartbeat's answer has no records (`stepRaft`).

Of 36 more runs on crowded cores, none failed, and the longest took 19 s with its start.

## Tests
`TestACallerThatGivesUpOnASlowLeaderLeavesTheGuess`, in `peers`, and `TestARecordIsSentOnceToAFollowerWhoseDiskIsSlow`, in `consensus`. Each fails without its fix.

## Cost
If a probe was really lost, its records come one round trip later. No message or format changes.

## An attempt that failed
The second fix came first, and alone it did not help: 14 of 72 runs took over 25 s, and 11 of them over a minute.
