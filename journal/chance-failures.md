# Tests that failed by chance

CI failed three times in a row, each time in another of about 270 slow tests. This page has each such failure with its cause. [An older page](flaky-tests.md) has the earlier ones.

## Faults of the product or the laboratory

| Test | Cause |
|---|---|
| `TestARecoveredDevNetworkOutlivesTheOldFolder`, `TestARecoveryLeavesAnotherNetworksStoreWhereItIs` | [Bug 460](bug-460-any-listener-stopped-a-recovery.md) |
| `TestReceiptsOutlastHistorysStore` | [Bug 359](bug-359-a-put-made-the-store-anew.md) |
| `TestAnOutvotedHostRebuilds` | [Bug 129](bug-129-a-store-that-nobody-had-compared.md) |
| `TestAHostBlamesItsDiskOnlyLongAfterAnInputHasCome` | [Bug 528](bug-528-a-busy-host-named-its-disk-late.md) |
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

More were found later:

| Test | Cause | Now |
|---|---|---|
| `TestEverySettlementIsComparedAndNoneDiffers` | A slow host turned to its replicas, and so dropped what it had yet to compare. The test excused that only if the host then took results, but it had caught up meanwhile. With a delay before storing and another before turning, it failed three runs of three | The replicas can't reach each other, so no host turns to another, and nothing is excused. It passes with those delays |
| `TestPlantedWrongAnswersUnderFaults` | It ran into the 15 minutes that a slow test has, and had taken 474 and 868 s before. Nine bugs were built and run in one process, four at a time on four cores. Starved networks took minutes for a round, and some missed their bug | Each fault has a test of its own, `TestPlantedUnder…`, which runs one network at a time. A quick test checks that no bug is left out |
| The same, for "a sequencer that forgot" | With five of its six seeds, nobody else led until the old leader was back, even after 10 s. In the four whose logs were read, that sequencer had an empty disk. So with those the bug showed only by a race: in 2 rounds of 10 | It always gets an old disk, and the old leader stays away until another leads. The same promise must break, and did in the first round of all six runs. `TestSequencersForget` is unchanged |
| `TestAHostWithoutSettlementsAsksTheLead` | At a load average of about 200, its host turned to its replicas' results 17 times, and so seldom asked a lead | The replicas can't reach each other. The failure was not made to happen again |
| `TestWithoutHistoryAGroupWithOnlyAnOldDiskStaysDownAndGivesNoOldState` | In the same run, the log was not pruned in two minutes. It grew by about five positions a second, and a relay has its last 2,048 batches in memory. That fits, but was **not shown** | Left. So is `TestAHostThatIsSlowToWarmUpStaysWithTheLog`, which failed under the race detector on two crowded cores, where the log grew by under two positions a second |
| `TestSubscriptionsThatEndTogetherDoNotHoldUpOthersEvents` | Its listener read nothing during a set-up of about a minute, and so answered no pings. After a slower one, the gateway had rightly hung up. A delay of 100 s fails it at will | The listener reads from the start. It passes with that delay |
| Any that the judge judges | The judge knew two true refusals of a send as "nothing is wrong with it": that of a stopping gateway (-32005, "the call did not run"), and that for a key that was revoked meanwhile | The first needs a fault at that gateway, and the second a revocation of that client's key. Clients repeat after the first, as the manual says. Like HTTP 503, it may also answer a resend. `TestARefusalForAStopOrARevocationMustBeTrue` fails without the change |
| `TestAnUpgradeUnderLoad` and the upgrade from the last release | The second failed once on E3: a filter's block came twice, 0.15 s before its gateway started again after a kill. That is the one repeat which is allowed. But the judge excuses it only at a death, and the record of a `-load` had none | The test tells the load of each kill. With the kills added at their approximate times, the same record keeps E3. `TestOnlyTheReplyThatAGatewayWroteAsItDiedMayComeAgain` still bounds the excuse |

## A hunt for the next ones

Running the tests again finds little, since each fails seldom. So the lighter slow tests, about 240, were run under three disturbances, with 9 to 16 networks on four or five cores:

