# Bug 42: receipts that were passing into history waited for a group that was down

## How it showed
With a group paused, a receipt, a range of logs or a resend of about the retention's age hung until the group returned, though history had the answer.

## Cause
Only the entry's lead could send the search on to history. When another participant, or a host that was asked to recompute the entry, said that it was pruned, that answer was dropped.

## Fix
"Pruned" from any host starts asking history, beside the search (`peers/outcome.go`). It does not end the search, since a host that was rebuilt lately says the same of entries that are not sealed yet, and history may be down while the lead is only slow.
A recomputing host that can't fetch a pruned entry has said so since the fix of bug 31.

## Tests
`TestReceiptsOutliveTheirGroupWhileTheyArePruned`.

## Cost
Such a search asks history again and again until one of them answers. Not measured.

## Review
A reviewer ran the reproducer in three other shapes: two groups, with the lead killed; both participants away; and three sequencers, with the lead's group, one of another group's two hosts and one of three history nodes paused. Every call was answered.
