# Checks that were loosened

A reading of the journal at `d9dab741` found eighteen checks that had been loosened, or could not fail. Only those were made strict again for which that brings no risk of a failure by chance. Most of the others were loosened after they had failed, so the system or the judge must be mended first.

| | The check | State |
|---|---|---|
| 1 | The tests of bugs 29, 33, 86, 96, 107, 147, 174 and 177 came to assert the weaker behaviour | In part: 29, 33, 86, 96 and 107 are known issues again. For the others, see [the list](bugs.md) |
| 2 | The test of a host that has computed wrongly ends its load first | Left: it had failed in CI under load |
| 3 | The test of bug 175 demands that the log waits, and allows errors of under an hour | Left, but those errors are a known issue again |
| 4 | The judge passes a filter's repeated reply if its gateway died within 250 ms | Left: bug 86 is open |
| 5 | The judge excuses polls that fail for a silent gateway, in too wide a window | Left: bug 155 is open, and a narrower window depends on timing |
| 6 | The simulation's flood of logs was made lighter | Left. The old flood has not been tried under rules 3 |
| 7 | `TestWrongPredictionsAreHarmless` excuses waits, refusals and errors | Left: it had waits of 9 s |
| 8 | The judge has exceptions in S3, E2 and R4, and a changed rule for output | Left. That rule is still unchecked |
| 9 | The test of bug 48 skips under the race detector | Left: a twin with a small log does not skip |
| 10 | Bounds on waits leave out the time in which the machine was busy | Left: a busy machine would fail them |
| 11 | Planted bugs that were missed got more chances | Left: with fewer, they are missed by chance |
| 12 | The bound on gaps in `logIndex` is looser for a block's first 16 attempts | Left |
| 13 | Five tests' bounds were weakened when lanes came | Left: [the lane does not meet the old ones](review.md) |
| 14 | The test of a flood after an outage bounds only the median wait | Left: the longest wait depends on the machine |
| 15 | `TestWaitingCallsKeepWithinTheGatewaysMemory` could pass without its load | **Strict again:** a failed write fails it |
| 16 | `known.Bug` took any failure, or a pass | **Strict:** a mark names its failure. Only `MayFailWith` allows a pass |
| 17 | Nine tests skip if the machine is busy or a moment is missed, and others without a tool | Left: each of the nine needs another set-up before it may fail |
| 18 | Five things had no test | In part: `TestABackupHoldsNoPrivateKey` searches each file of a real backup for keys in PEM and DER, though not inside compressed data. Nothing was added for bug 351, the lane's 64-bit count, a fork between two real binaries, or a scenario that recovers a whole network |
