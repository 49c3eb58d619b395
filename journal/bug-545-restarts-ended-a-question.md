# Bug 545: restarting the sequencers one at a time opened a log that waited for the nodes that keep data

**Fixed.** A tester found it on real processes. The third release has the same rule.

## What happened
All three sequencers had old disks, and the leader asked whether they had all that was saved. The tester restarted them one at a time, as an operator may when a network seems stuck.
One new leader then asked about the *time* instead, which it does only once the log's end is settled. The last sequencer came back 130 ms later, and stopped it by luck. With that one away, positions were given out again.

## Cause
A leader asked the other nodes only if it knew that most sequencers had restarted. It learnt that from their surveys, and kept it in memory. The sequencer that restarts last sees no survey but its own, so it took the others for ones that had kept running.

## Fix
**A process that has not seen the log grow is in doubt** (`sequencer/rejoin/standstill.go`), so it asks the other nodes before it leads. It still waits for nobody if most sequencers' machines have kept running.

| Option | |
|---|---|
| Keep the list of restarts in the memo | A reboot of one machine drops it |
| Pass the doubt on in the survey's reply | Exact, but a new field, which the third release would not send |
| Ask only the other sequencers whether they have seen growth | One that kept running but lagged would end the doubt of two old disks |
| Doubt until the log has grown | **Chosen.** It rests on no hearsay |

The log grows every 100 ms, so a healthy network meets this only if a sequencer becomes leader straight after its start. That leader then loses up to a second if a node hangs; it was not measured.

## Test
`TestRestartsOneAtATimeEndNoQuestionAboutTheLogsEnd` failed five times of five without the fix. Its first form failed once in three: two sequencers took turns to lead, in step with the order of the restarts.

## The fix had a cost: a question after restarts that waited for readiness
`TestTheLogHoldsOnlySoManyUnfinishedTransactions` then failed 6 times in 40. It replaces each sequencer's disk once the last is ready, on machines without memos, and runs no node that keeps data.
A sequencer was ready up to 100 ms before it saw the log grow. If the leader stopped in that time and this one took over, only one of three could vouch for the log's end. So it waited for the other nodes, or for the operator. Nothing was lost.

**A sequencer is now ready only once it has seen the log grow** (`whyBehind`). The test could have waited for that instead, but an operator has only readiness to go by.
That test then passed 40 times in 40. `TestRestartsThatWaitForReadinessRaiseNoQuestion` failed 7 times in 10 without the change, and never in 10 with it.
