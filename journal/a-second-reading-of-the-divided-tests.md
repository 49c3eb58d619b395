# A second reading of the divided tests

A model that wrote none of them read every change to an existing test, rig, scenario or judge from `cb4b4296` to `d69584f3`.
The verdicts come from reading and from two scripts. Only one test was run, and no fix was taken out to see its test fail.

## Weaker than before

| Test | What it no longer shows | To restore it |
|---|---|---|
| Quick tests whose rig is `nodetest`, but for the `lineage` rig of `ops/roles` | The rig answers the question about the log's end after 2 s, even if every node runs. So a log that asks without need now passes the tests that restart sequencers in `history`, `ops/backup` and others. `lineage` does not answer, and nor do `testnet` and `lab/promises` | Answer only while the rig has a whole kind stopped or empty, or let each test that needs it say so |
| `TestHandshakesDoNotHoldUpOtherClients` | The signing of the bystander's transaction is no longer timed. The flood has a process of its own, whose start comes out of its 10 s. The limit and the 12,000 clients are the same | No need: that time was the test's own, and it now demands that the flood reaches the gateway |
| The healer's model | It allows the removal of a replacement that nothing covers, if the decision says so and a host has another source. A full host counts as a source | No need: [bug 633](bug-633-the-only-gateway-was-never-healed.md)'s fix takes both, and old nodes are guarded as before |

Two more were found, and both are restored:

- In `e2e/exchange.test.js` a deposit used to be final before the reader resumed. Then the reader raced it, so a resume that ignored `after` could pass. A second reader now begins once both deposits are final.
- `TestAfterAPowerLossTheLogAsksWhileAWholeKindIsMissing` lost power for 58 minutes, where its cases had had 59. With 59 all four passed.

## Demands that were reversed

[Bug 96](bug-96-a-log-goes-on-unheard.md) gave up a promise: after a loss of power, the log now needs a person while a whole group, history or all relays are missing.
Each of these tests is stricter about loss than it was, and **no longer demands that the log goes on by itself in that case.**

| Test | Now |
|---|---|
| `TestAPowerLossOfUnderAnHourNeedsNoPerson` | Four of its seven cases moved to the test above, which demands the question, and no person once one node of the kind is back. It has two new cases |
| `TestAfterARebootTheLogWaitsForMostNodesThatKeepData`, `TestANodeThatHasLostItsDiskEndsNoWaitForTheOthers`, `TestAHostReturnsLateWhileHistoryIsDown`, `rebootBesideAnEmptyRelay` | They demand the question where they demanded progress, and progress after the answer |
| `TestOnlyKeepersThatHaveTheirDisksVouchForTheLog` | Every case that changed went from going on to waiting |
| `blackouts` | It keeps one host of the group. The whole group's case is in `doubtful-blackouts` |
| The two tests of an earlier release's disk, the one of a log without a watermark, and `withKeepersMemo` | Two groups became two replicas, or an absent host was left out. Otherwise the new rule alone would decide them |

## Changed, and as strict

| Test or rig | Verdict |
|---|---|
| `staleHost` | The fault is longer, and readers ask for a value that the old disk has wrong. No seed, draw of faults or bound changed. **One case is gone:** random faults no longer end the cut while the host still waits for its replicas |
| The pool's tests, after 582 and 640 to 642 | No existing load, bound or assertion changed, and 582's test lost only its mark. The rig now asks about gaps and demands a chain ID. **The simulation does neither withdrawals nor questions about gaps,** so no seed judges them |
| `TestEachReleasesTransactionsAreFoundByAddress` | Without an index it demanded `NotReady`, and now demands the right list of one contract. That refusal is gone from the code. It has a fourth release |
| The catalog's made-up log | It follows the newest rules, as it did. Those are now 5, so rules 4 are left to the fourth release's samples |
| The three tests of a host that waits for its replicas | Stricter: neither the log nor a later entry can hide the planted value |
| `host/room_test.go`, the damaged empty blocks, the simulation's "settlement without inputs", `TestEveryRunIsMatched…` | Stricter. The first has a tenth of the load while it waits, and had none |
| `TestANodeWithAnOldDiskEndsNoWaitForTheOthers` | It has its first case back. Its later one is `TestNodesWithOldDisksEndNoWaitForHistory` |
| `TestOnlyHalfOfTheSequencersConfirmAnEndThatIsInDoubt`, the workers' tests, the streamed traces | Stricter |
| `TestASecondRecoveryLeavesOutALateSurvivor…` | It deletes the new note first, and so keeps its case |
| `TestManyCopiesThatEndAtOnce…` | Its copies creep where they stood still. Its demand is the same |
| Marks | Ten became strict. A marked test that skips now skips, where a strict mark would have failed |
| `brokenDisk`, a machine's loss of power, the stream's fake log, the upgrades' helpers | The same faults and checks, through what the code now offers |
| `TestAGatewayThatWasDownLetsNoRemovedNodeIn` | It demands `NotReady` where it demanded `NotMember`, and also that the call was not served |
| `rebootBesideAnEmptyRelay` | It also waits for the hosts' notes before the loss of power, and drops the empty relay's memo. The log must still wait for the silent hosts |

The rows that [the page of loosened tests](tests-that-were-loosened.md) calls open are still open. So are the pool's flood, the gap of 100 and bug 318's chain, which it leaves to the pool's fixes: those tests did not change.

## Every earlier test still runs

A script listed each test function with its build tag, and worked out its cores and its part from `scripts/slow`'s rules and costs.

| Of `cb4b4296` | Tests | Now |
|---|---|---|
| Quick | 2,346 | In `.ci/run`, but for one that was deleted |
| Slow, on two cores | 242 | In `.ci/run` |
| Slow, on four or eight | 261 | 19 in `.ci/run`, and 242 in `scripts/large.sh` |
| The race detector's packages | 88 | All in `scripts/large.sh`, on 32 cores where they had 16 |

No test changed its tag or its number of cores, and none gained a skip but the test of marks. The quick tests' stage still asks for ten cores, and gets CI's eight.

| Gone | What stands for it |
|---|---|
| `TestRefusedCopiesAreExchangedWithAGatewayThatKnowsNoAges` | Every release that talks to this one sends ages. `TestEmptyMessagesAreThoseOfTheReleaseBefore` holds the reply's fields, and `TestAQuestionAboutCopiesHasItsHashesWhereRelease4LooksForThem` the request's |
| `TestTheLastReleaseIsUpgradedAfterAKillUnderLoad`, `TestAnUpgradeOfTheLastReleaseNodeByNode…`, `TestTheWayBackToTheLastRelease` | The same tests, with `ThirdRelease` in their names, and their recorded costs |

## Each fix has a test in CI

A second script looked up the tests that each bug's page names. Pages that give only a pattern were matched by hand.

| Bugs | In `.ci/run` |
|---|---|
| 29, 96, 361, 414, 495, 547, 549, 550, 552, 569, 574, 582, 600 to 621, 637 to 639, 670, 671, 700, 701, 703, 704, 710, 730 | A quick test without a mark. What is left of 96, 361 and 549 has a marked one |
| 706 | A slow test of the small part |
| 635, 660 | **Only large tests.** Neither is a loss or a wrong answer |
| 681 | The pool's half. The alerts' test skips without `promtool`, which `.ci/run` does not install |

`TestALateSurvivorIsConfirmedOnlyOnTheOperatorsWordAfterALostRecovery` returns before its check if the lost recovery has sealed nothing. Bug 552's other test has no such way out.