| Disturbance | What it finds |
|---|---|
| A program holds a random process of the test for up to 0.5 or 0.7 s, again and again. It uses `ptrace`, which does not undo a test's `SIGSTOP` | A set-up that assumes that a node has been quick |
| `lab/testnet` is patched to sleep for up to 0.9 s around each fault and each wait | A test that must be quick itself |
| The crowding alone | Faults of the product |

Thirty-nine heavier tests ran once, two at a time on four cores beside other work. The planted bugs, `e2e`, the large move and the overload were left out.

| Test | Cause | Now |
|---|---|---|
| `TestALargeTransactionIsSavedOverSlowLinks` | [Bug 493](bug-493-copies-fill-a-slow-link.md) | Fixed. The test is unchanged |
| `TestGivingUpASequencerThatTheClusterFileLacks` | Three voters now wait only 300 ms for one sequencer that never ran. The test passed only by looking in time, and its command had nothing to do | Two never ran. `waitsFor` demands that a wait lasts, so no other test can pass that way |
| `TestARepeatedRecoveryDoesNotPreferADeposedLeadersLongerLog` | The deposed leader had 600 ms to append more than the others would later, in one of three tries | Its followers' disks hang, and they can't reach each other, so it leads until it has 600 more. There is one try |
| `TestAMajorityThatForgetsWaitsForThePausedOther` | It had 300 ms between pausing the leader and wiping the others. After that they had saved records that nobody kept, and the log rightly stopped | It pauses them first |
| `TestOrphansEndThoughAGatewayIsCutOffFromTheHosts` | A gateway that had just been held up had nothing under way when it was killed | It is killed once the log shows many |
| `TestStatusFailsWhileNoTransactionGetsThrough` | It waited until a gateway that reaches no host was ready, which was bug 263 | It waits until that hears the log |
| `TestAKillAmidReplacingRecords` | In two of three runs with stalls, the write that it waits for never came. Probably the other two began a new term while the leader was held up | Those two are cut apart meanwhile. It then passed eight such runs of eight |
| `TestBlockFiltersShareTheRoomOfABatchOfPolls` | Once in over 1,000 runs of tests, a sequencer found its port in use at its first start, though the port's block was reserved. Other networks ran on the machine | Probably [bug 500](bug-500-an-added-nodes-ports-were-free.md), seen from the other side: it was a block's first port, which an added node takes |
| `TestHandshakesDoNotHoldUpOtherClients` | Its control failed beside 18 other networks on five cores | Left: in CI it has four cores to itself |
| `TestALoneEntry` | On crowded cores, a heavy transaction took 1.58 s of an allowed 1.5. Its record was not kept | It has eight cores. **Not traced** |

The quick tests got a like hunt: about 16,000 runs, each of one test in a process of its own on crowded cores. Most were stopped again and again for up to 0.25 to 0.6 s, and 1,340 ran under the race detector.
Besides what new fixes had just broken, these failed, here or in a full run:

| Test | Cause | Now |
|---|---|---|
| `TestAReplacementThatWasInterruptedMayBeRepeated` | [Bug 500](bug-500-an-added-nodes-ports-were-free.md) | Fixed. The test is unchanged |
| `TestAnOldDiskCatchesUpByResults` | Its host had stored nothing when it was stopped, and so rightly copied a snapshot | Every rig waits until each host has stored a result |
| `TestAHostWithoutSettlementsAsksTheLead` | The rig ran a host before its node knew the log's name, which the program never does | The rig waits for that too |
| `TestOnlyWhatWouldHaveTouchedTheGroupIsStuck` | It took two products to be made in the load's first 100 ms. A delay of 400 ms fails it at will | The factory is stuck from its first product |
| `TestAWipedSequencerWaitsForMostListedNodes` | It wiped a majority before the log had grown | It saves a transaction after each |
| `TestANodeWhoseLastSegmentIsOfAnotherSideGivesNoAnswer` | It had half a second to ask, before the forked node answered nothing but its health | The health counts too |
| `TestNothingIsPrunedWhileTheStoreIsAway` | It demanded an error, but got a receipt, probably from a cache. An earlier read fails it at will | The exact right receipt passes too |
| `TestALongOldChainIsNotRecomputedIfHistoryHasItsEnd` | It took a question to a group for the sign that a chain was followed, but a group that was slow once is not asked again | It and its neighbour go by the entries that the relay gave |
| `TestOrphansComeInPages` | In one run of 40, a full block turned some submissions down | It submits those again |
| `TestAnEmptyMountPointIsNotTakenForALostDisk`, and five more that recover from a Raft log alone | After a set-up of over 20 s, a snapshot had cut the Raft log short. With a snapshot every 0.3 s, `TestASurvivorWithADamagedArchiveStillGivesItsRaftLog` and `TestARecoveryKeepsTheChangesOfTeamsThatFollowedTheBackup` failed too | Their sequencer takes no snapshot by the clock (`NewWithWholeRaftLog`). The first test excuses no refusal any more |
| `TestFourHundredGroupsFitOnAScreen` | It failed twice under the race detector, on half a core | Left: in CI it has far more |

