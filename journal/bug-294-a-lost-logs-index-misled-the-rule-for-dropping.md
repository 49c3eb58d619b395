# Bug 294: the rule for dropping history counted a lost log's index

## How it showed
A tester suspected it from the guide, which let an operator delete the segments that end no later than the last object in `indexes`.
A recovery deletes nothing, so after `--until-gap` that object may be a lost log's, and end beyond the new log's last index. Nodes rightly pass it over.
The segments in between would be deleted with no index of them, and every unknown hash would get an error in place of null, for good. No answer would be wrong.

## Cause
The rule was older than logs' names in objects.

## The first fix
The rule, which only the operator carries out, now counts only the running log's indexes. No code has changed.
To remove a lost log's objects in the recovery would not do: an old node or a merged store can bring them back, and a repeated recovery may need them.

## Tests
`TestOnlyTheRunningLogsIndexesSayWhatMayBeDropped`, in `internal/history/catalog`, applies both rules to a store's listing. The old one leaves ten blocks without an index, and the new one none.
It was not run on a recovered network.

## Cost
After a recovery nothing can be dropped until the new log has an index, which takes a few segments.

## The second fix
A rule that the operator must apply to objects' names is easy to get wrong, and the nodes know better. The guide already has `history.droppedBeforeBlock` set, and the nodes restarted, before anything is deleted.
Now **a node gives each segment before that block a merged index at once, and is not ready until it has.** It goes by its catalog, which has no lost log's objects. So the operator deletes what ends before that block, and reads no index's name.

`TestWhatIsGivenUpGetsAnIndexWhateverALostLogHasLeft` fails without it. `TestAllThatIsGivenUpCanBeDeletedOnceHistoryIsReady` follows the guide on real processes, on a recovered network. Without the fix, ordinary merges may let that one pass.

**Cost.** Up to three small merges, and a few seconds of not being ready, after that restart. While the block lies beyond history's end, that repeats for each new segment. A store that is too full for an index still needs the first fix's rule.

## Review
A tester read the first fix's rule and ran its test, but did not apply it to a recovered network.
A reviewer followed the second fix's rule dozens of times on real processes, with two nodes that shared a store or had their own, among [other faults and recoveries](bug-266-a-recovery-spliced-two-sides.md#review). The nodes always became ready, and at the end of each run an unknown hash got null.
