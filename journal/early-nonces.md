# Draining a pause: early nonces, and flows for what comes late

## The problem

When a hot pool's group has been paused for 10 s at 25,000 tx/s, 190,000 transactions wait. About half of them wait only for an earlier nonce of their sender, and that is often at another gateway.
A gateway can't know whether the earlier one is about to reach the lane. If it waits until the log has it, a sender's chain pays a round trip for each link. If it sends all that it has, they may only lie in the lane.

At 400 groups the lane had 21,000 such transactions set aside. Each counted against its client's bytes under way, so gateways gave that client no cores, not even for the nonces that were missing.
The lane returned them after 400 ms, and they came again.

## What was tried

| Rule for sending a nonce ahead of the log | After the busiest token's pause |
|---|---|
| Always, until the lane has once waited in vain for that sender | The backlog was gone in 15 s, after the load had stopped. The others' worst second had a p99 of 3,184 ms |
| Within 100 ms of its arrival; later, only as far ahead as twice the sender's recent progress | Gone in 6.6 s, at 50,000 tx/s. The others' worst second had 1,417 ms. After the pool's pause: 9.8 s, and 208 ms |

These are single runs on the same machines. The second rule is a window like TCP's: it opens as a backlog moves, and closes when it stops. It replaced two flags.
That run also counted an offer's keys at a third of their weight. It let a client have more unfinished attempts than a test allows, so it was taken back. Instead, early nonces may now take only two thirds of their client's bytes.

## The window starved a busy sender

Offered 12,000 tx/s of `busy-sender` on one machine, that rule carried 3,500, where `3e7bb84` had 6,900. The lane was 30% busy. We guessed that the window was too small, but one four times as wide changed nothing.
A gateway remembered the lowest nonce that had waited, woke only that, and forgot it. If that job had since gone on, the real edge of the window was lost until the log reached it. And a job that had just been run could be sent back to wait.

| Offered 9,000 on 16 cores; single runs of 3 s | Receipts in the second and third second, `--rtt 2ms` | 10 ms |
|---|---|---|
| No window at all | 7,122; 7,564 | 5,647; 5,269 |
| Four times as wide | 4,299; 3,475 | 1,262; 1,241 |
| The edge is never lost | 5,161; 4,337 | |
| And a run is not wasted, and the window grows with the square of the progress | 6,066; 5,687 | 3,967; 5,871 |

The last was kept, until [the rule below](#one-rule). No scripted test shows the lost edge: one sender's backlog at two gateways drains in time with it too.

## What comes late is a flow of its own

In the run above, most of the others were prompt, and a few waited for as long as the backlog did. A flow is named by its hot keys, or else by the contract that is called. But a paused contract's keys
are not written, and so are no longer hot. Its backlog came back under the names of other flows, the router's above all, and went before their new transactions. It also had the credit of many flows at once, and the lane's queue was 10,000 long.

Transactions that have waited for a group already had a flow of their own for the gateway's cores. Now it counts for credit too, and those that have waited over a second for a nonce have another.

## One rule

With a million transactions waiting, that window and its exceptions [sent offers round and round](overload.md). We had meant to have the lane ask for each sender's next nonces. But it would have to be told of every one that waits,
and told again after a failover, and a nonce that it knows of may still be seconds from its turn.

Now a job may skip as many nonces that its gateway lacks as the log has lately taken of that sender's. Those that the gateway has do not count, so one gateway needs no window at all.

| Tried | Result |
|---|---|
| A new sender may skip 3 | Market makers' bursts took two round trips: 12% of `order-books` waited over 50 ms, and two thirds of that for a nonce |
| **64, but none if its client has a backlog** | About 1%. A backlog wastes one offer for each transaction of its first second, at most |
| Twice the progress, halving in 200 ms | `busy-sender` carried 8,900 tx/s with 2 ms and with 10, where it had carried 5,700. But 0.6 s of a bundler's chain lay in the lane, and hid its own keys |
| **The progress, halving in three waits for an overdue answer** | Half as many lay there |

Counting the gateway's own nonces as certain was a mistake at first. Two of 10,000 simulated seeds never ended: the first nonce waited for a core, and those after it took every core, lay in the lane, were returned, and went again.
So once the lane has returned a sender's nonce as early, none goes ahead until the log has taken another. A reviewer found that such jobs could also take all their client's bytes, so that bound is back.

## What is left

A backlog goes at the speed of the gateways and the lane, which can be more than one group's hosts can run. Nothing slows it until those are 1.2 s behind, and their witnesses come late. Then the group counts as down for a moment, and the drain stops and starts.
We saw that once, on machines that lost a third of their CPU. A window of run time for each group, returned when its hosts have caught up, would be the cure. It is not built.
