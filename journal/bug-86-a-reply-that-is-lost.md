# Bug 86: a filter can't know whether its last reply arrived

## How it showed
It is what the fixes of bugs [23](bug-23-filters-skip-events.md) and [84](bug-84-a-slow-reply-repeats-events.md) leave, and the author of the first found it. If a reply is lost after the gateway has written it, the next poll skips its events.
If the gateway dies just after it has written the last bytes, the next poll repeats them. So it does if that gateway is cut off then, and is restarted or removed before it could tell any node.
A pause or a cut alone no longer repeats any: that was [bug 126](bug-126-a-lease-was-broken-after-its-write.md).

## Cause
`eth_getFilterChanges` takes only the filter's ID. A poll can't say what its client has got.

## Why no fix can work
[The page of bug 23](bug-23-filters-skip-events.md#a-reply-that-is-lost-after-it-was-written) has the argument: two runs look the same to every node, and need different answers. A tester attacked it with these, which were worked through and not built.

- **To move the cursor only once TCP has acknowledged the reply.** A proxy acknowledges what it then drops, and a lost acknowledgement turns a reply that arrived into a repeat.
- **To take the next poll on the same connection as the acknowledgement.** A load balancer shares its connections between clients, and sends the next poll to any gateway.
- **To put the cursor in a second argument.** No library would send it. `eth_getLogs` is that method already.

A developer of the gateway went through it again, also by reasoning only, and found no way either.

- **To choose repeats, and never skip.** Each poll would give again whatever is not known to have arrived. Nothing is ever known to have, so that is every event, at every poll.
- **To give a reply again if its connection was reset soon after.** A client that has read the reply may reset it too, and a proxy that drops one does not. So some skips would become repeats, and some right answers too.
- **To read an acknowledgement into the request's `id`.** Libraries count all their calls with it, whether or not the last was answered.

## Tests
`TestAReplyThatIsLostOnItsWayCostsOnlyItsOwnEvents`, in `internal/gateway`, and `TestOnlyTheLastReplyComesAgainIfItsGatewayDiesJustAfterItsWrite`, in `internal/gateway/filters`, show what is kept.

## Cost
None: nothing changed.

## Review
A second developer attacked the argument, and found it sound for a reply that is lost, and for a death just after the write. But it had covered two cases that a gateway can tell apart, and both are fixed:
a write that only a silent keeper has heard of ([bug 219](bug-219-a-silent-keeper-knew-of-the-write.md)), and a poll that outlives its client's time-out ([bug 235](bug-235-a-poll-outlived-its-client.md)), which a tester found. These fail, by reasoning:

- **To note the write on the gateway's disk.** The note and the write are still two steps, and the disk may not come back.
- **To let the kernel send the last bytes to the client and to a keeper in one call.** A process that is killed would then have done both or neither. But a machine that loses power may have sent either.
- **To end the filter whenever its gateway dies in that moment.** viem then makes a new one, and misses events in place of getting some twice.

## A limit, and no bug
The argument was checked once more, and holds for both halves. A lost reply looks like a delivered one to every node, and go-ethereum loses those events too. A death just before the last bytes looks like a death just after.
One part is a choice, and no law: a firewall that refuses connections is taken for its gateway's death. Otherwise a filter would wait for every killed gateway to start again. The price is the same repeat of one reply, and never a skip.
The tests now assert that only that one reply is affected, and that `eth_getLogs` still has its events.

## Review of the limit
`lab/promises -strict` had once failed on such a repeat. That poll ran from 13.50 to 13.67 s, and every node lost power at 13.63 s, so it was this limit.
By reading, the moment is no longer than at `470fde3b`: a gateway then told the log and three keepers, and now tells the log and all gateways.
If all gateways die at once, it lasts until the log has saved the write. `470fde3b` lost the filter in that case.

The judge was wrong both ways. Any fault of the gateway between the two polls excused any number of repeats, even SIGTERM or a wrong clock, and `-strict` failed on them all. The record now has the time of each death.

| What came again | Verdict |
|---|---|
| One reply, whose gateway died during that poll or within 250 ms after it | Kept, and counted |
| One reply, whose gateway was out of reach from then until it died | `LIMITED`, as the guide to events admits it |
| Anything else | Broken |

Four runs with `-strict`, with 21 blackouts among their faults, had no repeat. So the judge was tried on gateways that sleep between the write and the news of it, in six blackouts.
With a sleep of 150 ms, 18 replies came again and the run passed. With 700 ms, it failed on 17 of 30.

The new tests of limits [29](bug-29-a-refusal-after-unknown.md), 86, [147](bug-147-saved-does-not-fix-the-position.md) and [177](bug-177-a-node-that-computes-wrongly.md) were read beside the old tests and the arguments. Each sets up the same case as before, and asserts what the promises now state.

## Listed as open
A developer of the gateway went through the argument again, and built nothing: each way above either trades skips for repeats, or needs an argument that no library sends.
But a reader does miss events, so this is now among the known issues. `TestAFilterGivesTheEventsOfALostReplyAgain` shows it, and is expected to fail.

## Narrowed: the last bytes wait for the others' acknowledgement
A reply counted as given once the gateway's kernel had taken it. But a kernel takes megabytes for a client whose link is cut, or who gives up while it is still receiving. So those ordinary faults skipped events, and a gateway can see them.

To wait for the acknowledgement of the *whole* reply was turned down above, since a lost acknowledgement makes a repeat. The gateway now waits for that of all *but the last bytes*, before it writes those (`jsonrpc/delivery.go`).
If it does not come, the reply is never finished and the cursor stays. No client can have used that reply, so this adds no repeat. Silence counts against the poll's 9 s, and a client that only reads slowly has 30 s from its last progress. At first those ran from the start, and a tester showed that a reader of 50 kB/s then never got past 2 MB of events. Only that tester's program checks this.

`TestNoEffectHoldsIfTheLinkToItsClientIsCut` and `TestNoEffectHoldsIfItsClientLeavesInTheMiddleOfTheReply`, in `gateway/jsonrpc`, fail without it, over HTTP and WebSockets, with and without TLS.

A poll with events takes a round trip to its client longer, and the client's kernel may delay its acknowledgement, by 40 ms on Linux. A WebSocket's other messages wait behind it. Polls that overlap on one socket share that wait.

What is left is what the argument covers: a fault within the last round trip, a loss beyond a proxy or inside the client, and a gateway that dies next to its last write.
