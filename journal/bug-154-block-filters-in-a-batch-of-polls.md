# Bug 154: a batch that polled block filters too could be too large for viem

## How it showed
The review of [bug 114](bug-114-a-batch-of-polls-too-large-for-viem.md) had noted it by reading, and a developer of the gateway then showed it on real processes. One batch polled a filter with over 9 MiB of events, and 400 block filters that were some seconds behind.
The reply had over 10 MiB, on which viem hangs up. A few block filters that are minutes behind do the same.

## Cause
Only events counted towards the 9 MiB that a request's polls share.

## Fix
Blocks' hashes count too (`fittingBlocks`). A poll gives as many as have room, and its filter moves just that far. One that has room for none gets -32005, and has not moved.

## Tests
`TestBlockFiltersShareTheRoomOfABatchOfPolls`, in `lab/cases/reads`. It also checks that no filter skips or repeats a block.

## Cost
Beside a backlog of events, a poll of a block filter may give only some of its blocks, or say "try again". No format or message changed.

## Review
A tester polled 897 block filters that were 200 blocks behind, and three filters with 6 MB of events each, in one batch, on real processes. It went to two gateways at once, in opposite orders.
The largest reply had 9,463,627 bytes. A third of the polls were told to try again, and every filter caught up without a skip or a repeat. The test fails without the fix.
