# Bug 90: a rolling restart of gateways lost filters that were in use

## How it showed
The tester of clients and connectors had one client install 2,000 filters, and then another 900. Three gateways were restarted in turn. About 330 of the first client's filters were then "not found", in three runs of three.

## Cause
A copy needed room in its client's share, as a new filter does. Whether there is room depends on the order of arrival, and copies come back in the order of their IDs. That is the same at every gateway, so each dropped the same ones.
Besides, a filter was granted if one keeper had room, and then had only that copy.

## Fix
A copy of a filter that was granted is always kept, whether a start or a poll brings it. A new filter needs room at every keeper that answers.

## Tests
`TestAKeeperTakesBackEveryFilterThatWasGranted` and `TestAFilterNeedsRoomAtEveryKeeperThatAnswers`, in `internal/gateway/filters`.

## Cost
A gateway may have more than `filters` copies, if others granted them while it was away or before gateways were removed. It then takes no new one until some have gone. With more than three gateways,
a client meets its limit a little sooner. Protocol: `KeepFilterRequest.Granted`.

## Review
A tester who had not written the fix read the copying at a start and in a poll, and the refusal of a new filter, and ran the finder's script again. Nothing was found.