## Five waits in one crowded run

A full run of `db047d75` shared its cores with other builds, at a load average of 100 to 270. Five slow tests failed on waits. Their records show no fault of the product, and no test has changed.

| Test | What its record shows |
|---|---|
| `TestRealClients` | The machine's disk stalled. The leader's write to its Raft log hung, and nobody led again until 13 s after it began. Both failed calls timed out, one with "no sequencer leads" |
| `TestNoPollGivesMoreThanTenMiB` | The same stall: this other network got a leader again within half a second of the first. A poll's last byte is sent only once the log has confirmed its lease, and after 3 s the gateway hangs up instead. By the lengths of the later tests, its "unexpected EOF" came about 3 s after the write began to hang |
| `TestAGroupReturnsFromALongOutage` | We first suspected the group's return. But the waits grew from 17 s on, and the group was paused until 34 s. The longest had to ask history: old receipts, unknown hashes, and resends of transactions that had run at least 18 s before. They ended in bunches, at both gateways at once. A history node runs at a tenth of the others' priority, as it did in the last release, so it probably starved first, which the judge's probes of the machine would not see. From 30 s new sends were slow too: their lowest quartile rose from about 50 to 900 ms. The call that "hangs" at 81 s fell amid the backlog, which had drained by 86 s |
| `TestALaneWithABacklogIsStruck` | Starved before any fault. The first call came after 24 s, and a whole run takes 27. The steady client's median was already over 500 ms. The judge noted three stalls of the machine, and one wait of 3.07 s was left without an excuse |
| `TestHandshakesDoNotHoldUpOtherClients` | The flood did not take the gateway's time: it used 2.8 s of CPU and answered 667 handshakes, against 13 s and 4,900 in a run that passes. Even the control waited 0.9 s. That fits starvation, but the record has no measure of the machine, so it was **not shown** |

The last three then ran on four cores, in turn at `48af630c` and at `56900d92`, on a machine that was still busy. Each cell is one run.

| Test | Busy loops on those cores | `48af630c` | `56900d92` |
|---|---|---|---|
| The long outage | None | Passed in 55 s | Passed in 61 s |
| | 12 | Passed in 109 s | Passed in 105 s |
| | 48, for 28 s of the pause | Broke P5 once, with 1.8 s | Broke P5, R6 and L2 in 9 checks, with up to 2.3 s |
| | The same, in the other order | Broke L2 once, with 1.3 s | Broke P5 once, with 1.7 s |
| The lane's backlog | None | Passed in 26 s | Passed in 27 s |
| The handshakes | None | Waited 264 ms | Waited 213 ms |
| | 12 | Waited 462 ms | Waited 411 ms |

So starving the cores fails the long outage in the last release too, as [bug 302](bug-302-waits-on-too-few-cores.md) would have it. The newer commit did worse in both pairs, but two pairs can't tell whether that is chance.
The scenario `blackouts` once broke P5, with waits of 5.1 s. That was **not traced**.

## Older failures

**`TestCallsThatReadTheBlockDoNotStopARealLane` fails at will on two cores:** in three runs of three. The lane's walks are not to blame: they made 147 of its 1,200 runs.
The network simply needs more than the 84 s of CPU that it gets in time. A lane that is 2 s behind is also [passed](bug-185-a-healthy-lane-is-passed.md), and then both gateways run its queue too, on the same cores.
With passing switched off, 8 and 0 batches were unanswered, against 26 and 12. So this is [bug 302](bug-302-waits-on-too-few-cores.md), which stays open. The test now has eight cores.

