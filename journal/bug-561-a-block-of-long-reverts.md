# Bug 561: history held a block's revert reasons in memory, without a bound

**Seen** under stress, before the merge. A light call can revert with 780 KB. One client sent such calls while the sequencers were paused, 989 fell into one block,
and the history node peaked at 2,859 MiB, where the manual asks for 2 GiB. The block stays in the log, so a node that is killed for it would meet it at each start.

**Cause.** The log's rules bound a block's logs and transactions (`limits.BlockBytes`), but count only 1 KiB for a revert's reason. A block can have 17,000 entries, and a reason nearly 3 MiB.
The writer kept each outcome, an encoded copy in a buffer that only grew, and a third in the draft. A segment holds whole blocks, and is itself in memory whenever it is
copied to another node, backed up, or read for the ledger. `weft verify` read a block's records at once.

## The options

| | Why, or why not |
|---|---|
| Hand each record to the draft as it is made, and compress it at once | A reason can be made of hashes, which don't compress. It would only have lowered the factor |
| Spool the draft to disk | It bounds the writer, but not the others that hold a whole segment. And the store keeps 780 KB for ever for one cheap call |
| Have attempts claim the length of their reason, as they do that of their logs | A new cause of voids, in the lane's short path too, and no help with the old rules' blocks |
| **Leave a long reason out of the record, and run the entry again for whoever asks** | Chosen. A record already has all the inputs of a run, for traces. It bounds the segment, and so everybody who reads one |

Only the last was built.

## The fix

A record keeps a reason of up to 1 KiB, or of up to a byte for each 1,024 gas. Of a longer one it keeps the length, and the checksum that the settlement has too.
The second limit is there because a gateway charges a client by the size of a receipt: no small receipt can cost history a large run.

- The writer, a recovery and the resealing of a segment drop the reason as soon as the run ends, or a helper's reply arrives. They still compare it with the settlement.
- A receipt or an address's list runs the entry again, on at most half of the cores, and fails unless that gives the sealed checksum.
- A restore's share of records is cut by their size with the reasons, since it holds their results.
- `weft verify` ends a page at 16 MiB, and drops the reasons that earlier releases sealed. It never compared those.

| After the replay of 300 reverts of 780 KB | Live heap |
|---|---|
| Before | 988 MiB |
| Now | 2.2 MiB |

The price is that such a receipt, like a trace, needs the code that the entry ran. Segments of earlier releases keep their reasons, and are as large as they were.
The flood was repeated later, twice, on eight crowded cores: 1,000 such calls while the one sequencer was paused for 12 s. History peaked at 780 and 747 MiB, the gateway at 1,265 and the hosts at 961, and history went on sealing.
But the calls were spread over dozens of blocks, in the second run 65 at most in one. So one block of 989 has been tried only in the test below.

**Tests.** `go test ./internal/history ./internal/ops/verify -run 'LongRe|ReasonThat|ShareIsCut'`.
