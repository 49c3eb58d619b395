# Full runs of CI

## Since the tests were divided

[`.ci/run` has 8 cores, and the large tests 32](ci-on-eight-cores.md). The large machines are virtual, and lose time to their neighbours. Times are seconds.

| Commit | What ran | Cores | Stolen | `go test` | Race detector | In all | Verdict |
|---|---|---|---|---|---|---|---|
| Just before `9fb53edc` | The large tests, with `go test` beside them | 32 | About 40% | 1,035 | 952 | Stopped at 1,900 | Two stages failed. No slow test had, of 156 |
| `bb3a3ea5` | All but the tests that need npm or Chromium | 32 | Under 2% | 451 | 637 | About 1,400 | Failed: 474 passed, 3 failed, 12 skipped, and three stages |
| `0c69f268` | `scripts/large.sh` | 32 | Under 1% | | 308 | 997 | **Passed:** 237 passed, 9 skipped |
| `0c69f268` | `.ci/run`, on a fresh clone, with nothing beside it | 8 | Not noted | 571 | | 2,073 | **Passed:** 262 passed, 3 skipped |

Every skip is a marked test that failed as expected.

| Failure | Cause |
|---|---|
| `TestGoSetsNoLimit…` | [A race of the test's own](ci-on-eight-cores.md#another-failure-by-chance) |
| `TestEachReleasesTransactionsAreFoundByAddress` | It demanded that a search without an index fails, and the fourth release's sample has one. The fix of bug 613 made such searches answer |
| The lint, and `TestLinksInDocumentsLeadToFiles` | A file that was not formatted, and a link to a page that was not yet written |
| `TestConditionsAreEnforcedOrRefused` | Its fake lacked the latched send of bug 549 |
| `TestConfirmingTheTimeSaysWhatHasKeptItWaiting` | Since bug 96, the rig answers the very question that the test asks |
| `TestARecoveryKeepsTheUpgradeOfAnIdleNetwork` | A real fault of bug 704's fix: a backup was marked with its log's rules, but the versions of backups that a binary knows did not rise with those. They now do |
| `TestFaultsAsTheSecondReleaseIsLeft` | It killed a host before that had noted the log, so since bug 96 the log rightly waited for it too. The test now waits for the note |
| `TestHandshakesDoNotHoldUpOtherClients` | [The flood starved the test's own bystander](ci-on-eight-cores.md#why-the-bystander-of-a-flood-of-handshakes-waited) |
| `TestANewHostWhoseCopyDoesNotFitMakesNoGroupFull`, between those runs | Bug 740, where the fixes of 626 and 632 met |

## Before that

Every full run of `.ci/run` since tests got [cores of their own](cores-of-their-own.md), on 32 cores, whether it passed or not. [Earlier runs](chance-failures.md#full-runs-of-cirun-since) took 19 to 43 minutes.

The times are seconds, as `.ci/run` prints them. The set-up installs, checks the generated files, and builds the slow tests. Then the four other stages begin together.

| Commit | Beside it | Set-up | Lint | `go test` | Race detector | Slow tests | In all | Verdict | Failures, and their causes |
|---|---|---|---|---|---|---|---|---|---|
| `db047d75` | Other builds and tests on the same cores, at a load average of 100 to 270 | 56 | 229 | 893 | 941 | 1,963 | 2,029 | Failed: 436 passed, 10 failed | See below |
| `a2be87ec` | Nothing, but for two minutes of tests at idle priority | 36 | 66 | 267 | 483 | 1,198 | 1,244 | Failed: 449 passed, 1 failed | [The race detector crashed](fake-clock.md#the-race-detector-crashed-on-the-fake-clock) in one test. Mended |
| `41bf0ac5` | Nothing | 26 | 48 | 220 | 366 | 1,128 | 1,161 | Passed: 450 passed, 13 skipped | |
| `8b1641e8` | Other builds and tests on the same cores, at a load average of 55 to 220 | 46 | 87 | 387 | 595 | 1,646 | 1,706 | Failed: 474 passed, 2 failed, 12 skipped | See below |
| `bf0ead9c` | Other builds and networks on the same cores, at a load average of 80 to 230 | 85 | 320 | 771 | 934 | 2,584 | 2,694 | Failed: 477 passed, 3 failed, 12 skipped | See below |
| `b4957663` | Nothing | 92 | 103 | 311 | 452 | 1,259 | 1,351 | Failed: 479 passed, 1 failed, 12 skipped | A fault of the test: see below |
| `b2e2861b` | Nothing | 59 | 106 | 368 | 465 | 1,278 | 1,337 | Failed: 479 passed, 1 failed, 12 skipped | **Not traced:** see below |
| `612f6442` | Other builds and tests on the same cores, at a load average of 130 to 230 | 62 | 210 | 674 | 676 | 1,890 | 1,952 | Failed: 477 passed, 3 failed, 12 skipped, and two stages | See below |
| `92c4dce5` | The same at a lower priority, at 70 to 200 | 69 | 264 | 772 | 859 | 1,753 | 1,822 | Failed: 484 passed, 3 failed, 12 skipped, and one stage | See below |
| `d3692891` | A few short tests | 59 | 102 | 447 | 474 | 1,345 | 1,404 | Failed: 486 passed, 1 failed, 12 skipped, and one stage | See below |
| `40a6b0c1` | For its last eight minutes, the simulation at idle priority: see below | 55 | 101 | 426 | 480 | 1,389 | 1,444 | Passed: 489 passed, 12 skipped | |
| `6679d5ed` | Nothing | not noted | 111 | 488 | 514 | not noted | 1,480 | Passed: 489 passed | |
| `6679d5ed` | Not noted: it ran on another machine | | | | | | 1,464 | Passed | |
| `e91f3419` | Other builds and tests at a lower priority, at 40 to 135 | 47 | 123 | 459 | 539 | 1,392 | 1,451 | Failed: 492 passed, 1 failed, 12 skipped, and one stage | See below |
| `18f63f19` | A few short tests and builds | 42 | 135 | 509 | 461 | 1,417 | 1,477 | Failed: 493 passed, 1 failed, 12 skipped | [Bug 583](bug-583-the-oldest-upload-was-removed.md). Mended |
| `94264647` | Nothing | 41 | 107 | 477 | 418 | 1,375 | 1,429 | Passed: 494 passed, 12 skipped | |

**`db047d75`.** Five failures were no chance, and are mended:
- Both quick stages hung in the console's two browser tests, which had been put on the fake clock. They were ended by hand, so those stages' times say little.
- `TestPlantedBugsFailTheirCatchers`: the fix of bug 266 hid the planted old disk.
- `TestTheDrill` did not confirm the time, which the fix of bug 175 asks for on a machine without NTP.
- `TestALogThatHasLostARevocationStops` found [a regression](bug-04-an-old-disk-leads-a-second-log.md) from the fix of bug 4.

The other five broke bounds on waits, on cores that were not their own. [They are traced here](chance-failures.md).
A wrong guess: that a higher priority would shield the run. The kernel shares the cores between terminals first, so the race detector's tests waited for a core twice as long as they ran.

**`8b1641e8`** is the first run of [the merge](the-merge.md). No slow test failed, and the race detector found no race. Two quick tests failed, neither by chance, and both are mended:
- `TestAfterARecoveryWithoutHistoryOldStateIsReadByPosition` found [bug 554](bug-554-an-idle-store-kept-an-old-proof.md).
- `TestLinksInDocumentsLeadToFiles`: a page of the journal linked to the merge's patch, which that commit had deleted.

Its times were those of a crowded machine: the tests that had a recorded cost took 1.3 times their seconds, and 1.4 times their CPU. We looked at three things:

| Suspicion | Found |
|---|---|
| The merge made `TestEachReleasesNetworkOpensUnchanged` seven times slower: 112 s against a recorded 16 | Wrong. That cost was recorded before the third release's network was stored. One after the other on the same busy cores, `41bf0ac5` took 51 s and the merge 63 s. Their 12,200 calls for stored answers took 28.6 and 29.0 s. The difference is the new check of proofs, at 3 to 5 s for each release |
| The merge made idle nodes busier, since tests that mostly wait used up to four times their recorded CPU | Wrong. Side by side, an idle network of eleven nodes used 409 ms of CPU a second before the merge, and 385 after |
| The race detector's stage holds up the busy slow tests | Right. `internal/host` took 551 of its 595 s. Each of its tests has one processor there, and only eight ran at once on 16 cores. `scripts/race.sh` now runs as many as it has cores. The gain is **not measured** |

The new slow tests' costs come from this run, so they are too high, as are those of nine tests whose old costs were far too low.
The scheduler, run on the recorded costs with a race detector's stage of 366 s, gives 1,125 s for the slow tests of `41bf0ac5`, which took 1,128. For the merge it gives 1,302 s.

**`bf0ead9c`** has the fixes and the splits of packages that followed the merge. Three slow tests failed, while other networks ran on their cores.
We ran each on cores of its own. We also ran two of them on four cores beside eight busy loops, for at most 330 s, once with this code and once with `48af630c`'s.

| Test | What the record shows | On its own cores | Beside busy loops |
|---|---|---|---|
| `TestTheDemoInABrowser` | It waits for "healthy". The console said, rightly, that three nodes waited 92 to 100 ms at a time for CPU time | Passed in 9 s | Not run |
| `TestWrongPredictionsAreHarmless` | The judge found the machine too busy for 326 s. Open-loop sends piled up, 71,318 were never answered, and subscriptions were behind when they were closed. The 60,304 receipts that were compared were right | Passed in 57 and 40 s | `48af630c` broke the same five promises, and one more. This code's load took 135 s to stop against 71, and the test timed out |
| `TestOldNoncesDoNotStopTheSequencers` | Its set-up sends 30,000 nonces of one sender, and repeats each refused one every 200 ms. It fell behind, and never caught up. 17,664 goroutines of the test's own client waited for one lock | Passed in 102 s, as before | Both timed out, but **`48af630c` got through the set-up, and this code still had 19,000 sends open** |

So starved cores explain all three, and the last two are bugs 72 and 302. But they also suggest that the merged design recovers worse than the third release when one sender's resends meet too few cores. That rests on one run of each, and its cause is not traced.

**`b4957663`.** In `TestRandomFaultsBesideTheAbuser`, one `eth_call` reverted with no fault in force, which the judge counts against L5. The answer was right: the call asked for position 119, and one of the contracts that it reads was deployed at 120.
The traders read at one of the last 30 transactions' positions, which in their first moments are still those of the set-up. Any run with traders could fail so. Their calls now ask for no position before the set-up's end. The judge, the limits and the random draws are unchanged.

**`b2e2861b`.** In `TestHandshakesDoNotHoldUpOtherClients`, a bystander's transaction waited 4.7 s beside 12,000 connections that began TLS handshakes. The test had passed in the three runs before, the last of which had the same product code. The cause is not traced, and the test is unchanged.
Its record shows that the gateway used one core, as it should, and closes no idle connection. Two sequencers in turn waited 58 and 76 ms for their disks or cores. In two later runs the flood's own process used a third of a core, so we suspect the disk, which all tests share. It has passed in every run since.

**`612f6442`** was the first run with forerunners.

| Test | Cause |
|---|---|
| The state tests | Their network had no node for a second run. They run only where the tests' archive is at hand, so nobody had seen that |
| `TestANodeThatRunsWrongly…` | A data race of the test's own |
| `TestAHostWaitsForReplicasThatAreBehindBeforeItAnswers` | Never reproduced. The test's fake gave a position that no real host gives, and hosts now go by another field |
| The simulation's `TestPlantedBugs` | Two runs hid five of the bugs from short faults. Some storms now have a lasting one |
| `TestCallsThatReadTheBlockDoNotStopARealLane` | One heavy call made forerunners count as late, so that all calls were run again |
| `TestRandomFaultsBesideTheAbuser` | Probably starved cores: it passed alone with the builds before and after |

**`92c4dce5`.** In one seed, all twelve passers-by of `TestNewClientIsServedByAnOverloadedGateway` happened to call the group that was down, so the test rightly said that it had judged none. One more now calls each contract.
A planted edit no longer compiled. Both tests of [uploaded backups](uploaded-backups.md) met faults that had been mended while the run went on.

**`d3692891`.** One test found [bug 572](bug-572-a-resting-host-passed-a-fork-off.md). And `TestPlantedWait` missed its bug in all six seeds: forerunners now finish the heavy entry of the scenario `lone-entry`, so no receipt needed the silent group. The judge saw only reads wait, in three seeds.
The bug is now planted in a network without forerunners, where three runs caught it at the first or second seed. A second reader noted that the scenario had lost its hard case too, so `TestALoneEntryWithoutForerunners` has that.

Between these, the scenarios `storm`, `pairs`, `shared-lanes` and `sick` had each broken promises of waits on crowded cores. With seed 91001, which the first three had failed, each passed once on eight cores that had only one other test beside them. Only [bug 570](bug-570-a-chain-that-relays-have-pruned.md) was traced of those failures.

**`40a6b0c1`.** Of about 5,000 simulated seeds, one failed: `weft-lab sim --trace --seed 4514`. During a group's outage a sound forerunner skipped eight entries, which the simulation allows only in storms. The checks of outcomes before that one had passed, so it costs a fallback and no wrong answer.
It was [bug 576](bug-576-a-forerunner-ran-settled-failures.md).
A second run of the same code was stopped after two minutes, to correct this page.

**`e91f3419`.** `TestLaneReturnsATransactionWhoseKeysItCannotCatch` met a real change: lanes waited four times as long for a late witness. They now wait twice as long, and the test is unchanged.
`TestARecoveryGivesALostTeamsNumberToNoOtherTeam` took its backup before the host had stored a call, and then deleted that call's history, so the recovery rightly refused. It now waits for the host, as its neighbours do.
