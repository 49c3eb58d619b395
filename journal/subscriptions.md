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

## Delivering without a goroutine for each subscription

At first each subscription had a goroutine, and each socket one more for writing. With 20,000 subscriptions, `steady` had a p99 of 38 ms where it had 26 without them
(the last two pairs of the second table below), and about every other second was slow. That is how often a gateway collects garbage. On six busy cores, `GODEBUG=gctrace=1` showed why:

| Subscriptions | Stacks to scan | CPU time to mark the heap once |
|---|---|---|
| None | under 1 MB | 5 to 14 ms |
| 20,000, a goroutine each | 25 MB | 430 to 870 ms |
| 20,000, now | 6 MB | 100 to 220 ms |

Now a subscription that has news puts itself in its socket's queue, and a socket has a goroutine for sending only while something waits. What is left is a reader
for each socket, and the subscriptions' own objects. We did not try rounds of 100 ms, which would add to every event's delay, or collecting less often, which would cost every gateway memory.

## Measured

One virtual machine with 32 cores (AMD EPYC) that ran nothing else: 8 groups of 3, 3 sequencers and 2 gateways. The subscriptions were on 2,000 sockets at one gateway, and their readers
in the generator's process. Runs with and without them alternated, each on a new network, and each cell has all four runs in order.

```
weft bench --start weft --rtt 2ms --workload W --rate N --duration 3s --then-rate N --then-for 22s --seed 1 \
    --old-slots 100000 --state-checks 2000 --patience 10s --verify=false --subscribers 20000 --json
```

The rate does not change: the second phase only gives a p99 without the cold start. Under `steady`, 1,906 subscriptions matched something and got 348,000 events in a run;
under `uniswap-v3`, about 1,990 got 132,000. In no run did a transaction fail, or was a subscription closed, or an event lost, repeated or out of order.

| Workload | Subscriptions | Stolen CPU time, % | p99 of the last 22 s, ms | p99 of all 25 s | p99 from a receipt to its event |
|---|---|---|---|---|---|
| `steady`, 6,000 tx/s | None | 0.2; 0.1; **4.7**; **14.8** | 27.0; 20.6; 35.6; 82.3 | 28.5; 21.5; 35.4; 79.6 | |
| | 20,000 | 0.1; 0.2; 0.0; **2.0** | 21.1; 21.2; 21.9; 26.5 | 21.9; 22.2; 23.0; 27.8 | 94; 94; 94; 96 |
| `uniswap-v3`, 3,000 tx/s | None | 0.0; 0.0; **19.3**; **3.0** | 31.2; 28.4; 110.9; 32.7 | 34.9; 31.2; 125.9; 60.7 | |
| | 20,000 | 0.1; 0.1; **12.1**; 0.2 | 29.0; 30.6; 62.3; 30.9 | 32.2; 33.4; 86.9; 39.4 | 93; 93; 125; 111 |

The medians are lower with subscribers, but only because more time was stolen from the runs without. A stricter test takes each run with subscribers in which under 1% was stolen, against the *best* run without.
**Then the p99 of the last 22 s is 2 to 6% higher for `steady`, and 2 to 9% for `uniswap-v3`.** With the cold start, five of those six runs are within about 7%, and one is 26% higher.
In the quiet runs, the gateways took about 3% more CPU time for `steady` and 9% for `uniswap-v3`, the hosts no more and 7% more, and the largest gateway grew by at most 150 MiB.

Before that change, at `664a8a7`, on another machine of the same kind:

| Workload | Subscriptions | Stolen CPU time, % | p99 of the last 22 s, ms | p99 of all 25 s | p99 from a receipt to its event |
|---|---|---|---|---|---|
| `steady`, 6,000 tx/s | None | 28; 42; 10; 8 | 49.7; 108.2; 26.7; 25.4 | 54.2; 134.6; 28.2; 26.4 | |
| | 20,000 | 34; 23; 20; 19 | 59.6; 41.3; 37.5; 38.3 | 77.1; 43.9; 47.6; 41.8 | 142; 103; 108; 105 |
| `uniswap-v3`, 3,000 tx/s | None | 21; 33; 9; 9 | 81.5; 101.6; 40.7; 47.1 | 95.3; 249.5; 56.1; 98.1 | |
| | 20,000 | 35; 17; 8; 10 | 383.1; 52.5; 40.2; 46.9 | 368.3; 95.3; 54.8; 61.3 | 237; 111; 99; 100 |

That machine lost far more time to its neighbours, so the two tables don't show how much of the gain is the change's. An earlier try, with `steady` at 2,000 tx/s on a
machine that was busy with other work, showed nothing: the medians were 78 and 82 ms, and runs of one kind differed fourfold.

Not measured: 400 groups, a gateway with few cores or near its ceiling, and a socket for each subscription, which would bring back 20,000 stacks.
The bench puts the matching subscriptions together on 200 of the sockets; spread over all, they would take more writes.

With 5,000 subscriptions at 1,000 tx/s, on the first version: while the hot pool's group was paused for 5 s, the slowest event took 225 ms. When a whole group was killed, and
later the leader, it took 467 ms. No subscription was closed, and none missed anything.
