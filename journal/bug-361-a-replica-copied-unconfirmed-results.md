# Bug 361: a replica that caught up copied a wrong result, and the two outvoted the right one

**Fixed for results, and open for a snapshot of a lone host.** A developer of another design for the hosts found it there, and a test then showed it in this one.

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

## What is open
A host still copies unchecked results, and then votes for them, where it can't compute them itself:
- they are in a snapshot, and no other replica is up to vote (`TestASnapshotOfALoneWrongHostIsNoSecondVote` is marked);
- the log no longer has the entries, or the host has not gained on the log for three seconds;
- the source runs an earlier release.

To refuse those copies would leave a group on one disk. A copy could abstain from votes about the stretch that it copied. That needs a durable note of each such stretch, and a search for the first result that differs. It was not built.
