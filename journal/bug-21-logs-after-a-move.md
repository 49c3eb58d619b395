# Bug 21: `eth_getLogs` of the latest block lacked the events after a move

## How it showed
With no fault, `eth_getLogs` of `latest` gave 7 of a block's 45 events and no error, if the contract moved to another group within that block.

## Cause
The read took a head, and then waited for the open block to end. So its range ended after that head. It chose the groups by the placement, which is
known to be right only up to a head. The group that the contract had left answered with an empty page.

## Fix
`peers.Network` remembers the furthest position for which it has the placement and the list of nodes. `Cover` asks the leader again if a read goes further.
`Chain.Span`, from which a read gets the end of the open block, calls it. So a range of events ends at a head or at a span, and both are covered.

The other users of the placement were read for the same cause. Calls, witnesses and reads of state name a position to the host, which answers `Moved`.
Subscriptions read only up to a head.

## Tests
`TestEventsFollowAMoveThatCameAfterTheHead` in `internal/gateway/chain` is exact. `TestGetLogsOfTheLatestBlockFollowsAMove` first showed the bug.

## Cost
A read that ends in the open block may take one more question to the leader, which all of a gateway's reads share. That was not measured. No format changed.

## Review
A tester who had not written the fix read every user of the placement and of the number of groups: ranges that end at a tag, a number, a hash or a position; filters; subscriptions that
begin during a move; and the way round a group that is down. Each ends at a head from the leader or at a covered span. Heads that come with updates are not covered, but only reads of state use them, and there a host answers `Moved`.
Nothing was found. The test that first showed the bug lost only its mark.
