# Bug 177: a node that computes wrongly answers before it is caught

**Fixed,** by [two runs before a receipt](two-runs.md) and [before a stored result](two-runs-at-hosts.md). What is left is [bug 565](bug-565-what-two-runs-do-not-catch.md). The sections before the last two tell the earlier attempts, whose code and tests are gone.

It was first called a limit, and outside the fault model: nodes crash, pause and have bad disks, but here one's program, processor or memory is wrong. It is from the inventory of documented limits.
[Bug 108](bug-108-history-keeps-what-it-sealed.md) is history's side of it.

## How it shows
- A host gives wrong values until it is outvoted, which takes about 4 s, or for as long as its replicas are away. A witness that it gave meanwhile stays in the log. A replica that has copied it votes with it.
- A gateway or lane gives a wrong receipt. [Quarantine](../docs/quarantine.md) follows within seconds, and a later entry may have used the output by then.
- A fault of the compiled traces passes until a sample finds it.
- A release that changes the log's rules without saying so forks the log, and hosts may run a few batches of the wrong side before they stop.

## What of it a disk could cause
That part is inside the model, so a developer of the hosts looked for it in every file that a host or a relay reads.

| File | What a flipped bit does |
|---|---|
| `cluster.json` | It gave all of these but the third: wrong values, wrong witnesses and a fork. That is mended: [bug 142](bug-142-a-damaged-cluster-file.md) |
| Tables and blob files | Each block has a checksum, so the read fails. A copy is read through before it is used: [bug 1](bug-01-copies-spread-damage.md) |
| The catalog | It is set right, or the database goes back to an older state, which is like an old disk |
| Pebble's options, and the plan of a copy | It gave no wrong answer, but could cost a store. That is mended: [bug 159](bug-159-a-damaged-file-of-options.md) |
| `label`, `reached` | Each has a checksum, and counts as missing |
| Certificates | The node does not start, or nobody talks to it |
| The program itself | This bug. Keep it on a file system with checksums |

An old disk holds a true prefix of the log's results, and a host answers only for the positions that it has. One from a lost branch of the log [is refused](bug-06-a-log-that-has-gone-back-is-continued.md).

One bit was flipped in each of the 13,000 bytes of a small store, and no answer was wrong (`TestNoFlippedBitBecomesAnAnswer`; for relays, `TestADamagedArchiveGivesNoWrongAnswer`).
Then, on real processes under `weft-lab review load`, 150 bits were flipped within two minutes in the files of four hosts, a relay and a sequencer's archive, running or stopped. Two of the hosts were of one group.
All 15,940 receipts and 23,148 reads were right, every node was ready again at the end, and `weft verify` found no mismatch.

## Why the rest stays
A node can't tell that it has computed wrongly. Only another's result shows it, so each witness, read and receipt would have to wait for a second node.
For hosts that breaks another promise: a group goes on while one of its hosts does. It would not help against a wrong release either, which is wrong on all of them.
For receipts it is the round trip through the hosts, and then a paused group would hold up every transaction that was already saved for it, and all that follow those.

## Test
`TestAHostThatHasComputedWronglyIsPutRightOnceItsReplicasAreBack`, in `internal/host`. That such a node is caught is also shown by `TestAnOutvotedHostRebuilds`, `TestPlantedWrongRun` and `TestASequencerThatDerivesAnotherLogStops`.

## Review
A second developer attacked the argument, and it holds. The test's host has a wrong value under a right checksum, and its replicas are away: nothing that it can read differs from a right host's. Considered, and not built:

- **Run each entry twice on one host.** That catches a passing fault of the processor, at twice the work. A wrong program gives the same twice, and a bit that flips between the run and the checksum is missed.
- **Wait for a replica's agreement only while one is up.** It narrows the case, and leaves the test's. Each replica that is slow or paused would then hold up its group until it is given up on.

## A limit, and no bug
The argument was checked once more. It is narrower than "no system escapes this": a system that tolerates Byzantine faults does escape one wrong node, by waiting for matching results from several.
Weft can't, because a group must go on with one host, and a receipt must not wait for hosts. A wrong release defeats both kinds. So this is the edge of the fault model, in which nodes don't lie.
The test now asserts what is kept: such a host serves while it is alone, and once its replicas are back it is outvoted and rebuilt, and they are not. Values that it gave meanwhile are not taken back.

