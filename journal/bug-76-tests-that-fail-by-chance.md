# Bug 76: five tests failed by chance on busy cores

## How it showed

On four busy cores, none of three runs of the suite passed: two of `go test ./...` and one of `scripts/race.sh`.

## Causes and fixes

No limit, rate or seed was changed. Two of the tests were made stricter again in the review below.

| Test | Cause | Fix |
|---|---|---|
| `submit`: `TestAKeyIsNotHeldUpByAWriterWhoseGroupAnswersOnlyPings` | The system's. A lead waited for ever for an input from a group that answers only pings | That is bug 36, which has its own file |
| `host`: `TestGroupsThatCannotHearEachOtherStillCountEveryEntry` | The test's. It demanded a recomputation, but a host recomputes only if the settlement is late, and gateways now settle these entries promptly | It first runs as before, with settlements. Then it withholds them from both leads and stops their replicas, so that each must recompute. It demands the same counts, and the same check at the end |
| `e2e`: `TestIndexers` | Starved by other packages. The load rests only for Ponder, so the other two indexers must keep up, and they could not when other networks took the cores | It is a slow test now, and otherwise unchanged. A first fix let the load rest for every indexer. That changed the workload, and was taken back |
| `e2e`: `TestADappBesideAStranger` | Starved by other packages: Ponder was still starting after two minutes | It is a slow test now, and otherwise unchanged |
| `lab/chaos`: `TestSeeds/5` | Starved too: a bystander must be served within 5 s, whatever else takes the cores | It is a slow test now, as `TestASeedWithTheHostileClient`, with the same seed and checks |

A *slow* test is in a file with the build tag `slow`. `go test ./...` leaves it out, and `.ci/run` ends with `scripts/slow.sh`, which runs each such test in a process of its own,
on four cores that no other test has.

## Tests

The host's test passed 20 runs of 20 under the race detector, on four cores that other work kept busy. The three slow ones passed on such cores too, in 56 to 104 s.

## Cost

The README's `go test ./...` no longer runs those three. CI does.

## Review

A reviewer who wrote none of this compared the five tests with those of 5f19178, and read `scripts/slow.sh` and `lab/known`.

| Test | Found | Done |
|---|---|---|
| `submit` | **Weaker.** The old test left the lead to chance, and failed when the hung group did *not* lead. The new one always made it lead, so only the reproducer of bug 36 had the other case, and only with a heavy entry | The heavy test and the light one now run both cases each time |
| `host` | **Weaker.** Every host restarted before the only check, which also ended the replicas' cut. Nothing checked the final state of hosts that had stayed up and cut off | The test ends with that check again. The demand for a recomputation is in `TestGroupsThatCannotHearEachOtherRecomputeWhatIsNotSettled` |
| `TestIndexers`, `TestADappBesideAStranger` | The same but for the build tag, and helpers that moved to other files | This file still described the fix that was taken back, and was corrected |
| Seed 5 of chaos | The same seed, rate, bound and checks. The faults that chaos has gained are drawn from other streams, and only if named or from four rounds on, so the seeds of `TestSeeds` draw what they did | |

The `host` and `submit` tests then passed 10 runs of 10, and 6 of 6 under the race detector, on busy cores. The reviewer did not run the three slow ones.
Those still depend on speed: `slow.sh` keeps other tests off their cores, but not other programs.

**The reproducers.** All 64 files of the bugs' reproducers are in the project, with every test, and none is marked as expected to fail. They differ from the originals only
in the build tag, two comments, one function's layout and helpers that no test used. No test of 5f19178 is gone, and `scripts/race.sh` still picks the same packages.
Seven places in the reproducers skip if the machine is too busy or a moment is missed, as in the originals. A skip fails nothing, so read `slow.sh`'s list. The two of them that are not in slow tests did not skip.

**`scripts/slow.sh`** was tried with tests that fail, panic, skip and exit. Three holes were closed, though no test is known to have fallen through them:
a process that ended with 0 without a verdict counted as passed, a file tagged `slow && linux` would have run nowhere, and skipped subtests were not mentioned.

**`known.Bug`** can't affect a test without the mark. But it takes *any* failure of a marked test for the expected one, also a broken setup or another bug, and a pass is no failure either.
So a marked test guards nothing, and what does work needs an unmarked one. `WEFT_KNOWN_BUGS=1` shows how it fails. That was left as it is.

## A sixth, under the race detector

The reproducer of bug 48, `TestALeaderWithAGapDoesNotStrandItsFollower`, failed once in `scripts/race.sh`. Its follower took 12 s to fetch a snapshot of 57 MB, and was still installing it when the test's 30 s ran out.
Run alone under the detector it needed 20 of those seconds, and the profile was mostly the detector's own work. So there its limit measures the detector.
It now skips with `-short`, which is how that script runs. `go test ./...` runs it as before, with the same limit and load.
A reviewer noted that this is less strict than before: nothing replaces it under the detector, where only bug 48's bound on memory is still tested. A quicker install of snapshots there would let it return.

## Two tests of `rpc`, stalled by their neighbour

`TestPartitionIsNoticedAndHeals` and `TestNothingUnderNewRulesReachesAnOldCaller` failed together once in `scripts/race.sh`. The first call of each used up the 2 s that a dial has.
They ran in parallel with `TestErrorsKeepTheirCodeAndTheConnection`, which makes messages of 64 MiB. Under the detector such a copy is slow and can't be interrupted, so a garbage collection waits for it, and other goroutines wait for that.
With `GODEBUG=gctrace=1`, six runs of nine had a collection of 1.8 to 2.3 s. Those nine passed, so the failure itself was not seen again: the stall has to begin during a handshake.

That test now runs alone, with the same messages and checks, and no limit has changed. In nine more runs the longest collection took 1 s, and `TestConcurrentCallsGetTheirOwnReplies` always took under 1 s, where it had taken up to 3.8.
