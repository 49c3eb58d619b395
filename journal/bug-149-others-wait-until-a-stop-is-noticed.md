# Bug 149: others wait until a group's stop has been noticed

**Open.** They keep committing, as P5 says, but not without a pause.

## How it showed

The tester of the promises noted that docs/architecture.md lets transactions that do not touch a group be held up for about a second when it stops. It is still so, where they need the outcome of an entry that is heavy or creates code, and that the group leads.
The wait is about 0.1 s if the group fails its pings, a second if it answers only those, and two if all participants do. The same page once allowed 5 s when the group returned, and no longer does.
A wait at each link of a chain was [bug 158](bug-158-each-link-waits-for-a-suspected-lead.md), and is mended.

## Why it stays

Until a time-out has passed, a group that has stopped looks like one that is busy. The only way to wait for no time-out is to have others compute every such outcome as well, all the time.
That was not built: each heavy entry would then cost groups that have no part in it, so one overloaded group would slow all the others, which is what P5 is to prevent. A shorter time-out does the same under load.

## Tests

`TestNoOutcomeWaitsForALeadThatHasJustHung`, in `platform/peers`, shows it, and is expected to fail.

## Review
