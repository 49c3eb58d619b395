# Bug 53: a transaction was parked for a group that it would no longer touch

## How it showed

A sender's nonce 0 pointed a router away from a group that was down, and its nonce 1 called the router. With 15,000 others parked, that call waited for 12 s, or was refused as "group 1 is down".

## Cause

It was first run on the state before nonce 0, and was parked for where that led. Parked jobs are run again only all together.

## Fix

`parkIfSure`, in `gateway/txpool/groups.go`. A job that is not its sender's next waits for its nonce, and is run again then. Before a job is first parked,
it waits once for a write that is under way of a key that it has read, and is run once more if a value has changed.

A change of route that comes after the job was parked is still found only when all are run again, after 50 ms to 15 s.

## Tests

In `gateway/txpool`: `TestACallIsNotParkedOnTheStateBeforeItsSendersEarlierNonce`, where the earlier nonce comes later and through another gateway, and
the reviewers' `TestACallThatFollowsItsSendersChangeOfRouteDoesNotWaitForTheGroup`. Both fail without the fix.

## Cost

Before it is first parked, a job may take a question about its nonce, a short wait and one more run. Not measured on real processes. No format changes.

## Review

A reviewer read the change and reran its tests, with no new variant. Each new wait in `parkIfSure` ends by an event or a timer that the pool already had.

A tester read the change, and paused a group for 10 s under 1,000 tx/s on real processes. Nothing failed, and the others' p99 was as [before the fix](bug-77-checks-that-miss.md#review). No new variant of the bug was tried.
