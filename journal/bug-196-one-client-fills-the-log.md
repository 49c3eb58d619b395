# Bug 196: while a group is down, one client can have all new transactions refused

**Open.** It came with the fix of [bug 171](bug-171-unfinished-transactions-had-no-bound.md), which stays: without it the sequencers' memory has no bound.

## How it showed

The tester of that fix found it on real processes, three times of three. One group was down. One client sent calls of 128 KB to one gateway, which were predicted without that group, turned out void, and then needed it.
To make voids likely, the sequencer was paused for 0.3 s while another transaction changed what the calls read. After about 2,080 of them, in 150 s, new transactions for the other groups were refused too, until the group was back.
That breaks P5. Nothing was lost, and no answer was wrong.

## Cause

A gateway's 32 MiB bound only transactions that are under way. One that is saved and waits for a group counts only against the gateway's whole room, of which one client may have 490 MiB. The sequencers have one bound of 256 MiB for everybody.

## What might be done

No fix has been tried. A gateway could take no new transactions from a client that has many bytes of saved ones waiting. A client with many addresses would get round that.

## Tests

`TestVoidsThatWaitKeepOutNobodyElse`, in `internal/sequencer`, is expected to fail. It shows only the sequencers' half, with a small bound.

## Review
