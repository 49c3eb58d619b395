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

## Measured

`weft bench --start weft --rtt 2ms --workload steady --rate 2000 --duration 20s`, on 8 groups and 2 gateways, with and without `--subscribers 20000`: eight alternating pairs.
**The machine was very busy,** with a load of 36 to 126, and the runs shared 16 cores with other work. The subscriptions were on 2,000 sockets at one gateway.
1,822 of them matched something, and got about 93,350 events in a run. In no run was an event lost, repeated or out of order.

| Subscriptions | p99 of the receipts in each run, ms | Median | p99 from a receipt to its event, ms | Gateways' CPU, µs/tx | Hosts' CPU, µs/tx | Largest gateway, MiB |
|---|---|---|---|---|---|---|
| None | 58, 79, 122, 52, 78, 120, 51, 207 | 78 |  | 868 | 726 | 157 |
| 20,000 | 101, 51, 80, 102, 196, 50, 85, 52 | 82 | 153, 117, 145, 151, 247, 122, 140, 124 | 908 | 742 | 446 |

The last three columns are medians. The medians of the p99 differ by 5%, but runs of one kind differ fourfold, so **this does not show that the p99 stays within 10%.**
That needs a quiet machine. Nor has it been run on 400 groups, or with a socket for each subscription.

With 5,000 subscriptions at 1,000 tx/s, on the first version: while the hot pool's group was paused for 5 s, the slowest event took 225 ms. When a whole group was killed, and
later the leader, it took 467 ms. No subscription was closed, and none missed anything.
