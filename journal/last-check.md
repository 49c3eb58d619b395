# Preparing the last check

A reviewer who wrote none of the system set the changelog and the manual beside [the list of promises](../lab/promises/promises.md), and asked of each addition whether any scenario reaches it.

## What was missing

| Addition | Before | Now |
|---|---|---|
| Gateways' shards | **Never reached.** A gateway divides its cores by the nodes on its machine, so it always had one shard | `crowds` |
| The lane's loops and short path, borrowed entries, gathered reads | Not counted. A run of `each-disk`'s faults gave a second loop no work, and had 4 borrowed entries and 4 gathered messages | `crowds` had 4 s of work in the second loop, 396 and 790. Every report counts them |
| Imports | Only their own tests | `import`, with nonces, code and storage |
| `weft balance`, `weft restart` | Only their own tests | `upkeep` |
| Delegations, proofs, addresses' lists | Two flags that were off; proofs only after the faults | Every scenario. With an even seed, also during the faults |
| Flat traces, look-ups by nonce | Only their own tests | The explorer asks for them, and the replay judges them |

Six sequencers, the events of [the peak](../lab/promises/peak.go), healing, draining and changes of groups had scenarios already. Hosts' runners take part in every scenario.
Still without clients under faults are `weft join`, `--first-block`, `trace_filter`, token transfers, streamed replies, tracers in JavaScript, and sequencers that keep less of the log than relays do.

The first `crowds` told every node that it had twelve cores, and sent 300 slow calls and 200 reads a second, on two cores. It had not recovered four minutes after the load, and lanes had had 465,000 offers.
We put that down to bug 302, and did not trace it. The scenario now widens only gateways and the lane, and each burst waits for the last. So it tests answers, and says nothing about overload.

## Trials on too few cores

Twelve scenarios ran with seed 5004 and `-scale 0.1`, on one core each of a busy machine. No answer was wrong, but `disks`, `flip-replace` and `upkeep` broke bounds on waits, with up to 12 s, and in `disks` a history node was not ready after 45 s.
Heavy calls took 8 s before any fault, and history nodes yield their cores, so we blame the single core, without having traced it. On two cores, and a later commit, all three passed.
So did `lost-zone` and `sleepers` with seed 4801 at `-scale 0.5`, after the mend of bug 374.

## A record at full rate

The judge fetches every block. At 50,000 tx/s for 200 s, that would be about 30 GB of JSON (*estimated*). `weft bench` checks receipts at that rate, but sends no rivals or gaps, and polls no filter.
So the two run side by side. Their contracts are separate, so with `-beside` the judge replays only its own transactions, at their true positions, and leaves the rest to bench. It then judges headers, but no whole block.
A rehearsal on loopback kept every promise that it tried, and the judge noticed ten lies that we then told in its record.

## A replaced rule: how long a gap may wait

The manual promises about 5 s, or up to a minute under load. The judge allowed 10 s under any load, so it failed gateways that did as the manual says. The manual is the promise: to refuse a nonce whose predecessor is only queued would add to an overload.
A plain minute would have hidden a calm gateway that waits too long. So the 10 s now count from the last receipt that took that gateway over a second, and 65 s is the bound in any case. Late receipts are still judged themselves.
`TestAGapMayWaitForAMinuteOnlyAtAGatewayUnderLoad` pins the rule.

## The mend of bug 367

Its random test has no event inside a pledge. We added restarts, lost disks, copies and rival pledges between any two answers, for three and five nodes. In 6,000 seeds, with 9,052 signatures and 7,811 events inside a pledge, no key signed both sides.
The same trial failed when every keeper counted. It is not kept, since it ends a dead node's call with a panic. The rewritten test keeps every earlier demand but the one that was the bug.

One way remains, and [the limit](../docs/promises.md#limits-of-the-promises) now names it. One side of a fork removes two of three history nodes, and signs alone. Those two never hear of that, and are a quorum of the other side's list. No store has lost anything.
To prevent it, a removal would need most of the old list, and then no network could sign again after losing most of its history nodes.
