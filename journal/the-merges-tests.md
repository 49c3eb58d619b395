# The merge's tests, read a second time

[The merge](the-merge.md) was to lose no fix and weaken no test. Its authors listed the tests that they knew to have changed. This reading did not start from that list.

## How
A script parsed every test file, rig and part of `lab/`, and compared each function, constant and variable by its text without comments.
The trees were main before the merge (`41bf0ac5`), the faster design, their base (`d9dab741`) and the merge (`8b1641e8`). Marks, skips, transcripts and scripts were compared as text.

| Against | Tests gone | Tests changed | Helpers, tables and rules gone | Changed |
|---|---|---|---|---|
| Main | 23 | 141 | 38 | 293 |
| The faster design, in what it had added or changed | 47 | 103 | 28 | 65 |

Nearly all changes are signatures, the fake clock or added demands. Of the helpers, we read the judge, the scenarios, the planted bugs, the simulation's checks and the rigs of the pool, finisher, hosts, relays and sequencers.
We did not read the simulation's drivers, the workloads, the plots or the EVM's generators.

## Three were weaker
**A hand-over under load always failed.** `TestAnHeirWinsUnderLoad` lay in the carriers' file, and went with it. So did its fix, which has nothing to do with carriers: [a leader that has named its heir makes no records for 150 ms](one-table-of-health.md).
The rule that hands over for slowness was kept, and makes hand-overs common. On the merged code the heir lost in 40 seeds of 40. The fix and its test are back.
One thing is new: a hold is followed by as long a time without one. Otherwise repeated hand-overs to an heir that never stands would stop the log (`TestHandOversThatAreLostDoNotStopTheLog`).
Both tests hold the records back themselves, in place of the sequencer's loop. `TestABusyLeaderHandsOverInOneElection` runs the loop.

**A dead gateway's readers waited twice as long.** `TestHostsAreAskedIfAWriterIsNeverSettled` allowed 100 ms on main. Its successor, `TestAWriterThatIsNeverSettledIsBorrowed`, allowed 212, and three newer tests had the same slack. With 100 ms all four failed.
The cause was the unit: the leader took a node for alive until a whole block had passed without it, which is 100 to 200 ms.

| Option | |
|---|---|
| [Borrow a late light writer at once](patches/borrow-late-light-writers.patch) | It runs a live node's entries again, which `TestNobodyElseIsAskedWhileTheWritersNodeIsOnlyBehind` forbids. Not tried again |
| The reader times the silence by its own clock | A stall of the log would make every node seem dead at once. Not built |
| **The leader tells the silence in milliseconds,** up to the last request of any node | Taken. The reader allows for one heartbeat, now 40 ms and not 50, and for 15 ms and three of its round trips |

So on an idle network a node is taken for dead after 55 to 95 ms. With round trips of 15 ms or more, as under [the load that caused the old rule](bug-364-a-finisher-gave-up-for-good.md), it gets at least the 100 ms that it had.
**Its cost under saturation is not settled.** We ran `market` flat out on four cores that compilers shared, and a time limit cut each run short before its check. Finishers borrowed 317 and 1,628 entries before the change, and 1,944 and 846 after it.
The rates were about 5,100 and 5,600 tx/s before, and 4,900 and 3,800 after. So few borrowed entries can hardly explain that, but only quiet cores can tell.
With this change and the hold, the scenario `carry-on` passed with seed 1 (45 borrowed, no wait over 1.4 s). An earlier run, which shared its cores with two networks under floods, broke L5 with waits of 5.3 s (860 borrowed). That was not traced.

**`TestALeadDoesNotWaitForEverForAnInputOfAHungGroup` passed with its bug planted.** The heavy entry still had its input from the hung group, and the lead still waited.
But a gateway whose next transaction reads that entry now [borrows it](bug-373-finishers-borrow-entries.md), and needs no host for that. Its settlement then ends the lead's wait too, which is why a later read from the host showed nothing.
The test now stops the gateway and asks the lead, fails with the bug, and is that bug's catcher again. Its old form stays as `TestAKeyIsNotHeldUpByAWriterWithAnInputOfAHungGroup`.

