# Several lanes

## The problem
One lane node takes about 76 µs for each transaction of `peak`, so its eight cores end at 55,000 tx/s. Its loops already divided the calls by family, but all behind one connection, one finisher and one process's cores.
[Leases](leases.md) had tried to divide by key, and everything ended up at one node. [Moves between loops](the-lanes-waste.md#the-causes) had caused bug 376.

## What we built
One mechanism gives each family a *seat*, which is a loop of a node. The loops' own division is gone. [The manual](../docs/architecture.md#several-lanes) has the steps.

| Question | Chosen | Not chosen, and why. These were reasoned, and not built |
|---|---|---|
| Who plans | The named lane. The sequencers only check a proposal's form, and take shares from lanes that are unfit | The rules: every change of a heuristic would need a new version of them, and the statistics would pass through the log |
| Who sees which families meet | Each lane sends the named one a census of its offers every 10 ms, with 8 bytes for each key that is not loose | The gateways: they see all families, but do not know which contracts are loose, so users' balances would join everything |
| When a move is over | The old seat reports that its attempts have ended, and the planner then takes the mark off. Gateways keep the offers meanwhile | The new loop waiting, as before: it read the old loop's counters from shared memory |
| What load is | Counted: 20 for a call, and 3 for each key, or 8 if it is predicted | A node's CPU time or queue: those rise because of a stall, and leases showed that to move work then makes it worse. Only a node's own loops still go by their queues |
| When nodes share | From 200 offers a second | Only when full: the new lane is cold, and would learn its shapes and fetch its code at the worst time |
| How replies carry it | Only if the request names another version | In each reply: up to 255 shares, thousands of times a second |

A family stays for 2 s after its first move, and twice as long after each further one, up to 32 s. With one node and one loop, nothing is counted or sent.

## What went wrong
- **Families in two nodes never met.** The planner took one census after another, so a key changed writers once for each census, and not for each call. It now mixes the censuses' calls at random.
- **A gateway heard late that a move was over.** With all its offers kept, it had nothing to submit, and spoke only every 100 ms. On the fake clock a move cost 86 ms. It now asks every 2 ms while it waits, and a move costs 16 to 22.
- **A new lane does not know what is loose,** so two of them would be joined by the stablecoin. A contract now counts as loose if any lane says so.

## Measured

On the fake clock, with three drops of 200 mints a second each, three gateways and three lanes:

| | Longest wait of that lane's drop | Of the others | Voids |
|---|---|---|---|
| The drops move to a lane each | 16 ms | 16 ms | 0 |
| A lane is killed or paused, whether it is named or not | 317 ms | 22 ms | 0 |
| A lane hears no host | 904 ms | 22 ms | 1 to 5 |

The scenario `shared-lanes` passed on four cores, with a longest wait of 1.3 s. An earlier run, on cores that other tests used too, broke L3 with waits of 3.3 s that had begun before the first fault, and S8 once.
With only the leavings of four cores it broke S4, E5 and L5, which is [bug 302](bug-302-waits-on-too-few-cores.md). The network answered about 100 sends a second and got 300 to 600, from before the first fault. Once the load had stopped it answered up to 570 a second, and was still doing so when the check gave up. Sends of the first second were among those left. One that I followed had run by then; why it waited for three minutes was not traced.

### `peak` on one machine
32 cores, with 8 groups, 2 gateways, 2 forerunners and 2 ms for each round trip. A cold start, then 8 s at each rate, with every receipt checked: none was wrong or failed. The short path was still in, so over half of the load went through lanes.
Cells have three alternating runs, in their order. µs are for each transaction of the whole load. The machine's host took 1 to 193 s of CPU time from a run, so **the waits are not comparable**; it took least from the third runs.

| 24,000 tx/s offered | Before, one lane | Now, one lane | Now, three lanes |
|---|---|---|---|
| The busiest lane, µs | 113, 100, 103 | 103, 103, 103 | **52, 60, 53** |
| All lanes, µs | the same | the same | 150, 164, 143 |
| All nodes, µs | 1,175, 1,012, 1,007 | 1,056, 1,024, 1,024 | 1,071, 1,157, 1,048 |
| The busiest loop's time | 47%, 45%, 44% | 43%, 42%, 45% | 27%, 25%, 26% |
| Void | 0.37%, 0.30%, 0.26% | 0.27%, 0.30%, 0.38% | **0.64%**, 0.48%, 0.35% |
| Carried, tx/s | 18,000, 23,600, 23,800 | 20,300, 20,700, 23,800 | 21,700, 18,800, 22,700 |
| p99, ms | 3,724, 245, 99 | 1,975, 1,368, 158 | 1,269, 3,496, 1,024 |

| 12,000 tx/s | Before, one lane | Now, one lane | Now, three lanes |
|---|---|---|---|
| The busiest lane, µs | 162, 177, 177 | 159, 164, 179 | 100, 101, 102 |
| Void | 0.32%, 0.33%, 0.23% | 0.29%, 0.39%, 0.33% | 0.46%, 0.38%, 0.25% |
| p50, ms | 44, 25, 23 | 38, 34, 25 | 37, 39, 28 |
| p99, ms | 141, 71, 77 | 129, 145, 80 | 167, 144, 101 |

**The goal of 30 µs for each lane is missed, and that of 0.5% void was missed in one run of six.** Three lanes halve the busiest one's work, and do not cut it to a third.

- **The division is even, and seldom changes.** The lanes took 17 to 22 s of CPU time each. There were 17 to 31 moves of a family in each run, including the first division.
- **A lane has a large cost that does not divide.** All three together take 1.4 to 1.6 times what one does. Each follows all updates, and has its own requests and wake-ups in smaller batches. We did not profile that.
- **The cost falls with the rate,** since the busiest lane took 1.1 to 1.2 cores at both. This machine is full at 24,000, so it can't show what a lane takes at 100,000.
- **Three lanes gave no better waits here, and in the quietest run worse ones.** One lane was not the limit, and two more took cores from the rest. We did not find how much of that is nonces or inputs that cross lanes.
- **Most voids were in one lane,** which had mostly the short path: 558 to 953, beside 96 to 342 in each other. It probably had the pool, whose users' balances another lane writes. That is not traced.
- With one lane the CPU time is as before. The runs are too noisy to say the same of the waits.

## What is loose
A lane learns that from samples of steady calls, and only the lane with their family got those. The others followed users' balances in the stablecoin, and waited for each payment's write.
So a gateway now tells its other lanes what each sample stands for, with its next offer. In one pair of runs on crowded cores, the lanes' repeated runs fell from 21 to 11 for each hundred offers. The noise there is as large.

## Without forerunners
Lanes still meet on loose keys, and each such link then waits for a settlement. So after half a second the named lane takes all calls, if any contract is loose. The families leave again as soon as forerunners are back.
With forerunners killed for 6 s at 16,000 tx/s, 4.2%, 6.9% and 8.7% were void before, and 1.0%, 1.2% and 8.4% after. The highest figure of each was [bug 566](bug-566-returning-forerunners-stalled-the-pool.md).

## The cost that does not divide
Profiles of three lanes on 400 groups, at 45,000 to 60,000 tx/s. Each took about 50 µs for each transaction of the whole load, when a third of that came to them.

| Part | Share | Divides? |
|---|---|---|
| Predictions; final runs | 20%; 14% | Yes |
| System calls, and waking cores | 20% | Hardly: a request had 1.2 offers, and a report 1.6 |
| The loop's and the finisher's bookkeeping | 14% | Yes |
| Decoding offers | 10% | Yes |
| The cache hears the updates; the loop sifts them | 9%; 5% | No |
| Censuses | under 1% | |

Over half of the hearing was the wait for memory. Finding 32 buckets first, and then loading them in a tight loop, took `BenchmarkHear` from 1.61 to 1.68 µs down to 1.26 to 1.31, on shared cores.

In [the runs at 24,000 tx/s](steady-calls.md#a-fallback-that-fed-itself), three lanes together took 171, 142 and 141 µs before, and 135, 136 and 109 after. The busiest took 72, 60 and 51, and then 55, 55 and 89: in that last run the load was not evenly divided.
**So the goal of 30 µs is still missed, and at that rate so is the one of 0.5% void.** No single part is large enough.
The batches grow with the rate. On 400 groups the busiest lane then took 89, 57, 47 and 43 µs at 15,000, 30,000, 45,000 and 60,000 tx/s, and 0.39 to 0.54% were void.

## Not done
- Families are selectors, so one busy function can't be split.
- Load is counted from keys, and not timed.
- A lane that is cut off is tried again every 8 s, at about a second's wait. One gateway that passes a lane alone still runs its own beside it.
