# Telling gateways what the others write

Unless they say otherwise, figures are single runs of 8 s on one machine with `--rtt 2ms`, which was often busy with other work.

## The problem

A gateway learned that a cached value was out of date only when the sequencer stamped a writer on its own attempt. By then others had been predicted on that attempt.
Three rules guessed which keys to distrust. A cold start showed their price: `order-books` at 7,000 tx/s had a p99 of 524 ms and 2.7% void, and its first second had 780 to 1,360 ms.

The leader knows every write, and every value once it is settled. So we deleted the three rules, and it now tells them.

## The feed

The leader keeps the last half second of *updates* in memory, and each gateway follows them. An update has a key's 64-bit tag, a position, and later the value. A sender's next nonce
and a lease's new holder travel the same way. The feed is a hint: it is not replicated, and a gateway that falls behind skips ahead. The simulation drops pages and spoils values to show that no answer rests on it.

**What does a job do when another gateway's write of its key is under way?**

| Option | Result |
|---|---|
| Submit anyway, and let the hosts wait for the writer | All that is predicted on it waits too, while that writer may be waiting for them |
| Ask the key's host for the new value | That host has to ask the writer's lead, so every host comes to talk to every other. With 128 groups on separate machines, `hot-pool` once fell to 3,810 of 18,000 tx/s |
| **Wait outside the log, for the update** | Chosen, together with a bound of 512 unfinished attempts on a key. The same test carried 12,740 |

Those machines were slow: `43fd3cd` carried 16,640 of 25,000 on them. The first second of `order-books` fell to 670 to 940 ms with the feed alone, and to 180 to 320 once [new leases gathered at one gateway](leases.md#gathering-and-ranks).

**A busy user can't afford that wait.** If their nonces are spread over gateways, each waits for the one before to be ordered, and now also for it to be settled. The busiest users of `market` send 20 to 25 a second,
and on slow machines they never caught up: p99 was about 5 s at 22,000 tx/s. So a job that has waited for its nonce makes do with old values, unless others will build on it.
At `--rtt 8ms` that took `market`'s p99 from 564 to 303 ms.

They still set `market`'s tail where machines are 3 ms apart: we think that this is why one cold start at 25,000 tx/s took 15 s to drain. Two cures are designed but not built. The leader could hold a submission
that is a nonce early. Or it could announce a nonce when it proposes it, which would take the commit, 9 of 14 ms there, out of the chain.

## Two bugs that came of it

**Every gateway stalled for seconds, 13 s into a run.** `market` at 25,000 tx/s on separate machines went from a p99 of 70 ms to between 1.6 and 2.4 s, in three runs of three. Our first guess was a lease that was given away.
The profile showed a seventh of the gateways' time in the table of guesses. Each of its 256 shards grew fourfold when half full. With the feed, all shards of all gateways fill at the same pace, so all took 224 MiB of page faults at once,
under locks that the pool needs. The table now grows by one bucket at a time. In the next run that had recovered from its cold start by then, that second's p99 was 84 ms.

**An exact attempt was void,** in one seed of the simulation. A spoiled update had replaced the value of a witness for the same position, so the attempt was predicted on one value and carried another. Outside the simulation that takes a collision of tags.

## What it costs

Where nothing needed it, the feed made the tail longer. On one machine with no added round trip, `steady` at 8,000 tx/s had a p99 of 18 or 19 ms before, and 32 to 37 after, in runs of 10 s.
In traces of two such runs most seconds had 18 to 25 ms, and the first had 57. Half the slow transactions that we sampled had waited about 30 ms for an update, which is as long as a job waits before it asks the host.
We have not found why those updates were late. A job that nobody builds on need not wait for one at all, and letting all such jobs go ahead is the next thing to try.
