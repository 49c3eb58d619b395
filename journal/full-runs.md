# Full runs of CI

Every full run of `.ci/run` since tests got [cores of their own](cores-of-their-own.md), on 32 cores, whether it passed or not. [Earlier runs](chance-failures.md#full-runs-of-cirun-since) took 19 to 43 minutes.

The times are seconds, as `.ci/run` prints them. The set-up installs, checks the generated files, and builds the slow tests. Then the four other stages begin together.

| Commit | Beside it | Set-up | Lint | `go test` | Race detector | Slow tests | In all | Verdict | Failures, and their causes |
|---|---|---|---|---|---|---|---|---|---|
| `db047d75` | Other builds and tests on the same cores, at a load average of 100 to 270 | 56 | 229 | 893 | 941 | 1,963 | 2,029 | Failed: 436 passed, 10 failed | See below |
| `a2be87ec` | Nothing, but for two minutes of tests at idle priority | 36 | 66 | 267 | 483 | 1,198 | 1,244 | Failed: 449 passed, 1 failed | [The race detector crashed](fake-clock.md#the-race-detector-crashed-on-the-fake-clock) in one test. Mended |

**`db047d75`.** Five failures were no chance, and are mended:
- Both quick stages hung in the console's two browser tests, which had been put on the fake clock. They were ended by hand, so those stages' times say little.
- `TestPlantedBugsFailTheirCatchers`: the fix of bug 266 hid the planted old disk.
- `TestTheDrill` did not confirm the time, which the fix of bug 175 asks for on a machine without NTP.
- `TestALogThatHasLostARevocationStops` found [a regression](bug-04-an-old-disk-leads-a-second-log.md) from the fix of bug 4.

The other five broke bounds on waits, on cores that were not their own. [They are traced here](chance-failures.md).
A wrong guess: that a higher priority would shield the run. The kernel shares the cores between terminals first, so the race detector's tests waited for a core twice as long as they ran.
