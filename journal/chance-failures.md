# Tests that failed by chance

CI failed three times in a row, each time in another of about 270 slow tests. This page has each such failure with its cause. [An older page](flaky-tests.md) has the earlier ones.

## Faults of the product or the laboratory

| Test | Cause |
|---|---|
| `TestARecoveredDevNetworkOutlivesTheOldFolder`, `TestARecoveryLeavesAnotherNetworksStoreWhereItIs` | [Bug 460](bug-460-any-listener-stopped-a-recovery.md) |
| `TestReceiptsOutlastHistorysStore` | [Bug 359](bug-359-a-put-made-the-store-anew.md) |
| `TestAnOutvotedHostRebuilds` | [Bug 129](bug-129-a-store-that-nobody-had-compared.md) |
| Any that runs a command in the background | [Bug 461](bug-461-a-stopped-launcher-killed-bystanders.md) |

## Tests that were wrong

No limit, workload or seed has changed. All but the first failed only in runs of [the faster design](the-faster-design.md), whose journal has the details, but the same causes were here.

| Test | Cause | Now |
|---|---|---|
| `TestARebuildLeavesASourceWhoseDiskHangs` | It slept for a second, and took the replicas to have stored its one result by then. If they had not, the wiped host rightly ran the log, and no disk hung | It waits until each replica says that it has |
| `TestNothingIsPrunedWhenHistoryDiesWithItsStore` | After a slow start, the relay had rightly pruned its first blocks before history died. They were lost with the store, so pruning never went on | It gives up those blocks, as the node advises. It demands the same of the receipt's block, and of pruning |
| `TestTheDrill` | It wiped the nodes before history had sealed the blocks before its unsealed batches | It waits for that |
| `TestAReplacedOperatorIsRefused` | The leader changed while it added a team, and the resend got "exists already". The log knows a resend by its new key, and the test sent none | It sends a key, as the command does |
| `TestRandomFaultsBesideTheAbuser` | A poll may end before a transaction whose events don't fit. If that is its block's first, the block's opening log is left to the next poll too, and the judge called that a skip | Opening logs may wait with the transaction that follows them. The next poll must still give them |

## Cores

To fit CI into fifteen minutes, up to four networks had shared a set of four cores, and the race detector had a quarter of the machine. A network is busiest as it starts, so four that started together could hold each other up for seconds.
Now the race detector and the slow tests each have the whole machine, in turn. At most two tests share a set, and only if both mostly wait. Tests whose nodes time each other share with nobody.

## Marked tests guard something again

`known.Bug` took any failure for the expected one, and a pass for no failure. So a marked test could break in its set-up, or its bug could be gone, and nobody would know.
Each mark now names the words of its failure. Another failure fails CI, and so does a pass. Only a bug that shows with some timings or machines may pass, and its mark says so: `MayFailWith`.

That made a new way to fail by chance, and it cost a landing. `TestALoneHostGivesNoValueThatItHasComputedWrongly`, of bug 177, *passed* in CI.
It planted a wrong value in a counter, and read it back at that position. But a settled entry brings the values before it along, and a store answers for earlier positions from those. So if the next entry was such a one, and the host applied it before the read came, the answer was right.
Six copies on one core passed 7 times of 60. The test now plants a slot that no entry touches, and passed 0 times of 126. All other quick marked tests then ran six times each on crowded cores, and ended as marked.

## Full runs of `.ci/run` since

Each ran on a fresh clone, on 32 cores that other work was using too. Every failure was traced, and came from a new change.

| Commit | Took | Failed | Cause |
|---|---|---|---|
| `2d98f8c5` | 28 min | Six tests of `sequencer`, under the race detector | The fix of bug 460 read the cluster file while one test's role edited it |
| | | Two tests that remove a sequencer | The fixes of bugs 447 and 449 together made every sequencer exit |
| | | Five tests of the stored networks | The second release's had been stopped for over an hour by then, so its log waited for `weft time confirm`. They had passed when it was new |
| | | `TestAHostThatFollowsASlowRelayIsNotReady` | Its set-up relied on [bug 479](bug-479-a-relay-on-a-narrow-line.md) |
| `87052937` | 25 min | One test of `host`, under the race detector | The fix of bug 361 cut a page of results short while its fetcher still read it |
| `5540f4a6` | 19 min | None | Go's cache of results spared some packages. Later runs turn it off |
| `5540f4a6` | 25 min | The marked test of bug 177 | It passed by chance: see above |

Three readers who had not written the changes checked the tests that changed. They rejected three changes as less strict, and those were mended as they advised.

Still untraced: the one failure of `TestCallsThatReadTheBlockDoNotStopARealLane`, and the failures of [the check of version 2](checks-of-version-2.md).
