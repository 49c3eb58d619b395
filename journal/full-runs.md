# Full runs of CI

Every full run of `.ci/run` since tests got [cores of their own](cores-of-their-own.md), on 32 cores, whether it passed or not. [Earlier runs](chance-failures.md#full-runs-of-cirun-since) took 19 to 43 minutes.

The times are seconds, as `.ci/run` prints them. The set-up installs, checks the generated files, and builds the slow tests. Then the four other stages begin together.

| Commit | Beside it | Set-up | Lint | `go test` | Race detector | Slow tests | In all | Verdict | Failures, and their causes |
|---|---|---|---|---|---|---|---|---|---|
| `db047d75` | Other builds and tests on the same cores, at a load average of 100 to 270 | 56 | 229 | 893 | 941 | 1,963 | 2,029 | Failed: 436 passed, 10 failed | See below |
| `a2be87ec` | Nothing, but for two minutes of tests at idle priority | 36 | 66 | 267 | 483 | 1,198 | 1,244 | Failed: 449 passed, 1 failed | [The race detector crashed](fake-clock.md#the-race-detector-crashed-on-the-fake-clock) in one test. Mended |
| `41bf0ac5` | Nothing | 26 | 48 | 220 | 366 | 1,128 | 1,161 | Passed: 450 passed, 13 skipped | |
| `8b1641e8` | Other builds and tests on the same cores, at a load average of 55 to 220 | 46 | 87 | 387 | 595 | 1,646 | 1,706 | Failed: 474 passed, 2 failed, 12 skipped | See below |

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
