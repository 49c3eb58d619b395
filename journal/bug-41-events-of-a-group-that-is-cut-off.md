# Bug 41: a group that was cut off from the log stopped everybody's logs and subscriptions

## How it showed
A group's hosts answered gateways but could not hear the log. `eth_getLogs` without an address failed after 30 s, and subscriptions without one got nothing and stayed open.

## Cause
A gateway reproduced a group's events from the log only if the group failed its pings.

## Fix
It also does so once a search has gone unanswered for 0.75 s. It remembers that for 5 s, or until the group answers, so that further reads don't each wait.
The group's own answer still wins if it comes first. The time counts from when the search was sent, and the work is charged to the client, so this is no way round a client's share.

## Tests
`TestEventsDoNotWaitForAGroupThatAnswersOnlyPings`, in `internal/gateway/chain`. `TestEventsGoOnWhileAGroupIsCutOffFromTheLog` first showed the bug.

## Cost
A group that is merely slow has its events computed twice, by other groups too. That was not measured. No format or message changed.

## Review
A tester who had not written the fix cut all three hosts of a group off from the log for 25 s, with a retention of 4 s and one entry that they had not heard of. Thirty readers of one client asked for all logs meanwhile, and a filter was polled.
All 126,000 reads were answered, the slowest in 1.2 s. The filter, and a range from block 0, had every event once, the unheard one included. The test lost only its mark.
