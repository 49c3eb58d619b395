# Tests that were loosened, or failed by chance

A reading of `cb4b4296` listed the tests that had become weaker since `48af630c` without a checked replacement, and those that had failed once with no traced cause. This page has every row of both lists.
[An earlier page](loosened-checks.md) has those of the second release. All runs here were on eight cores with a load of 70 to 150, so no wait was measured.

To see whether a test guards its rule, we took the rule out with `go test -overlay`.

## Loosened

| Test | Now |
|---|---|
| Bug 177's lone host | **Shown, and open.** `TestALoneHostGivesNoWrongValueThatTheThirdReleaseHasStored` always fails, and is marked as bug 565. The third release ran such results again at a lone start, and nothing does now. The old store is a stand-in: the host sees its entries under rules 3, with settlements of one run |
| `TestANodeWithAnOldDiskEndsNoWaitForTheOthers` | Not changed here. It goes with [bug 96](bug-96-a-log-goes-on-unheard.md) |
| `TestEveryRunIsMatched…` | **Equal again, for settlements that come with their entries:** `TestEverySettlementIsComparedAndNoneDiffers` also demands that no second run is asked for. **Open for late ones.** A host that had to look them up compared 216 of 221, since it gives up on the log after 3 s, and looks after 4. A settlement that comes after a ruling is still dropped. To compare it, a host would have to keep each such result's digest and fetch the settlement. Two machines have agreed on that result, and history compares its receipt |
| `TestAHostNoticesAWrongInput…` | **Replaced in part.** `TestAHostRaisesTheAlarmIfASettledInputDiffersFromItsStore` takes a whole host as far as the metric that pages, and `TestEveryRunIsMatched…` demands that it stays at 0. The old test also demanded an objection to the settlement's gateway. There is none now, since two runs had that input, and the host's store is the likelier culprit |
| 13 of 19 planted bugs; `TestPlantedWait` | **Open.** Each needs a scenario that exposes it for certain, and many runs on quiet cores to show that |
| `TestTwoSlowReplicasHoldWorkBack` | **In part.** In `TestTwoSlowReplicasComeBackWithinSecondsOfTheLog`, two real hosts can run a third of the load, and must come back within 3 s of the log while it goes on. It fails if they can take neither results nor outcomes from the third. It does not bound their worst lag: see below |
| The judge | **Open.** `-strict` fails on known bugs and on a busy machine, so in CI it would fail by chance |
| The simulation | **The first is strict again.** "Settlement without inputs" counts only while the host still holds the entry for its settlement. 20 of the seeds 1 to 24 reach it. The late settlement and the three scripts are left |
| Steady calls' order | Left: the promise itself is weaker, and the test keeps it |
| `TestAnOverloadedLaneGetsLittle…` | Left: a reader has accepted it |
| The uploads' 5% test | **Open,** and not looked at |
| `host/room_test.go` | **Under load again,** both tests, at a tenth of the rate while they wait. At the full rate they passed too, but took 16 and 23 s of CPU time, against 3 and 6. The case of results that are only in memory stays |
| The test of damaged empty blocks | **Restored.** Its first case waits until an index covers the segment, and then recovers without `--join-gaps`. The second still demands the refusal |
| The pool's flood; a gap of 100; bug 318's chain | Not changed here. They go with the pool's fixes |
| `peak-faults` | **Checked, by one more command.** A victim may be on any machine, so none can tell alone. Each prints what it aims at and what it hits, and `promises.sh struck` fails if a fault hit nothing anywhere. That was tried only on made-up output |
| The race detector | **Open.** Runs on the real clock under the detector would depend on speed |
| Tests moved to the fake clock | **Open.** `Rig.SlowDown` now lets a host's runs take time, and one test uses it. The statements that it reaches were not counted |
| Marks and skips | See below |

### Marks and skips

| Mark or skip | Now | Runs, all of which showed the bug |
|---|---|---|
| 156, 212, 228, 311, 343, 516, 565 | **Strict.** A lock, the fake clock or a plain rule decides each | 10 to 20 each, and 9 for 565 |
| 330 | **Strict.** A wait could end just before the call, though none did. So the test now takes up to 20 rounds | 330 single rounds |
| 91 | **Strict.** The reply's size decides it | 3 |
| 453 | **Strict,** by reading: the test waits until the store has an object of this release | None |
| 72, 298, 302 | May pass: speed decides them | |
| 552 | Goes with that bug's fix | |
| `copies_test.go` | Still skips if a gateway's answer takes over 0.5 s. That is the open part of bug 29, and the tests on the fake clock have the same cases | |
| `gone_back_test.go` | Still skips if the old sequencer leads before it is called, and stops. Both ends are right, and a race between processes chooses | |
| `full_block_test.go` | Still skips if no burst fills a block of 100 ms within a minute. To fail then would assert a speed | |
| The state tests | Still skip without their archive, which is not ours to commit | |

