# Steady calls skip the lane

## The problem
Over half of `peak` went through the lane, and [its phase had the longest tail](where-the-time-goes.md). Most of that was payments and plain swaps on [the short path](short-path.md), which came only to be finished in one place.
Forerunners tell any finisher its inputs, so that reason is gone. Three things that the lane did for those calls had to be done elsewhere: learning which are steady, holding an overload back, and stopping them for a call that must be exact.

## Which calls
Only a lane can compare two runs on different values, and only it sees whether a call's writes move others' keys. Once calls skip it, it sees nothing.

| Option | Result |
|---|---|
| Lanes publish steady shapes in the updates | Not built. It needs news through the sequencers, and still samples, or the lane forgets that the stablecoin is loose |
| Gateways learn from their own voids | Not built. A call that moves others' keys is never void itself |
| **The outcome of an offer carries a permit, and one call in 64 is still offered** | Chosen. No node but the two is involved, and it holds for any number of lanes. The sample tells how many calls and voids it stands for, so the lane's accounts go on as before |

- A permit lasts 10 s, and a shape has one sample open at a time. With a short life, a slow lane would be sent all the calls again.
- The gateway now computes the shape, which names its contracts. It went by the length of their code, so another contract could spoil a popular one's (half of bug 371, whose test lost its mark). Each contract now needs its own 128 predictions.
- A call that fails has no shape. Three in ten such swaps would succeed at their position, and be void.
- Calls skip the lane only while two forerunners keep up. Otherwise each link of a chain would wait for another gateway's settlement. A gateway that offers everything has no case by which to see them return, so it asks them about the lane's entries.
  To let a call in every 100 ms go directly as a probe would not do: on thirty pools those would stop the chain (reasoned).

## Overload
Entries on one key run in the log's order, so a backlog there is unfair. Each pool has one window for each set of hot contracts, sized by the time from position to outcome, and its clients take turns at it.
A window for each client would hold nothing back when thousands have one call each.

All pools measure the same wait, and a window that only scales keeps whatever share it began with. So each also gains a few calls in every trip, as in FAST TCP.
These are from the scripted network, with two gateways and a pool that can run 3,800 calls a second. One client had a head start at one gateway, and the other then came at the second.

| Target; gain; first window | The clients' receipts in 0.5 s | Unsettled entries | Another client's longest wait, in a flood |
|---|---|---|---|
| 10 ms; 2; 64 | 1,287 and 635 | 62 | 55 ms |
| **5 ms; 5; 32** | 1,018 and 905 | 52 | under 38 ms |

A window goes by the wait beyond the target, so with a small gain a millisecond of difference between two gateways decides much. The gain's price is a wait of twice its work for each overloaded pool: 9 ms for thirty pools and swaps of 29 µs (reasoned).

**What is lost:** the lane served a flow by age across gateways. Now a gateway that has most of a flood has the longer queue: calls were overtaken by 0.6 s in a backlog of one second. A client that uses more gateways than another gets more.
To weigh the gain by the backlog would mend the first and worsen the second.

## Without forerunners
The calls are then predicted, and their contracts are loose, so all the lane's workers could predict one key's writers at once. They put 540 entries in the log, and a client got two thirds of another's share.
We first paced those at the gateways too, with a second window. That did nothing for what the lane had queued already, and lost the order across gateways. Now one loose key's steady writers go to one worker, whose pace is about the finisher's.

## Calls that need keys to stand still
A hold stopped the short path, but can't stop a gateway. A call with very many logs must be exact, and would have been refused. So the lane *recalls* the writers of a job's loose keys, for a third of a second, before a hold for an exact job or a retry.
A reservation would do that too, but it stops those writers in every other lane, and any client could then stop a pool.

## Wrong guesses
- Shapes were hashed with the cache's seed, which the scripted gateways don't share. They need no secret.
- Two scripted runs had a lane object to a healthy node. We suspected the forerunner's reuse of memory. But a second run that is asked for early, on predicted inputs, was taken to be of the same inputs if 16 bits of a hash agreed. Loose inputs are nearly always wrong, so that came once in 65,536. All 64 bits are now compared.

## Measured
`peak` at 1,500 tx/s on a new network: two groups, two gateways, one lane and `--rtt 2ms`, with 20,000 senders and 200 contracts. All of it shared four cores of a busy machine, so the waits say nothing. Each row is one run, and every receipt was right.

| | Through a lane | Void | Void for skipping it |
|---|---|---|---|
| With the short path, 10 s | 50% | 0.20% | |
| Steady calls skip the lane, 10 s | 26% | 0.17% | none of 2,974 |
| The same for 25 s, with three forerunner nodes | 25.4% | 0.23% | none of 14,707 |
| The same again, with the new brake, and a p50 of 71 ms in place of 42 | 29.2% | 0.19% | none of 6,799 |
| The same at 2,500 tx/s, which filled the cores | 54% | 0.48% | none of 5,741 |

