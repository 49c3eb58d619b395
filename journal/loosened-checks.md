# Checks that were loosened

A reading of the journal at `d9dab741` found eighteen checks that had been loosened, or could not fail. Only those were made strict again for which that brings no risk of a failure by chance. Most of the others were loosened after they had failed, so the system or the judge must be mended first.

| | The check | State |
|---|---|---|
| 1 | The tests of bugs 29, 33, 86, 96, 107, 147, 174 and 177 came to assert the weaker behaviour | **Compared** with the first release's tests. Those of 29, 86, 107 and 147 are back, some under new names, and marked. That of 177, `TestAHostThatHasComputedWronglyGivesNoWitness`, is back unchanged and unmarked: it passed 46 runs of 46 on busy cores, and failed 3 of 3 without a lone host's second run. Those of 33, 96 and 174 have other set-ups since their fixes, and demand as much: 33's and 96's remaining cases are marked, and 174's now replaces the authority. [The list](bugs.md) has their state |
| 2 | The test of a host that has computed wrongly ends its load first | **Strict again:** the load goes on, since a lone host now runs its newest results again before it answers. It passed 214 runs of 214 on busy cores, 30 of them under the race detector. It also passed 20 of 20 without that second run, so row 1's test of 177 is what guards it |
| 3 | The test of bug 175 demands that the log waits, and allows errors of under an hour | Left. Those errors are a known issue again, and `TestClocksThatAreAheadMoveNoTimeAfterEveryNodeHasStopped` shows them. The first release's test still fails, with a time that is a year ahead: that is bug 175. With memos and one earlier transaction it passed 15 runs of 15, which `TestMachinesThatKeptRunningMeasureAnOutageOfAllProcesses` covers |
| 4 | The judge passes a filter's repeated reply if its gateway died within 250 ms | **Strict again:** with `-strict`, every repeat fails |
| 5 | The judge excuses polls that fail for a silent gateway, in too wide a window | **Strict again:** with `-strict`, every such poll fails. Without it, the window is as it was |
| 6 | The simulation's flood of logs was made lighter | **Back, and it fails:** `TestAFloodOfCallsWithThousandsOfLogsEnds` is marked as bug 288. Its 80 calls need about 14 s of the core, and have 24. Ordinary seeds still lack that flood: 300 such calls can need twice the time that there is, whatever the system does |
| 7 | `TestWrongPredictionsAreHarmless` excuses waits, refusals and errors | **Replaced.** Refusals and errors fail it again. `TestWrongPredictionsCostLittleTime` bounds the backlog to a second's work, on the simulation's clock, with the same rate and as many wrong predictions. It has no pauses, and a simpler contract |
| 8 | The judge has exceptions in S3, E2 and R4, and a changed rule for output | **Strict again, or checked.** With `-strict`, S3's exception fails. R4's counts only if the replay's trace is that large, as E2's does only if the reply is full. The rule for output was compared with go-ethereum's `callFrame.processOutput`, and is the same |
| 9 | The test of bug 48 skips under the race detector | Left: a twin with a small log does not skip. Run once under the detector on very busy cores, it failed, and so did its control, which lacks the trigger of bug 48. One follower took 15 of the 30 s to fetch a snapshot of 79 MB. So it would assert a speed, and shows no bug |
| 10 | Bounds on waits leave out the time in which the machine was busy | **Strict again** with `-strict`: a wait that only a busy machine excuses fails. Without it, and so in CI, the excuse stays |
| 11 | Planted bugs that were missed got more chances | Left: with fewer, they are missed by chance. That is a miss of the workload, and no bug of the system. Not run again |
| 12 | The bound on gaps in `logIndex` is looser for a block's first 16 attempts | **Strict again:** a gap is held to 1,024 for each attempt since the last log, and a block's gaps to the allowance. With `-shared`, only the allowance applies, since a stranger may claim more |
| 13 | Five tests' bounds were weakened when lanes came | In part. A client's other calls must be prompt again beside its backlog, and are not: [bug 496](bug-496-a-backlog-holds-up-its-clients-other-calls.md). Three of [the other four](review.md) are back as tests of their own, and fail: bugs [504](bug-504-work-left-to-slow-hosts.md) and [505](bug-505-a-heavy-call-races-the-lane.md). That a flood's own new calls overtake it is left, since the manual now says that each flow is first come, first served |
| 14 | The test of a flood after an outage bounds only the median wait | **Strict again:** it bounds the longest wait too, on its fake clock. No test runs the seed that had failed |
| 15 | `TestWaitingCallsKeepWithinTheGatewaysMemory` could pass without its load | **Strict again:** a failed write fails it |
| 16 | `known.Bug` took any failure, or a pass | **Strict:** a mark names its failure. Only `MayFailWith` allows a pass |
| 17 | Nine tests skip if the machine is busy or a moment is missed, and others without a tool | In part: seven of the nine no longer skip. `flipped_bit`, `overtaken_survey`, `slowlinks`, `heavy_transaction` and `many_waits` judge in any case; `recover` has a minute for its moment, and fails; `costly_reads` judges CPU time on a busy machine too. `full_block` would assert a speed, and `gone_back` depends on a race between nodes. Two further places skip if an answer is late: `copies_test.go` in `lab/cases/pool`, for bug 29, and the flood of bug 48's tests |
| 18 | Five things had no test | In part: `TestABackupHoldsNoPrivateKey` searches each file of a real backup for keys in PEM and DER, though not inside compressed data. `TestAJobWakesOnceTheLogHasTakenItsNonce` fails without the fix of bug 351. Nothing was added for the lane's 64-bit count, a fork between two real binaries, or a scenario that recovers a whole network |

