# Bug 278: one stalled reply of the bucket hung the backup for good

## How it showed
A tester had a proxy give one of the backup's reads of a segment its headers, and then nothing. One round had not ended after 173 s. A running backup went on with its snapshots, but never wrote its ledger again, and logged nothing.
History was then dropped as the guide says, and `weft recover` failed for lack of the nonces.

## Cause
It is the cause of bug 43, whose fix gave deadlines only to history's nodes. The backup, a recovery and a restore read the bucket under the command's own context.

## Fix
They open it `WithDeadlines` too, and so does `weft recover --history` if it is given a bucket. They read whole segments, so a large read now has its 20 s for each piece of 4 MiB.
The round or the command then fails, and a running backup tries again.

## Tests
`TestABackupOutlastsOneStalledReplyOfItsBucket`, on real processes, fails without the fix. `TestALargeReadWithDeadlinesIsPiecedTogether` covers the pieces.

## Cost
A segment takes a request for each 4 MiB. These commands fail on a link to the bucket of under about 200 KB/s.

## Review
Another tester ran the first case again: the one round failed, and the running backup logged an error and kept its ledger fresh. History was then dropped, and the recovery passed.
A proxy also stalled, half-way, a segment for `weft recover` and for `weft restore`, and a listing for `weft recover`. Each failed within 22 s and passed when it was run again. A recovery whose write of the label got no answer passed after 63 s.
Receipts and state were right afterwards. No segment was as large as 4 MiB.