A marked test that skips, as 453's does without git's history, used to count as a pass. Its mark now skips too.

### The lag of two slow replicas
The load is 190 entries a second, and a slow host makes one run at a time. Times are the fake clock's.

| Try | Result |
|---|---|
| Runs of 50 ms, and a lag of at most 5 s | It failed at once. The slow hosts copied the third's results after 4 s, and then stood still for over 5. An engine starts 64 runs at once, so the old and the new one's may have taken 6.4 s |
| Runs of 15 ms, and the same bound | It failed in 1 run of 13. In 12 more runs of 16 s, the worst lag was 4.5 s, and it did not grow |

Those runs show why no bound near 5 s is certain. **The fast host lags too, by about 1.5 s,** and says so. Nobody copies a host that lags, so the slow ones must wait for a moment at which it does not.
By reading, it waits a round of 600 ms for each slow host that still tells of recent runs. That was not changed, and not tried on real processes.

## Failed by chance

| Test | Now |
|---|---|
| `TestHandshakesDoNotHoldUpOtherClients` | It now prints the slowest call's timeline, and no longer times the signing of the bystander's transaction. That [traced it](ci-on-eight-cores.md#why-the-bystander-of-a-flood-of-handshakes-waited): the time went in the test, whose flood now has a process of its own |
| `TestAHostWaitsForReplicasThatAreBehindBeforeItAnswers` | **Traced, by reading: the test was wrong.** See below |
| `TestOldNoncesDoNotStopTheSequencers`, `TestWrongPredictionsAreHarmless` | **Open.** They fell behind on crowded cores. To tell whether the fixes of backlogs help takes the same crowding, with both builds |
| `storm`, `pairs`, `shared-lanes`, `sick`, with calls still open | **Open.** No record was kept |
| `freezes`, `sick`, with a leader that kept the lead | **Open,** and not looked at |
| `torrents`, `braked`, `slow-hosts`, `drain`, `blackouts`, `carry-on`, `no-backup`, `lost-zone`, `lanes` | **Open.** Only runs on quiet cores can judge waits |
| `links`, `ranges`, `all-at-once`, `standstill`, `thin`, `crowds` | **Open,** as bug 302 |
| `TestRandomFaultsBesideTheAbuser` | **Open.** No record was kept |
| `TestNodesWithoutTheirPartsCopyOthersOrWait` | Not traced. It now runs on the fake clock, where starved cores expire no time-out |
| `TestASequencerThatCanSaveNoSnapshot…` | [Its cause was recorded](six-sequencers.md): a hand-over for slowness. It now runs on the fake clock, where no node is slow |
| `TestStatusFailsWhileNoTransactionGetsThrough`, `TestTheFirstReleasesBackupRecoversAlone` | **Open.** There is no record. We read no race in the first. The second, now `TestEachReleasesBackupRecoversAlone`, was not read |
| `TestWithoutHistoryAGroupWithOnlyAnOldDisk…`, `TestAHostThatIsSlowToWarmUp…` | Each waited two real minutes for a log that grew by a few positions a second. Both now run on the fake clock, where that rate is fixed |
| `TestALoneEntry`, three time-outs at `1e651b78` | **Open.** No record was kept |

### The host that waits for its replicas
The test's replicas said that they had stored nothing, but gave their tally at the position `Forever`. At `612f6442` a host ended its wait at any tally at or beyond its own end, so it never waited in this test.
The test still passed as a rule, since other things hid the wrong value. So it guarded nothing, and failed when a read came first. Hosts have since gone by the stored position, but two things still hid the value:

- A host that starts without a vote compares its store with the log, and finds the planted result so.
- The value was planted in a counter. The next entry tells the store the counter's true earlier value, and reads then get that.

With the wait taken out and only the first of those removed, the test still passed 1 run of 2. Its first answer is now a true one of a replica that is behind, the log can't be compared, and no entry touches the planted key.
Without the wait it now fails 3 runs of 3, as does `TestAHostAsksSlowReplicasAgainBeforeItAnswers`. With it, each passed 12 of 12. `TestAHostWaitsUntilAReplicaCanCompareItsWholeStore` has the last two changes too.

**A wrong guess** was to refuse the host's look-ups of entries. It then tries them for 2 s, in which its audit holds the vote, so the test passed without the wait.

The same reading found a race in the host: [bug 710](bug-710-a-vote-that-was-forgotten.md).
