# Bug 252: a gateway that froze during a reply still gave its events to nobody

## How it showed
A tester of the fix of [bug 235](bug-235-a-poll-outlived-its-client.md) ran viem's `watchEvent` on a WebSocket of 40 Mbit/s, and froze the gateway for 13 s while it wrote a large reply. viem missed 1,000 of 1,500 events, without an error, in two runs of two (E2).
It missed none after a freeze of 3 s, or one that began before the poll.

Also, a gateway was frozen for 8 s, ran for 2 ms, and was frozen for 4 s more. Then 781 of 1,000 polls that had lain in its socket all that time took their events.

## Cause
The time that a reply takes to write was left out of the client's wait, so that a slow reader gets on. That left out the gateway's own pause too. And a second pause replaced the memory of the first, before the sockets had been read.

## Fix
If the gateway has paused since a reply was begun, all the time since the request counts (`effects.hold`). Pauses with less than a second between them are one (`pauses.unreadSince`).

A pause of under 2 s is not noticed. A freeze after the last check, in the moment of writing the last bytes, remains [bug 86](bug-86-a-reply-that-is-lost.md).

## Tests
`TestAnEffectLapsesIfItsGatewayFreezesWhileItWritesTheReply` and `TestPausesInQuickSuccessionAreOne`, in `internal/gateway/jsonrpc`, fail without the fix. Both first cases were run again on real processes, and no event was missed.

## Cost
Availability. A reply that takes over 9 s in all, and during which its gateway pauses, now ends in a closed connection, also for a client that would have waited. The next poll has its events. No format or message changed.

## Review
A tester ran both first cases again on real processes, once each. viem got all 1,500 events, and none twice, after a freeze of 13 s during the reply, and after one of 3 s. Of 1,000 polls that lay through two freezes in quick succession, none took events.
Nor did any of 2,000 over HTTP that lay through a freeze of 11 s, or of 200 behind 18,000 cheap calls on their WebSocket. After a freeze of 3 s those 200 got their events in time. Both tests fail without the fix, and no test was loosened.

Behind 18,000 costly calls, polls did take their events too late: [bug 268](bug-268-a-poll-behind-a-pile.md). This fix did not cause that.
