# Which keys are hot

## The problem
A key was hot at thirty writes a second. The more traffic there is, the more users' balances pass that, although few of their payments meet. [A model](dividing-the-lane.md#what-is-really-contended) put a third of plain payments in the lane at 50,000 tx/s, where 15% overlap with a flight of 10 ms.

## The rule
A write is *in flight* from its entry to its settlement. Each cache measures the mean flight in each block, counted in entries. A key is hot if about one in that many entries writes it, so that it usually has a write in flight.
Any other transaction that meets a write waits for it once, as before. Three limits apply:

- Never below thirty writes a second, so that a stall sends no more to the lane than it did.
- A flight counts as 256 entries at least. So below about 7,500 tx/s the rule is the old one. There the lane is idle, and a trip to it (2 ms) is quicker than a wait for a write (10 ms).
- A write does not count if the key's last write was the same sender's. Those wait for each other anyway.

| Option | Why not (reasoned) |
|---|---|
| Count the entries whose writer is unsettled | Gateways avoid exactly that, so the log shows overlaps only on keys that are in the lane already |
| Keep heat at the sequencers | A table of all written keys, on every sequencer. Each cache has that table anyway, and four spare bytes in each row |
| Go by the reader's clock | A gateway that catches up would find all keys hot. Pages name their block instead |

## Results
**Counted,** by giving the real cache the updates of payments between Zipf users (`sharesOfPayments` in its tests). Cells are % for flights of 5 / 10 / 20 ms. Payments that go to the lane after one wait, or for their nonces, come on top.

| tx/s; users | Meet a write in flight | Find a hot key at thirty a second | Under the new rule |
|---|---|---|---|
| 50,000; a million | 9 / 15 / 25 | 27 | **0 / 0 / 10** |
| 50,000; 100,000 | 14 / 24 / 38 | 41 | **0 / 1 / 21** |
| 100,000; a million | 15 / 26 / 38 | 41 | **0 / 8 / 26** |

With half as much heat again as the limit, the last row was 0 / 0 / 16. That was not taken: more payments would wait, and more of the lane's inputs would be written from outside.

**On real processes.** A machine with 32 cores, `--rtt 2ms`, two gateways, 100,000 users and 7 s from a cold start. That was before the lane's cheap repairs, and before the last limit above. Three pairs were run, but in three runs the machine lost much of its time to its host; those are in brackets.
The payments are those of `peak`, without the merchant.

| | Thirty a second | Overlap |
|---|---|---|
| Payments at 40,000 tx/s: through the lane | 48%, 56%, (39%) | 45%, (40%, 54%) |
| Their p50, ms | 35, 162 | 48 |
| `market` at 16,000: void | 0.20%, 0.09% | 0.33%, (0.13%) |

**The target of a fifth was missed there.** The machine was nearly full, so flights were probably 20 ms or more. The model says that 38% of such payments then really overlap. The rule can gain only where flights are short.
Both runs of `market` under the old rule seem to have met [bug 355](bug-355-a-token-was-blamed-as-a-structure.md), which hides voids, so they do not compare. That bug put far more in the lane than either rule.

Three later pairs had the cheap repairs, all three limits, and the changes for that bug. **They show no gain either.** The payments were at the machine's ceiling, with a p50 of 98 ms or more.

| | Thirty a second | Overlap |
|---|---|---|
| Payments at 50,000 tx/s: through the lane | 62%, 54%, 55% | 58%, 54%, 57% |
| Carried, thousands a second | 34.0 (time was stolen), 47.7, 48.4 | 43.7, 46.9, 43.3 |
| `market` at 18,000: through the lane | 64%, 35%, 36% | 35%, 60%, 36% |
| Void | 0.06%, 0.08%, 0.20% | 0.17%, 0.18%, 0.11% |

So only the counts speak for the rule, and it may cost some voids and some rate. Judge it again on a network that holds 50,000 tx/s.

**Past the ceiling the rule does not help.** With 400 groups on separate machines and a backlog of seconds, 92% of `peak` and 85% of `steady` went through the lane. The causes were not separated.
Most senders then have several nonces waiting. And a full lane lengthens the mean flight, which makes more keys hot. Measuring only the flights of gateways' attempts is the next thing to try.

## A blame that outlasted the writes

A key that had spoiled a prediction was hot for two minutes, for readers as for writers. A set-up writes the stablecoin's implementation slot once, and every payment reads it. If that write raced a prediction, 91 to 99% of `peak` went through the lane, as [on 400 groups](where-the-time-goes.md).

| Option | Why not (reasoned) |
|---|---|
| Let the whole blame lapse a second after the last write | A price that is set every ten seconds would spoil a chain each time, since its writer would pass the lane by |
| Count the diverted calls, as for a blamed contract | Each gateway would still divert 10,000, which at a low rate is the whole two minutes |
| **Writers go to the lane for two minutes; readers only for a second after the blame, or after a write** | Chosen. A reader can be misled only by a write, and each write renews it |

`TestAKeyThatWasBlamedSendsOnlyItsWritersToTheLaneOnceItIsQuiet` fails without it.

## A fixed limit

The rule above is gone. On a busy log a key is now hot at about 100 writes a second, whatever the flights are, so a backlog makes no key hot. A contract's fixed variables are hot at thirty on any log:
they are few, and most keys that steer a call are among them. A wrong guess is cheaper than it was, since a needless payment takes [the short path](short-path.md). We did not time this change by itself.
