# Bug 294: the rule for dropping history counted a lost log's index

## How it showed
A tester suspected it from the guide, which let an operator delete the segments that end no later than the last object in `indexes`.
A recovery deletes nothing, so after `--until-gap` that object may be a lost log's, and end beyond the new log's last index. Nodes rightly pass it over.
The segments in between would be deleted with no index of them, and every unknown hash would get an error in place of null, for good. No answer would be wrong.

## Cause
The rule was older than logs' names in objects.

## Fix
The rule, which only the operator carries out, now counts only the running log's indexes. No code has changed.
To remove a lost log's objects in the recovery would not do: an old node or a merged store can bring them back, and a repeated recovery may need them.

## Tests
`TestOnlyTheRunningLogsIndexesSayWhatMayBeDropped`, in `internal/history/catalog`, applies both rules to a store's listing. The old one leaves ten blocks without an index, and the new one none.
It was not run on a recovered network.

## Cost
After a recovery nothing can be dropped until the new log has an index, which takes a few segments.

## Review
A tester read the rule and ran its test, but did not apply it to a recovered network.