## What looked weaker, and is not
| Test | Finding |
|---|---|
| `TestAnOverloadedLaneGetsLittleThatCouldDoWithoutIt` allows 2% of refusals | Main never had it. The promise is that only what has no room is refused, and it checks that at each refusal. The merged pool refuses 357 calls of 22,800, and takes 9 s. Under the same load main's refused 12,780, and took 14 s |
| `TestEmptyMessagesAreThoseOfTheReleaseBefore` skips | No earlier release speaks wire 4, so it had nothing to compare. It runs again once there is a wire 5. What is stored has its own test, which demands 30 types of each release |
| Four scripted simulations pin one shard | That is main's shape. All four also pass with two shards and with three |
| Three tests of the pool hold back the lane's updates, and one makes runs take time | Without that each fails in its set-up: no attempt is void, or nothing is refused. Their demands are unchanged |
| `TestADamagedArchiveGivesNoWrongAnswer` no longer has 16 rounds | It has one for each file, which is 49 |
| `TestAnotherKeysValueIsDamage` lost its case of a batch | Batches are in segments, and `TestAFileThatIsMissingShortOrAnothersIsNamedAsDamaged` has that case |
| The judge | It has all of main's rules, bounds and scenarios. S5's bound is main's. It excuses one more wait: that of a proof or an address's list while a history node is struck. A poll counts as full a little sooner, at 9 MiB by the gateway's own count |
| The planted bugs | None of either line is gone |
| `scripts/race.sh` leaves out `txpool` | Main's never ran it either, since the package had no locks. `submit`'s tests run three shards under the detector |
| The tests of the resends' allowance, and those of the sieves, of runs outside the fair queue and of `Stall` | Their mechanisms are gone. The backoff and `platform/detector` have tests of what replaced them |
| Main's last changes, such as the overridden number's tests and the ethers scenario's accounts | Each removes a failure by chance or adds a demand. Bug 552's mark follows its new message, and a second test demands the question |

## What stays out
The tests of the fence, carriers, the short tail and the faster design's fix of bug 266 went with those parts. So did three tests of [the pacing of a follower that catches up](sequencers-at-100000.md#a-zone-returns).
That pacing mended a change of leader that was seen once, with six sequencers on crowded cores. It holds back Raft's messages, and has not been tried beside pledges and slow links. So a follower that returns may again get 16 MB at once.

## The old reproducers
The programs with which earlier releases' bugs were first shown were run against the merged binary, once each, on four shared cores. Some look for words in a command's output, so a pass says less than that of the repository's own test.

| Kind | Passed | The rest |
|---|---|---|
| 84 tests of the second release's bugs | 78 | Two need a small disk, and did not run. Four are below |
| 12 scripts of an operator's slips | 12 | |
| 4 tests of dropped history | 4 | They had to name the shared store, which a dev network no longer has by itself |
| 13 hostile clients | 13 | The burst that reads the block and the flood of heavy calls first failed beside two other networks, and passed alone. Idle subscriptions were not tried |
| 6 inputs from other systems' reports | 6 | |
| An acknowledged order, the open block, a recovery without a backup, ethers' second payment | 4 | Blocks' sums of gas still differ from go-ethereum's, which is bug 532 |

No failure was a lost fix:

- Bug 453 is open, and listed.
- Bug 402's looks for words that `weft recover` no longer prints. The position that it wants is kept.
- One needs a network without history, which `weft init` now refuses.
- A host's unreadable catalog fails [because of the way that it is injected](bug-435-a-bad-sector-kept-a-node-down.md).

Three of the 78 needed a change first. One parsed the old words too. Two of bug 4's failed because the rig answers a lone sequencer's question by itself, which there is a false word, and passed without that.

**Cancelling.** A transaction waits behind a gap in its nonces, and another with its nonce and ten times the price follows. Each cell is how often of 20 the second one ran, in one run.

| | Third release | Merged |
|---|---|---|
| A payment to oneself, at the same gateway | 19 | 20 |
| Another call, at the same gateway | 0 | 20 |
| A payment to oneself, at another gateway | 2 | 2 |
| Another call, at another gateway | 0 | 1 |

A sponsor does not cover a wallet that sends to itself through EIP-7702, and `eth_accounts` is empty. The manual now says both. Wallets' links to `/tx/HASH` still give 404.
