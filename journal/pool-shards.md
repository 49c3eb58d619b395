# A pool for every four cores, and where a sender's nonces meet

## The problem
A gateway's one loop took 32 to 97 µs a transaction, so it ended at 10,000 to 27,000 tx/s. More gateways cost more for each transaction, since each has its own cache and reads all updates.

## Shards
The sender is known only after the signature check, and that check must wait in a fair queue.

| Option | Verdict |
|---|---|
| A front stage under a lock, which checks signatures and then picks the shard | Not built. It needs its own room, deadlines, resends and shedding: a second pool |
| **Whole pools. The hash picks a shard for the check and the first run, and the job then moves to its sender's shard** | Chosen. It is about 100 lines, and costs one more hand-off, about 5 µs with the next step. Two shards that have one transaction are like two gateways, so no promise rests on it |

Each shard has its own finisher, fetcher and windows, and an equal part of the room. A gateway has a shard for every four cores of its part of the machine, since more would only make batches smaller. The simulation runs one to three.
A client with heavy transactions from many senders can now have one core in each shard. One sender is still bound to one loop.

**The gain of shards alone was not measured.** On one machine with 32 cores, all roles together fill the cores before one loop fills.

## The loop
With two shards, saturated `hot-pool` on a busy machine took 49 µs of the loops: 8 in `inspect`, 5.5 in updates, 4 in the lane's reports, 3 in witnesses, 3 in quotas, and the rest spread thinly.
- Updates are now decoded once for all shards, and a table of counts spares most searches of maps (`news.go`). That part grew with the whole network's traffic, times the shards.
- `inspect` stays on the loop, since it starts fetches. Three quarters of it were looks at the cache. It now uses a view, and skips its first look at a key that the worker has just found without a witness.

Neither gain was timed alone.

## A sender's nonces
| Option | Verdict |
|---|---|
| One owning gateway for each sender | Not built. It adds a round trip to nearly every transaction, though few have a gap. A paused owner would hold up senders that never used it |
| Forwarding to an owning gateway after a gap | Not built. The named lane already is such a place, and gets runs and witnesses, not only bytes. An owner would have to check all of a busy sender's signatures |
| **After a gap the nonces meet in the named lane. A whole chain that touches nothing hot goes to its gateway's own lane** | Chosen (`mayStayHere`) |

These were compared by reasoning only. While a sender's own writes still made its keys hot, 19 of 19,875 offers of `peak` stayed.
The roll call and the sender's reach remain, and so does the limit of [bug 150](bug-150-a-missing-nonce.md): a nonce that only a paused gateway has.
