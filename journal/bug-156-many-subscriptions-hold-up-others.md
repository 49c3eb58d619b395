# Bug 156: one client's thousands of subscriptions held up others' events (partly open)

## How it showed
An earlier [review](review.md#what-only-a-quota-or-a-revoked-key-answers) had listed it as a limit, and a developer of the gateway showed that it was still so, on real processes.
One client kept making 19,000 subscriptions to all events, and emitting some hundreds. Another's events came up to 2.3 s after their receipts, in place of 0.1 s.

## Cause
All subscriptions were matched and released under one lock, and that takes time for each subscription that wants an event. [Bug 85](bug-85-subscriptions-that-end-together.md) bounded that only at a million for each page.

## Fix
Each client's first 32 subscriptions are served as before. All further ones are served by a second hub, the *crowd*, with its own lock and its own followers (`Hub.crowd`).
A subscription stays in one hub for life, and both run the same code, so nothing changes in what it gets. In the same run the longest wait is now 0.1 s, and so it is if 32 subscriptions each match thousands of events.

## What is left
Subscriptions in the crowd can still be held up as before. These ways were worked through, and not built.

| Way | Why not |
|---|---|
| A hub for each client that has many | Each hub asks the hosts for events, so clients could multiply the hosts' work |
| One fetch, and a queue, an index and a goroutine for each client | Every client would look at every event, and "no gap" would rest on a second stage with its own bounds. That is much mechanism for a wait of two seconds |
| A lower bound on a page's matches | It would close the connections of honest clients, such as a proxy with a thousand subscribers |

## Tests
In `internal/gateway/subscriptions`, `TestOneClientsManySubscriptionsDoNotHoldUpAnothersFew` shows the fix, and `TestOneClientsManySubscriptionsDoNotHoldUpAnothersMany` is expected to fail.
`TestSubscriptionsInTheCrowdGetTheSameEventsAndFreeTheirPlaces` checks the second hub.

## Cost
While some client has over 32 subscriptions at a gateway, that gateway may ask the leader, a relay and the hosts twice for the same events, and counts them twice in `weft_gateway_followed_events_total`. No format or message changed.

## Review
A tester kept 150 subscriptions to logs and heads for two clients, on real processes, and kept replacing them, 1,064 in all. Three times the crowd was emptied and filled again.
Meanwhile groups and sequencers were paused and killed, one sequencer was wiped, and the gateway was paused. Of 138,000 messages none was missing, repeated or out of order, and no connection was closed.
The first test fails without the crowd. The waits were not measured again.

A second developer looked at what is left, and built nothing. A fixed number of crowds, with clients spread over them, would bound the hosts' work, but one client could still share a crowd with any other, and each crowd fetches the events again.
Crowds by size, such as up to 256 and up to 2,048, help only those with fewer subscriptions than the greedy client. Neither ends the wait, and it is two seconds at most.
