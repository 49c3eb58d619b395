# Bug 61: a burst of long calls that read `block.number` never drained at a gateway

## How it showed

Sixty calls of 150 ms came at once, to fifteen contracts. None had ended after five minutes, and they kept the slow class's cores.

## Cause

After a missed block the next aim was chosen before the wait for a core, and allowed for a second of that. With a longer queue it had passed when the run began, so every run was late, and queued again.

## Fix

- A miss now sets only how far ahead to aim. The aim is taken when the run gets its core.
- That is not enough for a call whose keys follow the block, which needs several runs for one block, with the whole queue between them. So a job that has missed two blocks may become *urgent*
  when it gets a core: until its next block, its runs go before all others. There are only as many as the slow class has cores, one for each client, and they rest and are charged as ever.
  Each miss of an urgent job doubles its lead. So some job always gets nearer its end, and the queue shrinks.

## Tests

- `TestABurstOfLongRunsWhoseSlotsFollowTheBlockDrains`, in `gateway/txpool`, for the second part. It fails without the fix.
- The reviewers' `TestABurstOfLongRunsThatReadTheBlockDrains`, whose three cases all end after 33 s now, as the control does, and `TestABurstOfLongRunsThatReadTheBlockEnds` on real processes.

## Cost

Urgent jobs may take up to half of the slow class's time out of turn. On a gateway with one core, a light run may wait for one of them. Not measured on real processes. No format changes.

## Review

The random mixtures of [bug 59](bug-59-one-transaction-freezes-the-lane.md#review) begin at a gateway, and have up to twelve long calls at once whose links follow the block's number or time. All drained.
The lead that doubles with each miss did harm when the miss was the network's: see [bug 50](bug-50-a-distant-log.md#review).

A tester found that a job whose search outlasts the longest lead stayed at its gateway for ever. It now [goes to the lane](bug-59-one-transaction-freezes-the-lane.md#a-search-that-never-ended).
