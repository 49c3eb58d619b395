# Taking the readers off the leader

"Four cores" are four of a busy machine. "32 cores" are a machine that ran nothing else, with 8 groups, two gateways, a lane and `--rtt 2ms`.

## The problem
The leader kept every update with its whole key, and hashed it anew for each gateway: 1.3 µs and 195 bytes for each transaction and reader. Each reader then spent 4 to 6.5 µs, and has 2.
Every host asked every sequencer for the log's end each second, so the leader had 1,220 connections. And the pool and the lane were about to become several loops over one cache.

## Updates
**One page for each batch, encoded by its first reader.** To add a batch only notes where its entries and settlements are. `Outputs` unpacks the one entry that it is asked about. Pages are numbered by the batch, and are kept for 2.5 s or 384 MiB. [Heat](hot-keys.md) is counted by the readers.

**One seed for all nodes.** The plan was to derive it from the log's seed. But a pool names its jobs by tags before it has heard of any log. So it is a hash of the authority's certificate, which every node has and no handshake sends.
Whoever learns that certificate can make keys collide, which spoils guesses and no answer. A request still names its seed, so a node with another is served rightly, at the old cost.

**Followers serve a busy log.** They hear of a commit half a round trip later, and every wait for a nonce or a write would grow by that. So a reader stays with the leader below 1 MB a second, which is about 7,000 tx/s.
It returns to the leader if its follower is silent or behind for about 55 ms, and later tries the next. Relays can't serve updates: the hints travel in requests, which batches lack.

**A gateway still gets every update.** We meant to send it only the keys that it holds. But that needs a filter for each reader, and a value that is known saves a second run, which costs more than reading does (reasoned). The time went on cache misses, one after another, since a lock ends the processor's reading ahead. So the buckets of 32 updates are now loaded first.

| Four cores (`go test -bench . ./internal/attempt/cache ./internal/platform/codecache`) | Before | After |
|---|---|---|
| A transaction's updates, with five keys that are new to a full cache | 4.2 µs | 2.3 to 2.8 µs |
| A look at a key that all cores read, through a `View` | 96 ns | 8 ns |
| Code that all cores run | 136 ns | 13 ns |
| Two looks at a new key and its witness, with flat tables in place of Go's maps | 1.37 µs | 1.07 to 1.25 µs |

On 32 cores, with `hot-pool` at 22,000 tx/s, adding batches took under 0.8 µs a transaction on each sequencer, and encoding pages 3 to 5 µs in all.
Each reader took **3.2 to 3.5 µs in its cache, which misses the budget.** Those runs were of 7 s, so the tables were still growing; in another profile that was a quarter of the time. The floor is about 0.5 µs (reasoned): 20 cache lines, ten at once, and nine locks.

## What else is asked of the leader
| Who asks | Now |
|---|---|
| Each host, for its readiness and its lease | Through its relay, which asks once in 50 ms, and only after the question has arrived. So the answer means what it did. The leader no longer sees that host's proof, so the host takes the answer only if its own last batch is of the same tenure and no later. In any doubt, or if there are only sequencers, it asks as before |
| Each host, for a second opinion on the roster | Among the relays, while one of them passes on the leader's word |
| One host of each group that clears state, twice a second | As before. Each report is a record of the log |
| Its other replicas, to see whether it has reported | A follower. Only if that says no do they ask the leader |
| Each gateway, for the head of a read | As before: at most 1,250 calls a second. Any other node would have to ask the leader, and so add a round trip to every read |
| Each finisher: submissions and `Outputs` | As before: at most 2,000 and 1,000 calls a second |

At first a host that reached no sequencer stayed ready, and [bug 300's test](bug-300-a-working-group-was-called-down.md) failed. The claim was true, but such a host can't object to a settlement, and nobody would have known. So it also pings one follower. Its connection to the leader closes after a minute without use.

With 400 groups on separate machines, a host then asked sequencers for the head 7 times, and its relay 162 times, each of which had been three calls. But one sequencer still had 949 connections.
Of 36 hosts that were sampled, 28 had asked about credits, which we had taken for one in three. That was moved afterwards, and not measured again.

## Witnesses
A connection already writes at most once in 0.8 ms. Calls that would share that write now share a request, whichever loop made them, and none waits longer. On 32 cores `hot-pool` at 22,000 tx/s then made 0.41 requests a transaction; it had made 1.26 at 8,000.
With all connections at 2 ms it made 0.30, and sockets and Go's scheduler took 10.3% of all CPU, against 12.3 and 14.6% (single runs). So we tried asking a group only every 2 ms if it gets over 1,280 calls a second ([the patch](patches/witnesses-by-load.patch)).
In two runs without and three with, at 30,000 tx/s, requests fell from 0.35 to 0.22–0.25. Gateways and hosts together took 574 to 586 µs, for 585 to 588, and the median second's p99 rose from 62 ms to 71–101. It was not kept.

Witnesses are not spread further over a group's replicas. Each zone asks its own host already, and serving them was 0.4 to 0.6% of all CPU.

A fetch that is 25 ms old now asks [the table of health](one-table-of-health.md) about its group. The deadline of 250 ms stays, for a group that answers only pings.

## A slip
Updates for transactions were left out of the cache, as nobody seemed to look for them. The pool does, to tell a copy before checking its signature, and no test failed. One does now.

## Tests that were replaced
In `sequencer/feed`: `TestReadersHearWhichKeysAreHotOrMisleading` by `TestReadersHearTheHintsAndTheBlock` and the cache's tests of heat; `TestAnOutputThatHasBeenOverwrittenIsUnknown` by `TestAnOutputIsForgottenByTimeOrForWantOfMemory`.
`TestAGatewayThatFallsBehindGetsTheLatestUpdatesInOrder` now bounds the page by bytes and not by a count. `TestValuesFollowClaims` no longer checks that claims are dropped, since none are kept.

## Review

**A paused follower.** Six busy cores could not carry 8,000 tx/s, so a build read from followers at any rate. With `hot-pool` at 1,500 tx/s each follower was paused for 3 s. The longest gaps between receipts were 48 and 44 ms, and every answer was right (one run).

A follower that only lags, the heads that relays pass on after the log has gone back, and a full socket under `BeforeWrite` were only read. No fault was found.

**The seed** was only reasoned about. No node shows `ca.crt` to a client, but an operator might take it for public, so the manual now says to keep it private.
With it, two keys of a client's own choice collide after about 2^32 hashes, and a given key after 2^63. Witnesses and jobs are compared by their whole keys, and an update never becomes a witness. So a collision costs wrong guesses and waits, and no answer.
