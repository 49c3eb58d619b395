# Bug 440: a slow reader got a prompt reader's connection closed

## How it showed
A tester under stress had a slow socket with seven subscriptions, and a prompt one. The prompt one was closed, while 261 MiB waited for the other.

## Cause
The 64 MiB were counted for each subscription, so several filled their client's share. Whichever subscription matched next was then ended.

## Fix
The backlog is counted for each connection (`subscriptions/readers.go`). When a client has its share, the connection that is furthest behind is ended first.

## Tests
`TestAFullShareEndsTheReaderThatIsFurthestBehind` fails without the fix. `TestAFullShareEndsAWholeConnection` covers the count.

## Cost
At first a connection with many subscriptions was closed sooner than before, at 64 MiB for all of them. That is undone: see below.

## The fix closed prompt readers
A tester of the fix had five subscriptions on one socket match a transaction with 39,000 logs. The socket was closed with none of its 195,000 events sent, which the release before delivers.
Events count from when room is reserved for them, so their sum passed 64 MiB before the reader could take any.

That limit is one subscription's again. To count only what has been published would let the next event close the socket, and was not built.
The client's share still bounds the memory, and a connection's sum still decides which is furthest behind, and the first case still passes.

`TestABurstForManySubscriptionsDoesNotEndAPromptConnection` fails without the change, and the tester's socket now gets all 195,000. The test that asserted the joint limit gave way to `TestAFullShareEndsAWholeConnection`.

## The limit for a connection
That left a slow connection with several subscriptions free to hold over 64 MiB. It is now closed once its backlog has been over that for 5 s, and is higher than at any time since (`isFallingBehind`).
So a reader that is working off one burst stays, however long that takes. `TestASlowConnectionIsEndedAtOneBacklogForAllItsSubscriptions` lost only its mark.
