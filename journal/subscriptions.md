# Following events once

**The problem.** Each subscription polled the hosts 20 times a second, and one without an address polled every group. 2,000 that matched
nothing took everybody's p99 from 35 ms to 10.7 s.

## Where the events come from

| Option | Why not |
|---|---|
| Put events in the settlements, and follow the log | Every relay would carry and store them, also when nobody listens. And a gateway would need the whole log |
| Gateways tell each other of the receipts that they give | A gateway that dies takes its receipts with it, so a second way would be needed all the same |
| Hosts push to gateways | An order across groups needs a watermark from every group, quiet ones too. And hosts would need state for each gateway, and a way to resume |
| One poll of every group for each gateway | At 400 groups that is 8,000 calls a second even on an idle network, and each makes a quiet host ask its relay for the end of the log |
| Send the hosts the union of the filters | 20,000 addresses in every request, and a search of the index on disk for each |
| **Ask a relay which groups have new entries, and fetch all the events of those that are watched** | Chosen |

A group is asked only up to its own last entry, which its host has been sent anyway. The call is the one behind `eth_getLogs`, so a group that is down is
reproduced from the log as it is there. Groups are fetched independently. A round that waited for all would be simpler, but then one group that
is catching up would hold up every subscription.

**What we got wrong.** The first version asked at once, and a host answered only from its store. On 8 groups that was cheap. On 120 groups of one host at 800 tx/s it took the
hosts' CPU from about 1,780 µs a transaction to 2,880 and 3,030: each call made a quiet host hurry its relay, ask the entry's lead, and write to its store. Now a round waits 30 ms before it asks, and
hosts take the newest events from memory. That gave 2,140, and 2,480 in a run during which the machine was overloaded. It adds about 20 ms to an event's delay.

## Matching

Listing a filter under one of its fields is enough for ordinary use. But 25,000 filters that name a busy topic and an unused address would each be tried on every
such event, and would hold up all the gateway's subscribers. So a filter is listed under every combination of its values, and an event is looked up once for each
shape of filter. The few filters that have too many combinations are charged so much memory that a client can't have many.

## Slow readers and quotas

A reader that falls behind could be served from the hosts until it has caught up. That would bring back a cost for each subscription, at the will of
a client, so it is closed instead. Deliveries count against the team's calls: a fourth quota would be one more number for an operator to choose.
