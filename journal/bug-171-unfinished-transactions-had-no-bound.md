# Bug 171: only the gateways bounded what the sequencers hold of unfinished transactions

## How it showed
[The page on sizes](sizes.md) admitted it, and the reviewer of the known limits listed it. Each gateway may have 32 MiB of transactions under way, and far more that were void and wait, and every sequencer holds them all in memory until they have run.
168 MB of them once took a sequencer to 1.2 GB. With enough gateways all the sequencers would run out of memory together, and again at each start, since their snapshots have the same transactions. That was not shown with real processes.

## Cause
The sequencers had no bound of their own.

## Fix
The machine keeps a sum of the unfinished transactions' sizes. Beyond 256 MiB the log takes [only attempts that can't be void](bug-196-one-client-fills-the-log.md#fix). If those under way have over 32 MiB too, the leader marks its proposals as full, as it does when disks are. New transactions are then refused with
*the network takes no new transactions until it has room for them again*, and `weft status` says why. Saved ones may still be tried again and settled, so it ends by itself as they finish.
The sum is in no snapshot and decides no rule: followers go by the leader's mark. Requests that the leader had already taken may pass the bound by up to 128 MiB.

## Tests
`TestTheLogHoldsOnlySoManyUnfinishedTransactions`, with a small bound. It covers attempts that are replaced, a count that comes back from a snapshot, and the end of the refusals.

## Cost
At first, with that much waiting for a group, transactions that don't touch it were refused too until it was back. That was [bug 196](bug-196-one-client-fills-the-log.md).
No format or rule changed.

## Review

A tester who had not written the fix reached the real bound on real processes, three times, with one sequencer and about 2,080 void transactions of 128 KB that waited for a group. The sequencer's memory peaked at 1.5 to 1.6 GB.
While the log was full, before and after a restart of the sequencer and both gateways, duplicates got their receipts, and none of 132 resends of saved ones was refused. New ones were taken within 2 s of the group's start.
Every saved one then ran once without being sent again, and one that had been refused did not run. The test fails without the fix. A change of leader at the bound was only read.

This page had said that it takes more than eight gateways to reach the bound. One client did it: see [bug 196](bug-196-one-client-fills-the-log.md).
What is left of it is listed under that bug.
