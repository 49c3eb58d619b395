# Bug 440: a slow reader got a prompt reader's connection closed

## How it showed
A tester under stress had a slow socket with seven subscriptions, and a prompt one. The prompt one was closed, while 261 MiB waited for the other.

## Cause
The 64 MiB were counted for each subscription, so several filled their client's share. Whichever subscription matched next was then ended.

## Fix
The backlog is counted for each connection (`subscriptions/readers.go`). When a client has its share, the connection that is furthest behind is ended first.

## Tests
`TestAFullShareEndsTheReaderThatIsFurthestBehind` fails without the fix. `TestOneConnectionsSubscriptionsShareItsBacklog` covers the count.

## Cost
A connection with many subscriptions is closed sooner than it was, at the 64 MiB that the manual states.
