# The ceiling at 400 groups

400 groups held 25,000 tx/s on quiet machines and fell behind on noisy ones. All runs here are single, on the machines of [first-core-scale.md](first-core-scale.md).

## Wrong guess: direct calls to the pool

Samples had shown the pool's chain waiting for another group. We blamed `sync`, 1% of the traffic, which takes the chain to the pool's group and back. So we built **convoys** (`37832a9`):
a gateway marks such an entry, and the leader lets them in together every 16 ms, so that they share the hops.

We switched them on and off every five seconds within one run of `hot-pool` at 28,000 tx/s. Seconds with them had p99 39 to 84 ms, and those without 39 to 61. `steady` at 29,000 showed no difference either.
In another run only about 100 entries a second were marked, where we had expected 300. **They were taken out again.** So we no longer ask that a lead may run foreign entries.

## The gate

A cold start at 25,000 tx/s took 21 s to catch up (p99 4.5 s over 40 s). At 28,000 and 30,000 the network carried 25,000, with every machine half idle. Asking each gateway where its time went showed four of eight holding swaps at the gate for 66 to 193 ms, while the hosts answered in 14.

The gate admits a key's work by the time that its dry runs took. From the gate's limit and the rate that it allowed, that was about 95 µs a swap. The host that runs nothing else needs 37. So the gate capped the pool at about 11,000 a second.
Now a key may have three times the work, for as long as its oldest ticket is young. We should have looked at those counters before building anything.

| `hot-pool` at 28,000 tx/s, about 15 s | Wait at the gate | p99 |
|---|---|---|
| as it was | up to 193 ms | 9.9 s, and falling behind |
| the wider gate | under 1.3 ms | 9.3 s: [lobbies](overload.md#when-to-open) had opened in the cold start |
| and lobbies only for a much longer line | none | 328 ms; 47 to 61 from the ninth second |

## What is left

`steady` holds 29,000, nearly holds 31,000, and breaks at 34,000. After such a run the backlog drains at 3,000 to 13,000 tx/s. The gateways are then 75% idle and the sequencer answers in 7 ms,
but an entry takes 160 to 250 ms to run. We take that to be a chain that crosses groups at every few links: swaps tie the busiest tokens' fee accounts to each other, and each account has its own lead.
The backlog is what was left waiting for those keys, so it drains at their pace. We did not confirm this on the hosts. Earlier, a burst had drained at 34,000 and more, so the wider gate may have made such chains deeper; that was not measured either.
