# Bug 209: segments from another recovery of the same backup counted as history

## How it showed
A tester of the fix of [bug 178](bug-178-a-refilled-store-had-no-ends.md) suspected it, and another showed it on separate processes. A copy of a backup was recovered and run, as in a rehearsal, and then the backup itself.
The first network's store was merged into the second's. Of 235 receipts, 85 changed or became null, while the node was ready. When the copy was an earlier one, 170 of 355 did.

## Cause
It is that of bugs 178, [190](bug-190-a-store-refilled-under-its-node.md) and [208](bug-208-a-store-that-lost-its-ends.md) too. A store's directory `ends` said which objects did *not* count, and all others did.
That record could be lost, left behind by a copy, or mixed with another network's, and each time the answer was wrong.

## Fix
**An object counts only if the log's own lineage vouches for it** (`Lineage`, in `history/catalog/lineage.go`): it is of this log, or of an earlier one and within the blocks that the two share.

The lineage is no longer in any store. `weft recover` works it out, and `weft restore` seeds the new log with it, as `Roster.Past`. It never changes, and goes wherever the log's name does:
to every node, into each folder's label, and into the checksummed identity of a backup, also one that is begun later. Nobody who knows the name can lack it.
History nodes, backups, restores and recoveries all see a store through `Lineage.In`, which leaves every other object out of the listing. The catalog knows nothing of logs.

That replaces the directory `ends`, its copying between nodes, the ends that were inferred from contradictions, and a recovery's gathering of ends from the survivors.
A store keeps only an empty mark for each ended log, in `ended`, so that an old node does not [put its label back](bug-162-a-lost-label.md). No answer depends on those.

The fixes of bugs [169](bug-169-a-new-groups-lost-snapshot.md), [170](bug-170-an-unfinished-snapshot-of-a-lost-log.md) and [191](bug-191-a-backup-copied-over-an-earlier-copy.md) stay. They are about snapshots, whose names have no log,
and which a backup chooses, keeps and deletes by name alone. Those are never merged: a folder that mixes two logs' is refused whole.

A name can't tell apart two branches of one log that has [gone back](bug-96-a-log-goes-on-unheard.md). That is what proofs are for.

## Tests
`TestNoStoreThatIsMergedInChangesAReceipt`, in `lab/cases/operator`, has real processes, and fails without the fix. It has the tester's harder case, with the rehearsal recovered a second time.
It also refills a store, takes from the last one all but its label and its objects, and recovers once more from a backup that has seen no recovery.
`TestSegmentsThatAreMergedInCountOnlyIfTheyAreOfTheLogsPast` has ten mixtures, `TestALogsPastGoesWhereverItsNameDoes` the roster, and `TestARecoveryTakesNoSegmentOfAnotherRecoverysLog` a recovery.

Those replace five tests that wrote to `ends`. They have each of their cases, and demand the true history where one of them allowed a gap.

## Cost
Format and protocol: the roster has 16 more bytes or so for each recovery, and `SegmentsReply` has lost a field. A network that was recovered before this change has no lineage in its log, so the earlier logs' blocks are a gap there until it is recovered again from the same backup.
Meanwhile its history nodes are not ready, nothing is pruned, and their advice to drop those blocks should not be followed.
Listings read one to three directories fewer.

## Failed attempts
The first fix ended an unnamed log where it contradicted the store's own segments. That left the cases in which nothing contradicted it, or the other network's `ends` named it, and an earlier recovery's end made a gap.
To keep the lineage in the store, under its log's name, would have been right too. But a store that lost that one object would have lost all earlier logs with it.

## Review
A tester, on separate processes, recovered four networks four times each, from backups that were picked at random among all earlier ones, so that the logs made a tree. Further recoveries were repeated, and 48 were killed at random moments.
Every earlier store was merged into the backup before its restore, and into the running nodes' stores. In between, all nodes lost their labels at once, or the sequencers or the history nodes lost their disks in turn.
After each recovery every kept receipt, its block and the events were right, and every other log's transaction was null. A network with a bucket was recovered three times, each from a new backup, and kept all 66 receipts.
The cases of bugs 169, 170, 178, 190 and 191 were run again and passed, and that of 208 is in the test. [The replaced tests are as strict](review.md#the-tests-that-changed-with-the-lineage).

A network that the code before this change had recovered was also started on the new code. Old receipts were errors, never null, and came back with the next recovery. Only read: every place that gives a node its log's name gives it the lineage too.
