# Bug 85: subscriptions that ended together stopped everybody's events

## How it showed
A tester of the fix of [bug 70](bug-70-subscriptions-that-match-nothing.md) made 24,000 like subscriptions as one client without a key, and read none. One transaction then emitted more events than they had room for.
Another team's event came 51 s after its receipt.

## Cause
All of them ended at once, under the hub's lock. To take one off the index searched the list of each of its 64 keys, and each list had all the others.

## Fix
A subscription knows its place in each list, and the last of the list takes that place. So to end one takes the time that it was charged when it began, however many others there are.

That left a wait of 4 s, in which the hub queued millions of events for subscriptions that were about to end. So one page of a group's events now gives one client 2²⁰ matches at most, and ends those of its subscriptions that want more. The wait was then 0.7 s, on a very busy machine.

## Tests
`TestToTakeASubscriptionOffTheIndexMovesOneOtherAtMost` and `TestOnePageGivesOneClientOnlySoManyMatches`, in `internal/gateway/subscriptions`. `TestSubscriptionsThatEndTogetherDoNotHoldUpOthersEvents`, in `lab/cases/clients`, first showed the bug.

## Cost
Twelve more bytes for each key, within the 128 that it was charged already. A client with over a million matches in one page is closed, where memory allowed it about four million. No format or message changed.

## Review
A tester who had not written the fix read the index for a subscription that is listed twice under a key or is the last of its list, and the bound on matches for a gap without a close. Nothing was found.
