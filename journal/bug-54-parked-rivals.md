# Bug 54: sixteen parked rivals kept out the one that avoids the group

## How it showed

A relayer raised the price of a parked transaction 16 times. It could then not cancel it at that gateway while the group was down.

## Cause

A gateway keeps 16 transactions for one nonce, and turned away any newer one, whatever the others waited for.

## Fix

If some of the 16 have waited for a group, a newcomer is taken, up to 32 in all. When one is parked and there are more than 16, the oldest that is parked
and not saved is dropped, with an answer that promises nothing (`trimRivals`, in `gateway/txpool/sender.go`).

## Tests

In `gateway/txpool`: `TestParkedRivalsMakeWayAndStayBounded` and the reviewers' `TestRivalsThatWaitForAGroupDoNotKeepOutOneThatAvoidsIt`. Both fail without the fix.

## Cost

A nonce can have 32 jobs for a moment. No format changes.

## Review

A reviewer read the change and reran its tests, with no new variant. A rival that is dropped gets no refusal, so P4 holds even if a copy of it runs, and a saved one is never dropped.

A tester read the change, and paused a group for 10 s under 1,000 tx/s on real processes. Nothing failed, and the others' p99 was as [before the fix](bug-77-checks-that-miss.md#review). No new variant of the bug was tried.
