# Bug 640: a backlog sent every call to the lane, and did not end

**Fixed in part: the backlog after a pause now shrinks, but a step in the load still fills a lane on one core.** It broke L5. A model that tested the limits found it on 32 cores.

## How it showed
With the lane on one core, 13,000 tx/s of `hot-pool` kept it 25% busy. After a pause of 10 s it was 81 to 86% busy, and about 120,000 transactions stayed in flight for as long as the load lasted. A step in the load did the same.

## Cause
A call follows its sender's earlier nonces in the lane, where a link costs no trip to the log. In a backlog nearly every sender is behind, so every call went there, and the lane's ceiling became the network's.
The guard against that counted the jobs that wait for credit. But the lane returns the credit of offers that wait for a nonce, so with 4,000 to 6,500 jobs at the lane, under 20 waited.

## Fix
Senders that take one trip for each nonce go side by side, so many of them are faster together than a lane. The lane is only needed for a chain that would outlast the rest.
With a trip of T and a network that drains R a second, that is a chain with more than 1/(R·T) of the backlog: about 1/400 at 20 ms and 20,000 a second.

So the pool counts the jobs that are *behind*: they wait for a nonce, here or in a lane. A sender's chain takes its calls to the lane only if it has a 256th of those, or if they came faster than the log could take them, as before (`isStraggler`).
- While up to 256 are behind, every sender passes, and nothing has changed.
- As the short chains end, the long ones' shares grow, and they move to the lane.
- The count is the client's own until that client has a backlog, and then the pool's. So a backlog of many small clients counts too, and slows no client that is on time.

| Option | Result |
|---|---|
| Also count a client's jobs at the lane (the finder's trial) | It drained 18,000 a second on 32 cores. But all chains then took a trip for each nonce, and the last 25,000 went at 6,000 to 7,500 a second. By reading, the guard also switches itself off by its own effect, counts hot calls that are on time, and never comes on for many small clients |
| Judge a sender's pace by the measured trip, not by 30 ms | Not built. A sender that is too fast for its trips grows its share, and so reaches the lane anyway |
| A share of the jobs that are behind | Chosen |

## Counts
`TestABacklogOfManySendersLeavesTheLaneToItsLongestChains`, in `gateway/txpool`, releases 399 chains of 8 nonces and one of 80, at two gateways.

| 3,280 calls | Offers before | Offers now | Trips until the last has run, now |
|---|---|---|---|
| One client | 2,069 | 219 | 23 |
| Each sender its own client | 1,183 | 475 | 19 |

`TestAnothersBacklogKeepsNoChainThatIsOnTimeFromTheLane` holds the other side.

I could not make steady calls show the bug on the scripted network: with two gateways they took 197 offers before and 25 now, and with six, 114 both times.

## On 32 cores
One run of the finder's script, at 13,000 tx/s:

| | Receipts a second | Offers a second | The lane's loop | |
|---|---|---|---|---|
| After the step in the load, before the pause | 11,513 | 3,801 | 87% | p50 421 ms, with 34% of the machine idle |
| From 5 s after the pause | 15,440 | 6,369 | 71% | in flight fell from 105,086 to 62,422 |

The script could give no verdict, since the load was not carried before the pause. At 9,000 and 11,000 tx/s [it passes](first-fixes-of-version-5.md#backlogs).
In the first row only a third of the calls are offered, about as on time, and yet each takes the loop twice as long as in the second. So the number of offers is not what fills the lane there. That is not traced: it needs a profile of the lane in those seconds.

## What stays
- The step in the load, above. No test shows it.
- A late chain of steady calls at few gateways takes a trip for each nonce, as it did before: 80 nonces took 90 trips.
- A backlog of under 256 senders still goes to the lane as a whole. `TestABacklogOfFewSendersLeavesTheLaneRoomToo` is expected to fail.

## Cost
Two counters. In a backlog, a short chain takes a trip for each nonce even if the lane is idle.
