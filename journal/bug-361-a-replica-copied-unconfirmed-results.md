# Bug 361: a replica that caught up copied unconfirmed results

[A runner's outbox](one-runner.md) gives out only results that a settlement has confirmed. But a replica that returned, or fell a second behind, copied a peer's *store*, which also has results that only that peer has computed.
If one of those was wrong, the copy voted for it, and the two outvoted the replica that was right. `TestAReplicaThatCatchesUpCopiesNoResultThatOnlyOneHostHasComputed` stages that.

## The mend
Each host now knows its **checked** position. Up to there, every stored result has either been confirmed by a settlement, or lies before a position at which another replica had the same tally. The audit finds the latter every two seconds anyway.

- A replica copies results only up to its source's checked position, and runs the rest from the log.
- A host that makes a snapshot with unchecked results first holds a vote at its end, and gives no snapshot if that goes against it or is tied.

The outbox keeps only one span for all unconfirmed results since the last agreement, so its memory is fixed. With the third replica down, a returning replica therefore runs everything after the first unconfirmed result, until the audit has moved on.
A mark on each stored result would let it copy the confirmed ones in between. But a result is stored before its settlement has been compared, so that needs a second write.

## What remains
A host still copies unchecked results where no second computation is to be had:
- the log no longer has the entries, or the host's next entry has lacked an input for three seconds;
- they are in a snapshot, and no other replica is up to vote.

Replicas that have copied each other in these ways then count as agreeing.
