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
A second developer found the argument too wide. Where the entry has another participant, that one runs it anyway, so to ask it early would cost no group a run that it has no part in. That is the usual case, since a waiting transaction shares a key with the entry.

It was worked through, and not built. The other participant has the outcome by itself only if the entry is exact. Otherwise it asks the lead for the inputs, and waits for the same second. So a gateway that asked it early would pass the test, whose hosts need no inputs, and leave the bug.
Hosts would have to collect inputs without the lead after the shorter time too, and recompute those that only the lead's group has. They would do that whenever a lead is merely busy for so long, which adds work just when there is too much.
And the wait would be shorter, not gone. To have the gateway run the entry itself would end it for heavy ones, but waiting for hosts is what keeps those from outrunning them.
