# CI failed twice, each time in one test of 275

Both tests had passed on our own machine. The first failure was [bug 359](bug-359-a-put-made-the-store-anew.md). This page has the second, and the search for a third.

## The second: a sleep as long as a timer

`TestARebuildLeavesASourceWhoseDiskHangs` wipes a host, and hangs the disk of the replica that gives it a snapshot. In CI no disk hung.

A host copies only results that a second computation has checked. The test's only result became checked about a second after its receipt, and the test slept for exactly a second.
In ten runs of ten, both replicas still called the result unchecked after that sleep. So the test passed only because a process takes a moment to start. With sleeps of 0.8 and 0.6 s the host ran the log instead, which is right, and no disk hung.
We had expected a slow machine to be the cause. A quick start of a process was enough.

## The search

A whole run of CI takes 14,000 seconds of CPU, and we had five cores. But 224 of the slow tests take only 1,100 of those seconds together, so those were repeated, each time under other conditions.

| Run of the light tests | Failed |
|---|---|
| 12 at once. CI would run five | None |
| 20 at once | `TestNothingIsPrunedWhenHistoryDiesWithItsStore`, `TestASlowLeaderOrLaneIsReplacedAndNamed` |
| 16 at once, and each sleep in a test cut to 60% | The latter again, `TestARepeatedRecoveryDoesNotPreferADeposedLeadersLongerLog`, and `TestALargeTransactionIsSavedOverSlowLinksAndSlowSyncs`. Also three tests whose sleep is the promised time itself, as they should |
| 18 at once, each sleep at 140%, and each network 6.5 s old before its test began | None |
| 17 at once, near the end of the day, without the seven tests named below | None |

Reading all those tests found less: only the ports, below. We suspected wrongly that the judge's lies depend on which call they change: 19 kinds of lie were each told in 20 calls drawn at random, and all 380 were noticed.

## Changed tests

No limit, workload or seed has changed.

| Test | Cause | Change |
|---|---|---|
| `TestARebuildLeavesASourceWhoseDiskHangs` | Above | It waits until the replicas say that the result is checked |
| `TestNothingIsPrunedWhenHistoryDiesWithItsStore` | After a slow start, the relay had rightly pruned its first blocks before history died. They were lost with the store, so pruning never went on | If any were pruned, the test gives up those blocks, as the node advises. It demands the same of the receipt's block, and of pruning |
| Every test that stops a network and recovers it | Its ports were free for seconds, and a new network takes one of 128 blocks of ports at random. Found by reading, and never seen to fail | `testnet` keeps the ports until the next launch |
| `TestRandomFaultsBesideTheAbuser` | It failed once in two runs: one event with index 0 was missing from a poll. The judge lets a poll end before a transaction whose events don't fit, such as the abuser's 40,000. If that transaction is its block's first, the gateway leaves the block's opening log to the next poll too, and the judge called that a skip. We showed that behaviour on a real gateway. **The failed run's record is gone, so that it was the cause is inferred** | The judge lets opening logs wait with the transaction that follows them. The next poll must still give them |
| The seven tests that `needsIdleCores` matches, in `scripts/slow` | Their nodes time each other, so they fail when a neighbour starves them. Most use little CPU, and so shared their cores | Each has four cores to itself. **This makes a failure rarer, and does not exclude it** |
| `TestTheDrill` | It failed once. By our reading, it wiped the nodes before history had stored the blocks before its unsealed batches | It waits for that |
| `TestAReplacedOperatorIsRefused` | The leader changed while it added a team, and the resend got "exists already". The log knows a resend by its new key, and the test sent none | It sends a key, as the command does |

## Not mended: elections on narrow links and starved cores

`TestALargeTransactionIsSavedOverSlowLinksAndSlowSyncs` shows a weakness of the system. Its transaction takes 4.8 s on each link between sequencers, and usually has its receipt after 6 to 7 s: 14 runs of 14, on five busy cores.
With 20 such networks on two cores, 10 runs of 76 had no receipt after 35 s. Some had up to six changes of leader, and one kept the same leader for 30 s.
We guess that copies of the record pile up on the links: each new leader sends it again, and the gateway submits it to each new leader. That was not traced.