## Changes of fault tests that a second reader has checked

| The change | Verdict |
|---|---|
| `goneBackAfter` also drops the memos of `host-0-0` and `history-1` (`721fa828`) | **As strict.** Its tests need a log that has gone back unheard, which the new memos prevent. Their checks are the same. `TestAnotherRolesMachineStopsALogThatHasGoneBack` has the case in which those machines keep running |
| Six tests of backups use a sequencer that makes no snapshot by the clock (`3461ed9b`) | **As strict,** and one is stricter, since it excuses no refusal any more. They now meet on any machine the Raft log that they met in a run of under 20 s |
| The marked test of bug 483 also removes the parity (`57902174`) | **Stricter.** It demands a recovery after more damage, and its mark no longer allows a pass. `TestABackupMendsTheSnapshotOfALostGroup` has damage that parity mends |
| `TestALastStoreThatWasSetAsideOutlivesItsSuccessor` keeps the replicas running, and denies the host room for their copy (`85e59bf4`) | **As strict.** The host still sets two stores aside with none to replace them, and the checks are the same. It passed 30 runs of 30 on busy cores |
| `editAYoungLogsQuota` began again, up to ten times, if the second release had made a snapshot (`6670f334`) | **As strict, but it could fail by chance,** and was replaced. For this test, that release is built to make its first snapshot after a day. The test runs once, fails if there is a snapshot, and has the same checks. Another reader agreed |
| `TestEverySettlementIsComparedAndNoneDiffers` and `TestAHostWithoutSettlementsAsksTheLead` keep their replicas apart | **Stricter, and as strict.** The first excuses nothing now, and demands that something ran. The second has the same checks |
| `TestPlantedWrongAnswersUnderFaults` became a test for each fault | **As strict** in what must be caught. Each has its own 15 minutes, and the forgetful sequencer's fault is staged so that its bug shows more often |
| The judge knows the refusals of a stopping gateway and for a revoked key | **Looser in one point, by the manual:** a stopping gateway may turn away the resend of a saved transaction. Each refusal needs its fault or revocation |
| The listener of `TestSubscriptionsThatEndTogetherDoNotHoldUpOthersEvents` reads from the start | **As strict.** Its load and its limit are the same |
| `checkSums`, in the tests of backups, asks a relay again while it is not ready | **As strict.** Any other error fails it, and the sums are the same |
