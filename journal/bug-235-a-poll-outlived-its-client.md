# Bug 235: a poll gave its events to a client that had given up on it

## How it showed
A tester of clients ran viem's `watchContractEvent` behind HAProxy and on a WebSocket. After a stall of 16 s, of the sequencers or between a gateway and the hosts, most watchers had silently missed events (E2). After one of 6 s none had.

## Cause
A poll could wait for 30 s. viem gives up after 10 s and polls again, and neither HAProxy nor a WebSocket tells the gateway. When the stall ended, the oldest poll took the events, and wrote them to nobody.

## Fix
A poll moves its filter only if its reply is begun within 8 s of its request's arrival, and the gateway has kept its client waiting for no more than 9 s in all (`API.Patience`). Otherwise it fails with -32603, or its connection is closed, and the next poll has the events.
That goes by the whole request, so it holds in a batch too. The time that a client takes to read a reply does not count, unless the gateway pauses meanwhile.

A request may also lie in a socket while the gateway is frozen. So a gateway notices its own pauses, and takes what it reads in the second after one to be as old as that pause (`jsonrpc/pauses.go`). For a request that lies in its socket for longer, see [bug 268](bug-268-a-poll-behind-a-pile.md).

What a gateway can't see remains [bug 86](bug-86-a-reply-that-is-lost.md): a client with a shorter time-out, or a request or reply that is held up on its way.

## Tests
`TestAPollThatItsClientHasGivenUpOnTakesNoEvents`, in `lab/cases/reads`, pauses a host and a gateway, and fails without the fix for each. `jsonrpc/late_test.go` has the bounds, on a fake clock.
In the tester's two cases, each run once more, no watcher missed an event.

## Cost
Availability. A poll that has events fails if it takes over 8 s, where it had 30, also for a client that would have waited. So does one that shares a batch with a call that takes as long.
A poll waits 5 s for another of its filter, and not 7, so that the other is still in time if both are in one batch. No format or message changed.

## Review
A tester ran the first case again, with viem behind HAProxy, on HTTP and on a WebSocket. No watcher missed an event after a stall of the sequencers of 16 s, or a cut from the hosts of 25 s. The faults of [bug 212's review](bug-212-a-slow-gateway-holds-up-polls.md#review) skipped none either.
Of 1,000 polls that piled up at a gateway that was frozen for 12 s, none took events, also behind 2,500 sends. The last answer then came 1.5 s after the gateway woke, so the second that is allowed for reading them has little slack. The test of the bounds fails without the fix.

A freeze during a reply, or two in quick succession, still skipped events: [bug 252](bug-252-a-freeze-during-a-reply.md). And the shorter bound could hold a filter up for as long as its group was down: [bug 254](bug-254-a-backlog-that-no-poll-gets-through.md).
