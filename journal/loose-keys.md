# Keys that steer nobody

## The problem

`hot-pool` at 25,000 tx/s was the first core's best result, and **the new core at first did not hold it**. On 37 machines with 400 groups it carried 14,500 and 14,800 tx/s in two runs.

A Uniswap V2 swap uses the same keys whatever the reserves are. So the first core let any gateway predict it on old values, and one group of hosts computed the chain, at up to 27,000 swaps a second.
The new core leases every key that gateways race for. Here the pools share fee counters, so all swaps, 14,000 a second, go through [one gateway's loop](pool-loop.md). That loop was 75 to 85% busy.

The loop is not the only limit. From order to outcome took 99 ms at the holder and 20 to 47 ms elsewhere, against 3 ms with the first core, while no host used a whole core.
We think that the two ways of passing inputs mix badly. Hosts answer the holder on assumed inputs, and finish the real chain only when settlements come.
A transfer from another gateway needs a real value from that chain, and a later swap needs the transfer's. Some machines also lost up to 39% of their time to neighbours, and we did not run the first core on them.

So a host now starts the real run beside the speculative one. On one busy machine, with 64 groups, `--rtt 2ms` and 15,000 or 16,000 tx/s offered, in alternating runs of 6 s:

| | Carried, tx/s | p99, ms |
|---|---|---|
| The real run waits for its settlement | 7,500; 11,900; all | 9,100; 4,200; 230 |
| It starts at once | 14,700 of 16,000; all; all | 630; 250; 260 |

`uniswap-v3` lost nothing by it. The figures below are from before this change.
It did not bring back the old rate at 400 groups, where a later run, on much slower machines, carried 9,100 of 20,000.

## The other way, built

[The patch](patches/loose-keys.patch), which applies to `371e3eb`, leases nothing on a race. A key that other gateways keep writing becomes *loose*: it is not locked, and not in the overlay, and a prediction on an old value stands.
A key earns credit each time that a wrong value of it did no harm, and pays for each void; one that can't pay is leased. A busy holder gives up a key whose value has not changed any run's keys.

| `hot-pool`, 25,000 tx/s offered, 6 s | Carried | Void | From order to outcome |
|---|---|---|---|
| Lease on a race, as now | 14,800 | 0.09% | 20 to 99 ms |
| Loose keys, with no credit at first | 14,600 | 2.6% | 27 to 66 ms. The pool was leased in the first 300 ms |
| Loose keys, with credit for four voids | 13,200 | 4.7% | 37 to 87 ms. Values were thousands of positions old, swaps missed their limits, and the pools were leased after all |

It won nothing, so it is not in the product. But it did not get a fair trial: outcomes were slow in every variant, and that is what made its values old.
With the change above they still took 200 ms. A chain of loose keys crosses between groups, at a round trip each time, and the first core's sequencer [put off attempts that would do that too often](hot-chain.md).
Nor does anything bound how far loose attempts run ahead of the hosts, which the first core's gate did.

## A second trial

We built it again on top of [the feed of updates](updates.md), which keeps a loose key's value a few milliseconds old, and with a window for each key. It is at `95e2bef`.

On one machine it held 12,000 tx/s of `hot-pool`, with a p99 of about 50 ms. On separate machines, with 128 groups, it carried only 6,500 to 7,000, with 2.6 to 16% void. We saw three causes.
A gateway could have a pool's reserves from one position and its balances from another, so the prediction reverted, and claimed too few keys. Hosts fell behind on the real chain. And keys went to and fro between loose and leased.

So it was taken out again, and the effort went into [doing less at the holder](holder.md). On the same machines the second core now carries about as much as the first, but its tail is longer: see [the results](second-core-last-results.md).