## Listed as open again
A wrong answer counts as a bug even outside the fault model, so it got a marked test.
[The cases that quarantine does not catch](../docs/quarantine.md#what-it-does-not-catch) are open too, and have no test. What follows a wrong result was mended in bugs 361, 469, 470 and 472 to 474.

## Narrowed: a lone host runs an entry a second time
The review above was wrong that a lone host can read nothing which shows its fault. It can read the log. With the second engine of [bug 361](bug-361-a-replica-copied-unconfirmed-results.md), it now runs again:
- **an entry whose settlement has the same inputs, and another result.** It used to blame the settlement's source, and serve on for as long as its replicas were away;
- **its newest 1,000 results that nobody has confirmed,** before it first answers. A restart used to drop the comparisons that were still to be made.

If the second run differs, the host stops answering at once. It rebuilds if the log or history is whole. Otherwise it keeps its store, and its group waits for a replica or the operator.
`TestALoneHostRunsAnEntryAgainIfItsSettlementDiffers` and `TestALoneHostGivesNoValueThatItHasComputedWrongly` fail without that.

**Cost.** A host that no replica confirms starts later by those runs, 10 s at most. If a faulty gateway has put a wrong input in the log, the second run may take that where the first did not, and a sound host then rebuilds.

## Two faults of the vote
Testers left both as leads, and each now has a test in `internal/host` that fails without its fix.

- **A tie stopped two hosts until the third came,** though a second run would have shown the wrong one its fault. Tied hosts now run their unconfirmed results again. One that differs rebuilds from the log or history, and its new vote ends the tie (`TestATieEndsWithoutTheThirdIfTheWrongHostsSecondRunDiffers`).
  The two older tests of a tie now keep the planted entry from the wrong host, which is then like one that repeats its fault.
- **A host that abstained gave up a right copy at one wrong vote.** The copy stands for its source, so that is one against one. The host now stops answering until its own run has decided (`TestOneVoteDoesNotCondemnTheStoreOfAHostThatAbstains`). So a wrong copy is dropped later, by the time of that run.

Two more leads were only read, and give no wrong answer.
- A lone host that restarts counts no later result as checked, until a replica agrees. That errs on the safe side: replicas and restores run those results again.
- `weft verify` judges the stores in use. A host that has set its store aside has no wrong value left, and has named itself in its log and in `weft_host_diverged_total`.

## An attempt to prevent wrong receipts
We built a binary whose finishers leave every outcome to the hosts, which is the first half of waiting for two results. At 500 swaps a second on one pool, with round trips of 2 ms, the median wait rose from 14 ms to between 25 and 250 ms (one run each, on three busy cores).
That price buys too little. The wrong witness that one host gives is an input of every run, so all of them agree on the wrong receipt. Witnesses and reads would have to come from two replicas too, and a group must go on with one. We left it out.

## What can't be removed, and what was not built
| Case | Why it stays |
|---|---|
| A lone host that repeats its fault (`TestALoneHostThatRepeatsItsFaultGivesNoWrongValue` is marked) | It and the settlement are one against one. To stop it would let one faulty gateway stop every group that has one host |
| Answers between a fault and its comparison | Each would have to wait for a second node, as above |
| A release that is wrong everywhere | All nodes agree |
| The receipt of a gateway that dies before it settles | Only its client has seen it |
| A second settlement, an input that no participant hosts, and a false "void" | These could be compared, by the leader or by a sample. That would only raise an alarm afterwards, and `weft verify` finds the wrong input already. Not built |

## Mended for finishers
The argument above was wrong for receipts: a second run needs no host, since an entry carries its inputs. No receipt, acknowledgement or settlement now leaves a finisher on one machine's run.
[Two runs before a receipt](two-runs.md) has the design, its cost and its tests. So three rows of the last table are gone: the answers of a finisher before its comparison, a gateway that dies before it settles, and a second settlement or a false void.

## Mended for hosts and history
The argument was wrong for hosts too: a lone host needs no replica for a second run, since any node can make one. See [two runs before a stored result](two-runs-at-hosts.md).
