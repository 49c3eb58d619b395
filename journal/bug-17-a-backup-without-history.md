# Bug 17: a backup succeeded without history

## How it showed

A history node started while its store was away. `weft backup` ended with status 0 and no segment, and there was then nothing to recover.

## Cause

The node listed no segments before it had read its store, and the backup never compared what it had with the log.

## Fix

A catalog refuses to list until it has read its store. More generally, a round succeeds only after it has checked its result (`internal/ops/backup/scrub.go`): its history reaches as far as any history node's,
trails the log by at most two segments and 10 s, has a block, and leads from the ledger and from each group's snapshot to its end. It asks history to seal at once, with the new call `SealThrough`, and waits up to 3 s for the very last blocks.
A backup that keeps running makes the same check, and logs an error.

## Tests

`TestABackupThatGotNoHistoryFails`, on real processes, and `TestABackupFailsIfItsHistoryTrails`, in which a node that has its store lists nothing.

## Cost

One new call. Each round without `--every` makes history seal one or two short segments, and waits for them. It fails if history is far behind, and takes 10 s to do so.

## Review

A reviewer recovered from each of the backups that reported success under load in [bug 14's review](bug-14-an-index-of-lost-blocks.md#review), and from one across a gap. Each brought the network back.

A round that succeeds with a warning, while history trails a little, was left as it is. It can bring the network back as of a few seconds earlier, and relays keep the rest.
[Bug 15](bug-15-a-late-segment-of-the-old-log.md)'s test requires both that such a round succeeds and that it lacks the last transaction.
