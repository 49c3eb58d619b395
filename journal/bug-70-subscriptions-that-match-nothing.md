# Bug 70: subscriptions that matched nothing starved everybody's events

## How it showed
One client had 55 subscriptions with four lists of 1,000 topics, and emitted events that nearly matched. Another's events came up to 27 s late.

## Cause
Such filters have too many combinations for the index, so each event was compared with every value of every list, under the hub's lock: 220,000 comparisons for one event.

## Fix
A subscription keeps each list of over eight values as a set. To turn an event down takes five lookups at most. Each filter that the index can't match exactly already counts as 4 MiB
of the gateway's memory for subscriptions, so all clients together have only some dozens. Their work for one event is thus bounded whatever they list. That small rest is not charged.

## Tests
`TestASubscriptionSearchesNoLongList`, in `internal/gateway/subscriptions`. `TestSubscriptionsThatMatchNothingDoNotHoldUpOthersEvents` first showed the bug.

## Cost
The sets take memory, within the 128 bytes that a value was charged already. No format or message changed.

## Review
A tester who had not written the fix looked for other work under the hub's lock that a client can multiply. Matching is bounded, as claimed. Ending subscriptions was not: see [bug 85](bug-85-subscriptions-that-end-together.md).
The test that first showed the bug lost only its mark.