| Failure | What was tried |
|---|---|
| `lanes` with seeds 83 and 4402 | [Bug 503](bug-503-a-lane-without-hosts-stays-named.md), which seed 7301 showed again. For 4402 only the promise and the length of the waits are known, and they fit |
| `standstill` with seeds 41, 83 and 4402 | Bug 302. It [fails again](checks-of-version-3.md#backlogs) on four cores, with seed 41 also in the first release |
| `restore` and `sleepers` with seed 4401, in [the check of version 2](checks-of-version-2.md) | Each has passed twice since. Beside the first release, their backlogs lasted 7.0 s for 4.2, and 5.2 s for 4.0. So they are nearer to their bounds than they were, but **no cause is shown** |
| `links` and `ranges` with seed 4402 | Each passed with that seed, and with 7301. **No cause is shown** |
| The other scenarios of seeds 4402, 211 and 83, and `promises.sh loopback` | Not run again with those seeds. With [seed 7301](checks-of-version-3.md), `history`, `replace`, `torrents` and `overload` broke the same promises as then, while their cores were full, stolen or shared |
| R4, twice beside the abuser | It fits bug 352, a mistake of the judge's. Without the records that can't be shown |
| One payment of 935 was refused | It fits bug 180, which has since been shown and fixed |
| `TestFiltersGoOnIfAGatewayIsKilledInPollsAndStartsAgainBehindACut` | It passed 9 disturbed runs |
| Three voids after 300 creations that each followed another nonce | Such nonces go to the lane, so it fits bug 282, which is fixed. Not run again |
| Simulated seeds 9728 and 24, and the waits of early builds | Not tried: those seeds give other runs now, and those builds are gone |
| `TestIndexers`, `TestADappBesideAStranger` and `TestRandomFaultsBesideTheAbuser` fail on busy cores | Each has eight cores to itself. The scenarios with the abuser have since failed in [two ways](checks-of-version-3.md#the-failures) that the last is open to: 40,000 events must reach each subscription in 5 s, and huge pages can hold up a gateway. Its own failure left no record |
| `TestADamagedSegmentOfEmptyBlocksInABucketDoesNotStopARecovery` met its hard case only by chance | A second case deletes the indexes that cover the segment, and passes |

## Cores

This has [changed again](cores-of-their-own.md).

To fit CI into fifteen minutes, up to four networks had shared a set of four cores, and the race detector had a quarter of the machine. A network is busiest as it starts, so four that started together could hold each other up for seconds.
Now the race detector and the slow tests each have the whole machine, in turn. At most two tests share a set, and only if both mostly wait. Tests whose nodes time each other share with nobody. The lint runs before the tests, not beside them.
Five tests that bound waits now have eight cores, not four. A second reader objected that this is looser, since a doubled cost in CPU could pass. That is so, and we kept it: they are not meant to measure speed, and bug 302 has its own marked test.

## Marked tests guard something again

`known.Bug` took any failure for the expected one, and a pass for no failure. So a marked test could break in its set-up, or its bug could be gone, and nobody would know.
Each mark now names the words of its failure. Another failure fails CI, and so does a pass. Only a bug that shows with some timings or machines may pass, and its mark says so: `MayFailWith`.

That made a new way to fail by chance, and it cost a landing. `TestALoneHostGivesNoValueThatItHasComputedWrongly`, of bug 177, *passed* in CI.
It planted a wrong value in a counter, and read it back at that position. But a settled entry brings the values before it along, and a store answers for earlier positions from those. So if the next entry was such a one, and the host applied it before the read came, the answer was right.
Six copies on one core passed 7 times of 60. The test now plants a slot that no entry touches, and passed 0 times of 126. All other quick marked tests then ran six times each on crowded cores, and ended as marked.

## Full runs of `.ci/run` since

Each ran on a fresh clone, on 32 cores that other work was using too. [Later runs](full-runs.md) have a page of their own.

| Commit | Took | Failed | Cause |
|---|---|---|---|
| `2d98f8c5` | 28 min | Six tests of `sequencer`, under the race detector | The fix of bug 460 read the cluster file while one test's role edited it |
| | | Two tests that remove a sequencer | The fixes of bugs 447 and 449 together made every sequencer exit |
| | | Five tests of the stored networks | The second release's had been stopped for over an hour by then, so its log waited for `weft time confirm`. They had passed when it was new |
| | | `TestAHostThatFollowsASlowRelayIsNotReady` | Its set-up relied on [bug 479](bug-479-a-relay-on-a-narrow-line.md) |
| `87052937` | 25 min | One test of `host`, under the race detector | The fix of bug 361 cut a page of results short while its fetcher still read it |
| `5540f4a6` | 19 min | None | Go's cache of results spared some packages. Later runs turn it off |
| `5540f4a6` | 25 min | The marked test of bug 177 | It passed by chance: see above |
| `39b77465`, `20cf40be` | Seconds | The lint | Generated files were not current |
| `cc634f9c` | 30 min | `TestEveryMethodMayBeCalledAfterClose` | A new method did not check that its store was open |
| | | `TestANodeWhoseLastSegmentIsOfAnotherSideGivesNoAnswer` | See above |
| | | Four tests of `lab/promises`, for waits of up to 10 s | The load average was over 100, and the judge found the machine too busy for part of each run. On cores of their own, the four passed 25 runs of 25. No cause in the code was shown |
| `3454e00c` | 27 min | `TestSequencersRebootInTurnWhileAMinorityIsDead` | A gap in the fix of [bug 49](bug-49-a-majority-waits-for-a-dead-sequencer.md). The test is now marked |
| `c2f7ea0e` | A partial run | None | Only the lint and the slow tests ran: 290 passed, and 11 skipped |
| `c2f7ea0e` | 1,609 s | None | |
| `1e651b78` | 38 min | `TestNothingIsPrunedWhileTheStoreIsAway`, `TestARecoveryGivesUpNoSingleRequestToDamage`, `TestAMoveToAStoppedGroupHoldsNothingUpAndCanBeCancelled` | Time-outs. The logs of the first two are silent for 40 s each, at overlapping times, just after a runaway test elsewhere had taken 83 GB. That is the likely cause, but it was **not shown** |
| | | `TestWithoutHistoryAnOldReceiptIsAnErrorAndNeverNull` | Its set-up needed a trace within the retention of 2 s. It now only sends |
| | | `TestFollowersTakeWhateverTheLeaderDoes` and `TestOrphansComeInPages`, under the race detector | Three tests that copy tens of megabytes ran side by side in one process. On a busy machine both failed in three runs of four, one of them at `c2f7ea0e`. Taking turns, they passed both runs beside two that failed. They now run alone |
| `7e198390` | Stopped amid the slow tests | `TestOrphansComeInPages`, under the race detector | The same, before that mend |
| `a46b7932` | 1,905 s | None | The machine was quiet |
| `a46b7932` | 1,899 s | None | |
| `b16eff11` | 1,982 s | `TestEverySettlementIsComparedAndNoneDiffers` | On busy cores a host fell behind and stopped following the log, which probably dropped its comparisons. Not mended |
| | | `TestPlantedWrongAnswersUnderFaults` | Not traced |
| `7f7b87fc` | 1,894 s | `TestALastStoreThatWasSetAsideOutlivesItsSuccessor` | Not by chance: the fix of bug 524 took away its set-up, and only that fix's own test had been run. See [bug 521](bug-521-a-second-set-aside-deleted-a-last-store.md) |
| | | One test of `host`, under the race detector | [Bug 526](bug-526-a-recheck-raced-its-watcher.md) |
| `85e59bf4` | 2,582 s | Three tests of `host`, `TestSubscriptionsThatEndTogetherDoNotHoldUpOthersEvents` and `TestPlantedWrongAnswersUnderFaults` | The load average was about 200. See above for each |

Three readers who had not written the changes checked the tests that changed. They rejected three changes as less strict, and those were mended as they advised. A fourth read the later changes and rejected five. Four were mended, and the fifth is that of the cores.
A fifth reader rejected one, which was mended as advised. It accepted that `TestLaneReturnsATransactionWhoseKeysItCannotCatch` now demands 30 of 40 seeds in place of one.
On its advice, the two tests of the pool that no longer skip on a busy machine share their cores with no other. A sixth reader accepted the later changes.