**These missed the goal of under a quarter,** which [was met later](#a-fallback-that-fed-itself). These shares include 0.8 to 2.3% that stayed in their gateways' own lanes. The protocols whose keys really move are 21% of the load, and 1.2% reverted.
In the last row, half of the offers were of steady calls: probably the forerunners were late, and senders had several nonces waiting. We did not separate those.

`TestWrongPredictionsAreHarmless` failed once, while a simulation and other tests shared its four cores. The judge found the machine too busy for 347 s. Sends went unanswered for minutes, and two subscriptions lacked their last heads (S4, L5, L6, E5 and so O1). No receipt was wrong.
It passed in 45 s once it had those cores more to itself. We did not trace the failure, nor starve the earlier build in the same way.

## A fallback that fed itself
On 400 groups the lanes' share rose from 26% at 45,000 tx/s to 36% at 60,000, and to 43% beyond the ceiling. We suspected late forerunners. So we counted each offer by its reason, in 140,000 transactions on overloaded cores:

| Reason | Share of the load | Remedy |
|---|---|---|
| The protocols, and calls that fail | 19.5% | None |
| A steady call overlapped its sender's earlier nonce | 10.5% | It waits at its gateway for up to four nonces, unless its sender outruns the log. The slower the network was, the more calls overlapped, and each one in the lane drew the next after it |
| A steady shape had no permit | 7.4% | A lane that does not know a shape takes a sample's word. Each move of a family had ended its permits |
| Forerunners were late | none | Patience grows with the round trip. But a pause of 45 ms sent calls to the lane on the scripted network, so a late one is now asked for 250 ms more |

At first we also let cases *wait* for a late forerunner during that time. A finisher's test showed that this delays every receipt, so they still ask for a rerun at once.
To submit a sender's steady calls without waiting for each position would help only if one gateway had them all. It was not built.

Three alternating runs on 32 quiet cores, with 2 groups of one host, 4 gateways, 3 lanes, 3 forerunners and `--rtt 2ms`. `peak` at 24,000 tx/s for 7 s, which takes 25 cores, from its first second on. Every receipt was right.
These changes were measured together, and with [telling all lanes what is loose](several-lanes.md#what-is-loose).

| | Before | After |
|---|---|---|
| Through lanes | 37.3%, 29.6%, 28.0% | **23.3%, 23.8%, 23.8%** |
| Void | 0.72%, 0.57%, 0.60% | 0.72%, 0.57%, 0.55% |
| p50, ms | 87, 39, 41 | 41, 40, 35 |
| p99, ms | 1,037, 354, 123 | 131, 616, 274 |

On 12 new networks at 4,000 tx/s, 21 to 23% went through the lane. So [the slot that stayed hot](hot-keys.md) did not recur.

## Pacing, on real processes
Three alternating runs on 32 quiet cores, with 4 gateways and one lane. The window allows for two of the log's round trips, and a flood makes those longer. So we also tried [counting each only up to 15 ms](patches/a-bounded-allowance.patch).

| | As it is | With that bound |
|---|---|---|
| `swaps`, saturated, tx/s | 26,700; 28,500; 27,500 | 27,600; 27,100; 28,900 |
| `hot-pool`, saturated | 32,600; 38,300; 34,900 | 37,000; 36,100; 37,400 |
| `--attack overload` at 35,000 a second: the pool's rate | 22,400; 28,500; 24,600 | 24,300; 25,000; 27,700 |
| The same: p50 from position to outcome, ms | 76; 63; 52 | 47; 45; 48 |
| The same: others' worst p99 | 301; 250; 217 | 246; 219; 233 |

The window is not what bounds a pool here: with `swaps`, entries wait about 50 ms in the log, and the machine is nearly full. The bound shortens that wait under a flood, and gains others nothing clear. It could hold a pool back on slower machines, so it was left out.

**A flood can now fill a small machine.** On 20 shared cores, others of the *same client* waited 3.7 s in a flood of 30,000 a second, and 0.35 s with the last release, in one run each. Its lane carried only half as many swaps, and so left cores free.

## When forerunners die
The calls in flight then form a chain between gateways. Their writers' nodes are alive, so each finisher waited 500 ms for settlements that came one link at a time. One that had counted on forerunners now borrows its writers without that allowance.
At 9,000 tx/s on shared cores, p99 in the next second fell from 546, 385 and 427 ms to 270, 326 and 193. Their return was [bug 566](bug-566-returning-forerunners-stalled-the-pool.md).
With both mended, all three were killed for 3 s at 16,000 tx/s, on quiet cores. In six runs no second had under 15,600 receipts, p99 was 64 to 189 ms, and 0.32 to 0.45% were void.

## What was idle
| Mechanism | Use | |
|---|---|---|
| [Recordings and replays](slices.md) | Under 0.4% of the lanes' entries on 400 groups. Gateways never had them, and without forerunners one worker's predictions bound a pool anyway | Deleted. Commit 9f555c80 has them last |
| The wait for a write, and `Dependent` | Calls that are neither hot nor steady, and all payments while forerunners are away | Kept |

## The gateway's cost
On 400 groups a gateway took 560 to 590 µs for each transaction, and 26 KB. The profile is flat beyond its first row.

| Part | Share | |
|---|---|---|
| The signature | 19% | Its check makes 38 allocations, down from 44 |
| Sockets, and waking cores | 18% | 1.8 calls for each transaction, in batches that grow with the rate |
| The pool's loop | 18% | |
| Predictions | 15% | 1.4 for each transaction. To skip the run after a wrong guess would save 4% (reasoned), but a claim could then show a guess, and so a mix |
| The updates | 10% | [A fifth less](several-lanes.md#the-cost-that-does-not-divide) in the cache |
| The final run | 4% | To reuse the prediction would let a wrong one put its node in quarantine |

## Not done
- On 400 groups, 20 to 24% went through lanes up to 60,000 tx/s, but 37% at 75,000, which is past the ceiling. Few runs were asked of other nodes, so forerunners were not the cause. We suspect senders whose earlier nonces wait at a brake, and so seem far ahead.
- Two voids in five are swaps that are predicted to fail at their limits, and then succeed. No run shows the keys that they would need.
- An overloaded contract's steady calls are first come, first served only at each gateway.
- The rest of bug 371 stays: a client whose calls follow a busy contract's values can keep that contract's writers in the lane.
- No test forces the collision of 16 bits that `Panel.WasMisled` avoids.
