# CI on eight cores

CI went from 32 cores to 8, with a limit of 90 minutes. On `cb4b4296` the race detector alone took 30 minutes there, and by their recorded costs the slow tests would have added 72.

| Slow tests, on `cb4b4296` | Count | Seconds in all | On 8 cores |
|---|---|---|---|
| Those that mostly wait, and get two cores | 242 | 3,748 | 16 minutes |
| Those that get four | 140 | 6,108 | 51 minutes |
| Those that get eight | 6 | 351 | 6 minutes |

| Option | Why, or why not |
|---|---|
| Let tests share cores | They bound waits. [Sharing is what made them fail by chance](cores-of-their-own.md) |
| Shorten or drop tests | No |
| Two lists of names | A new test could be in neither |
| **One rule, and its complement** | Taken: `scripts/slow/parts.go`. What the rule does not give to `.ci/run` is large, and a test checks that every slow test is in exactly one part |

The rule goes by the recorded costs, so a test that is recorded anew can change sides. It can't vanish, since both runs read the same file.
The price is that the race detector and most tests under the judge no longer block a change by themselves. Somebody has to run `scripts/large.sh`, and [record it](full-runs.md).

The race detector first kept its 16 cores in `scripts/large.sh`. But no busy test may begin beside a stage, so the other 16 stood idle. It now has all 32.

## Why the judge missed a host with an old disk

`TestPlantedStaleReturn` plants a host that answers from an old disk. Its scenario kills or pauses that host's replicas, cuts it off from the log, and starts it on a copy of its disk. Once, none of its six seeds showed the bug.

We ran all six seeds several times, each on four cores of its own, and counted the runs in which the judge found a wrong answer.

| Scenario | Runs that caught it | Reads of that group during the fault | Answered during it, with an old disk |
|---|---|---|---|
| As it was | 13 of 36 | 4 to 42 | 0 to 10 |
| First guess: too few reads of values that have changed. So one is changed, and read 20 times a second | 19 of 42 | 27 to 87 | 0 to 10, and once 56 |
| The host is also left alone for 4 s longer | 24 of 24, with 3 to 158 wrong answers each | 163 to 265 | 163 to 224 |

The guess was wrong, and the last column showed it: the planted host was not answering at all. A host that starts waits up to 3 s for its replicas to compare its store, and the cut lasted 1 to 2 s.
So the wrong answers came only in the moment between the end of the cut and the host's catching up. By the first row's rates, all six seeds missed in about one run of 40.

It also means that the random scenario `stale-host` had stopped testing the guard that it is named for, on honest builds too. The scenario `disks`, whose cut lasts 7 s, still did.

## Why the bystander of a flood of handshakes waited

`TestHandshakesDoNotHoldUpOtherClients` failed again, with a wait of 6.2 s. Its control, which sends no handshake, waited 2.4 s. We had suspected the disk.
The test now prints the slowest call's timeline, which showed the gateway taking 11 to 50 ms of such waits. The flood's 12,000 goroutines ran in the bystander's own process, so the time went in the test.
In three of four attacks that we then ran, the bystander made no call at all before the flood ended, and the test passed without having checked anything.

The flood is now a process of its own, on the same four cores, with the same connections, time and limit. In three runs the longest waits were 98 to 227 ms, and more handshakes were answered: 4,760 to 4,921, against 258 to 3,624.

A mistake of ours: we ran two of these at once. Each binds 12,000 of the machine's 28,000 ports, so the networks beside them could open no connection, and three scenarios failed for that. One at a time leaves enough.

## Another failure by chance

`TestGoSetsNoLimitAndKeepsSomeGoroutinesForLater` failed under the race detector, on a machine that lost 40% of its time. Goroutines of its first lot were still ending, and filled all idle places again while it counted them.
It now runs under `synctest`, waits until they have ended, and demands that every idle goroutine is used, where one used to be enough.

## The fourth release

`cb4b4296`'s sample network was stored before anything changed. Version 5 is a version of the rules and of the wire only: all formats stay at 4, so that a node can go back until the switch.
The rehearsal of a rolling upgrade and the real one from `cb4b4296`'s binary share one script. A second test takes every node to this release and back, and has the old binary recover from a backup that both have added to.
Its first version failed P4, rightly: the test deployed a contract of its own while the judge was listening, and the judge knew of no such send.
