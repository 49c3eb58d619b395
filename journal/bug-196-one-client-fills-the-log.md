# Bug 196: while a group is down, one client can have all new transactions refused

**Open in part:** one client at one gateway no longer can, but many together do. It came with the fix of [bug 171](bug-171-unfinished-transactions-had-no-bound.md), which stays: without it the sequencers' memory has no bound.

## How it showed

The tester of that fix found it on real processes, three times of three. One group was down. One client sent calls of 128 KB to one gateway, which were predicted without that group, turned out void, and then needed it.
To make voids likely, the sequencer was paused for 0.3 s while another transaction changed what the calls read. After about 2,080 of them, in 150 s, new transactions for the other groups were refused too, until the group was back.
That breaks P5. Nothing was lost, and no answer was wrong.

## Cause

A gateway's 32 MiB bound only transactions that are under way. One that is saved and waits for a group counts only against the gateway's whole room, of which one client may have 490 MiB. The sequencers have one bound of 256 MiB for everybody.

## Fix

The pool counts what the sequencers keep of each client's void attempts, until their transactions have ended. While that is 16 MiB, the client's new ones are refused, with "try again later".
So with those that were under way it has about 32 MiB in the log, and others are served.

## What is left

Each gateway counts for itself, and forgets whose a transaction is when it restarts. So about eight to sixteen pairs of a client and a gateway still reach the bound, as do one client's calls over as many restarts, and a few more gateways or addresses are easy to come by.
Only the sequencers could share their room fairly, and the log does not say whose a transaction is: see [bug 145](bug-145-accounts-are-not-exact.md). That was not tried.

## Tests

`TestOneClientLeavesOnlySoManyVoidsInTheLog`, in `gateway/txpool`, leaves 46 MiB of voids without the fix. The tester's case on real processes was run again for 170 rounds, where 130 had filled the log, and nobody else was refused.
`TestVoidsThatWaitKeepOutNobodyElse`, in `internal/sequencer`, is expected to fail. It shows the sequencers' half, with a small bound.

## Cost

A client that has so many voids waiting is refused at that gateway even for transactions that do not touch the group, since nothing tells beforehand which will turn out to. That takes about 5,000 ordinary ones.

## Review
A tester ran it on real processes, with one sequencer, two gateways and a group down. In three runs, one with chains of nonces, the client was refused from about 130 saved calls of 128 KB on. It found nothing wrong:
- Other addresses were served at both gateways, and so was the same address at the other one.
- Every resend of a saved transaction was told that it is saved, at both gateways and after a restart. Duplicates got their receipts, also just after another gateway had run them.
- Once the group was back, every saved transaction ran once, none of the 180 refused ones ran, and the client was served again.
- With no group down, 3,900 such calls in bursts of 300 and 400 met no refusal.

A restart of the gateway let the client in again, as said above. The test fails without the fix. The limit was missing from the developers' guide, and is there now.

Not shown: that many small calls with many keys reach the limit, since too few of them were void in the one run. Teams, and many addresses together, were not tried.
Only read: a void is counted by the keys of the gateway's own run, so one of the lane's that has many more keys would count for too little.
