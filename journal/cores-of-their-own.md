# Cores of their own

## The problem
CI took 33 minutes on 32 cores, and failed by chance in about two runs of five. Its stages ran in turn, and each was crowded in its own way:
- `go test ./...` ran up to 32 packages with 32 tests each. Among them, 138 tests started nodes as processes, on the real clock, and one network had 32 hosts.
- Two slow tests that mostly wait shared four cores, so one's start could stall the other.
- A failed test's folders were deleted, so several failures were [never traced](chance-failures.md).

Tests in one process now have [a fake clock](fake-clock.md). This page is about the others.

## What moved behind the slow tag
| Folder | Tests |
|---|---|
| `internal/gateway` | 94, a fuzz target and a benchmark |
| `internal/ops/membership` | 24 |
| `internal/sequencer/mover` | 7 |
| `e2e` | 6 |
| `internal/ops/devnet` | 4 |
| `lab/upgrade` | 1 |

Whole files got the tag, and no test changed. So a few that start nothing moved with their files. `go test -tags slow -list . ./...` gave 2,122 names before, and all of them after.
The runner had looked only for `Test…`, and would have lost the fuzz target's seeds. It now finds `Fuzz…` too.
The gateway's tests share one network, so they still run in one process. With a network each, they would have met an empty chain, which is a lighter workload.

The console's two tests in a browser followed. They had been put on the fake clock on a machine without Chromium, where they skip. In CI they hung, since a browser can't reach a network in memory.
One then failed on the real clock too: a network without history had meanwhile become a problem in the console, so it now has a history node.

`lab/lint` refuses a file without the tag that builds or starts a node.

## How many cores
The 350 slow processes take 8,300 s by their recorded costs. The times below come from running the scheduler on those costs, for 32 cores. They were **not measured**.

| Option | The slow tests alone | |
|---|---|---|
| Four cores for every test | About 1,100 s | With the other stages, that is over 25 minutes |
| **Two if a test mostly waits** | 874 s | Taken, for 234 tests |
| One if it mostly waits | 766 s | Not taken. It would buy two minutes with less slack at every start of a network |

A test mostly waits if it keeps under 0.6 cores busy, and uses at most 15 s of CPU in all. The second bound is new: an average can hide a long burst.
Such a test gets `GOMAXPROCS=4`, since nodes size their pools of workers by that. Tests whose nodes time each other keep four cores, and the five that had eight keep those. A test without a recorded cost gets four.

To see whether two cores leave slack, some tests ran on half of their cores, while compilers kept the machine's load average over 100:

| Tests | Cores | Result |
|---|---|---|
| 14 of the costliest that mostly wait | 1 | All ended as they should |
| The 173 that had no recorded cost, among them all that moved | 2 | All ended as they should |

The costs of those 173 were recorded in that run, so their times are too long. `TestAnUpgradeUnderLoad` took 123 s there, and 70 s on four cores.

## Stages side by side
One scheduler now hands out all cores. The race detector gets 16, `go test` 10 and the lint 4, and each gives them back when it ends.
A stage fills its cores, and slows its neighbours through the caches and the disk. So only tests that mostly wait run beside the stages, and the busy ones begin when the last stage has ended.
Otherwise the longest begins first, and none overtakes a test that waits for more cores. The tests with eight cores used to have a round of their own, at whose end most cores were idle.

| Option | |
|---|---|
| Stages in turn, as before | Each ends with one long package, on an idle machine |
| The quick tests at idle priority, on the slow tests' cores | Not tried. Those cores are three quarters idle, but the quick tests that keep the real clock would starve |
| Temporary folders in memory | Not tried. Real disks are one reason for real processes |

With stages of 400, 300 and 150 s, the same model gives 1,170 s, or 1,400 s with a fifth more of everything. The set-up adds about a minute. That misses our aim of 18 minutes. [The full runs](full-runs.md) have the real times.

`scripts/capped.sh` allows a stage a package for every third core, and eight tests in each. `lab/promises` is now built once with the other programs. Earlier releases are still built by each test that needs one.

**A wrong guess:** that the fake clock would make the race detector's stage shorter. On the real clock, slow nodes got less load. On the fake one they do all their work, at ten times the cost.
On four busy cores, `internal/host` got through half of its tests in Go's ten minutes, with about 1,500 s of CPU. The other packages took about 1,700 s of CPU together, and passed.
So that stage has half of the machine and a limit of 30 minutes, and begins with the hosts. It is now the first place to look for minutes.

## The README's command on two cores
At `8fc5ba7b`, `taskset -c 10-11 go test -count=1 ./...` passed in 17 minutes 54 s, with 1,930 s of CPU. That is one run, with the dependencies compiled, while other compilers ran on those cores at a low priority.

| Package | Seconds |
|---|---|
| `gateway/txpool` | 311 |
| `sequencer/consensus` | 246 |
| `ops/backup` | 245 |
| `host` | 203 |
| `lab/sim` | 99 |

A machine of half that speed would meet Go's limit of ten minutes for a package, so the README gives `-timeout 30m`. `-short` was not needed.

## A failed test's record
The runner gives each test a temporary folder, and keeps that, with the whole output, if the test fails. That covers a panic and a time-out.
After an ordinary failure, Go removes the test's own folders first. So the harnesses call `keep.IfFailed`, which renames them in time. The check of the promises also saves its record there.
