# Bug 361: a replica that caught up copied a wrong result, and the two outvoted the right one

**Fixed,** first for results and [then for snapshots](#the-second-fix-a-copy-abstains-until-it-has-run-the-entries). A developer of another design for the hosts found it there, and a test then showed it in this one.

[A host now stores only what two runs agree on](two-runs-at-hosts.md), so only the sections from [there](#with-two-runs) on describe today's code. [One case is open](#the-two-cases-that-were-left).

## How it showed
One host has a wrong result, the second is away, and the third returns from behind. The third copied the wrong result, and from then on voted for it.

## Cause
A vote counts replicas, and takes each for a computation of its own. A copy is none.

## Fix
A result is *checked* once another node's settlement agrees with it, or a replica has had the same tally after it. A replica asks its source how far that goes (the new call `Checked`), copies up to there, and runs the rest from the log.
A host that makes a snapshot with unchecked results first holds a vote at its end, and gives no snapshot if it loses or ties.

## Tests
`TestAReplicaThatCatchesUpCopiesNoResultThatOnlyOneHostHasComputed` fails without the fix. `TestOnlyAnotherNodesSettlementConfirmsAResult` has the rule. The vote before a snapshot has no test of its own.

## Cost
One more call as a replica catches up. A host forgets what was checked when it restarts, so while the third replica is down, one that returns behind it runs that stretch from the log. A snapshot waits for a vote, which takes a second or so if a replica is paused.

## What that left open
A host still copies unchecked results, and then votes for them, where it can't compute them itself:
- they are in a snapshot, and no other replica is up to vote;
- the log no longer has the entries, or the host has not gained on the log for three seconds;
- the source runs an earlier release.

To refuse those copies would leave a group on one disk.

## The second fix: a copy abstains until it has run the entries
A tester of [bug 129](bug-129-a-store-that-nobody-had-compared.md) showed the worst case on real processes: both replicas had empty stores, copied the wrong host, and the group was wrong for good.

- **A store says how far it is checked, and whose it is** (`store.Checks`). The record is saved with the head, so it travels with a snapshot or a copy by hand. Earlier releases ignore it.
- **A host abstains** from votes beyond that position, if it has copied any later result. It answers for the checked position, as a replica that is behind does, so no message has changed.
- **It runs those entries meanwhile,** on a second engine that stores nothing, or has history run those that the relays have pruned (`host/engine/rerun.go`, `host/recheck.go`). If all agree, they are checked. A vote of two other replicas ends that early.
- **If one differs, it stops answering.** Where the log or history is whole, it sets the copy aside, and takes nothing more from a replica that is not checked beyond that entry. Otherwise it keeps the store, for a vote or the operator.
- **A restore** runs a snapshot's unchecked results too, since all the group's hosts may come from that one snapshot.

We did not take the simpler way, to run the whole log in place of an unchecked snapshot. A lone host always has some unchecked results, so each rebuild from one would replay all of history.

**Tests.** `TestASnapshotOfALoneWrongHostIsNoSecondVote`, `TestReplicasWithEmptyDisksOutvoteTheWrongHostThatTheyCopied` and `TestASnapshotThatOnlyOneHostHasComputedIsJudgedByItsResults` fail without the fix. The tester's case passed 3 times of 3.

**Cost.** A host that is rebuilt from a lone replica runs up to a retention's worth of entries again, while it serves. A restart no longer forgets what was checked.

**What is left** is [bug 177](bug-177-a-node-that-computes-wrongly.md): a wrong result that its host has pruned before anybody could compare it.

## With one runner
[That design](one-runner.md) had a mend of its own: its outbox knew a checked position. It was not stored, and did not cover snapshots, so the merge deleted it.
A result that a replica has taken from its runner counts as checked. It is stored only after its lineage, its settlement and its entry have all matched. A second run never follows a runner, and shares no code in memory with the first.

## With two runs
That change deleted both fixes, as every new result rests on two runs. [A second reading](a-second-reading-of-two-runs.md) found the fault back for what version 3 has stored, and new tests showed it: a copy and its source condemned the right store.

- **A host says whether it has unchecked results** (`StockReply.Unchecked`). A replica takes nothing from such a host, and runs the log. We had rejected that, because a lone host always had some. Now only an upgraded one has, until its first comparison.
- **It copies them all the same** if the log no longer reaches back, or two engines in a row have not caught up. It then abstains, also after a restart. Version 3's `Copied` is read again.
- **It votes again** once two hosts that vote have its tally, or all replicas have it. Without the latter, two copies would abstain for ever, and the group would never compare again.

The second engine did not come back, which leaves two things weaker. If the source, its forced copy and a right host meet, all three stop until the operator empties a disk. And if both replicas had to copy a wrong host, the result counts as checked, so a restore does not run it again: see [bug 565](bug-565-what-two-runs-do-not-catch.md).

The tests are in `internal/host/copies_test.go`. All but the last, which is about voting again, failed without the fix.

## The two cases that were left
Both were reproduced on the fake clock, and not on real processes.

**The tie is fixed.** A host that has only copied the results sets its store aside and computes them, which is what the operator had to order. It does so only if
- a replica that votes has the same tally for all that was copied, so those results are not lost with the copy;
- that replica is disputed too, so it gives no second copy;
- the log or history can build the store from nothing. Otherwise the three still wait for the operator, as they must.

`TestAWrongHostItsCopyAndARightHostNeedNoOperator` failed without that: the wrong host and the right one were still tied after 30 s.
Our first version of the test passed without any fix, because the log refuted the planted result. A result of the third release has no agreed settlement, so the test now hides those.

We did not bring back the second engine. It would be quicker than a rebuild, but is much code for stores that only an early release has written.
The cost is a rebuild, even of a copy that was right, which counts in `weft_host_diverged_total`. The group is down until it ends.

**Two copies of a wrong host are open.** `TestAWrongResultIsFoundThoughBothReplicasHadToCopyIt` is marked: all three call the result checked, and serve it.
Nothing differs, so nothing starts a rebuild. To leave the result unchecked would end the group's comparisons, and finds nothing either. A fix must run the copied entries again from history while the host serves. That was not tried.
