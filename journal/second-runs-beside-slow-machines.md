# Second runs beside slow machines

**Problem.** On [400 groups](forerunners-on-separate-machines.md), from order to outcome took 13 ms at p50 and 97 at p99, against 2 with one run. At 75,000 tx/s the forerunners' mean lag went from 6 ms to 22 with five of eight cores idle, and swaps then went to a lane.

All figures here are from a machine that other work shared.

## The log's way
An entry reached a forerunner through a follower and a relay. So any of three machines could delay a run, and one follower could delay several forerunners.
But one machine is on every entry's way already: no finisher hears of a position before the leader has it. **So a forerunner node now streams from the leader's relay,** and turns to the others only if that is silent. And a finisher asks three forerunners for every entry, where it asked two for a checksum.

`hot-pool` at 3,000 tx/s with `--rtt 2ms`, three relays, three forerunners and three gateways. A slow node is frozen for half the time, in slices of 5 to 35 ms. Each cell is 3 s of one run, and every receipt was right.
It has the mean and p99 from order to outcome of calls outside the lane, in ms. The p99 comes from buckets that double.

| Slow | `6679d5ed` | Now |
|---|---|---|
| None | 4.1; 8 | 2.6; 7 |
| Two relays | 4.3; 8 | 2.6; 6 |
| A follower and two relays | 5.6; 31 | 2.6; 5 |
| One forerunner | 4.4; 9 | 2.6; 6 |
| Two forerunners | 5.7; 28 | 4.0; 27 |
| All three | 8.6; 32 | 5.9; 30 |
| The clients' p50 and p99 over the whole run | 17.5; 41 | 15.7; 36 |

The floor is the round trip of 2 ms. The two changes were not measured apart on real processes. On the fake clock, the first alone takes the wait behind a relay from a trip to none.
Two slow forerunners still show at p99, since a steady call needs its inputs from two.

**What it costs.** The leader sends each of three forerunners about 530 bytes an entry: 1.3 Gbit/s more at 100,000 tx/s. Relays send as much less. A fourth forerunner reads a relay, so the leader's work stays bounded.

| Not chosen | Why |
|---|---|
| Two streams at once, and the first copy wins | No copy comes before the leader's. It doubles the bytes |
| Each forerunner reads another sequencer | The leader sends a third. But a slow follower and a slow forerunner would be two of three |
| A relay as a rule, and the leader when a question shows that it is late | The remedy takes a round trip each time, and slow machines stall many times a second |
| Finishers rank forerunners by speed | A stall lasts milliseconds, so a ranking is always out of date. Under `peak` nearly every request went to all three anyway |
| Inputs from one forerunner and the finisher's own run | Both runs would rest on that one's earlier outputs |

### On 400 groups
One ladder of `peak` at `fbd92292`, on worse machines than before: the median one lost 15 to 22% of its time. So it compares with no earlier run. From order to outcome, outside the lane:

| Offered | p50; p90; p99, ms | Stolen from the three forerunners |
|---|---|---|
| 20,000 | 9.7; 40; 118 | 28%, 32%, 62% |
| 40,000 | 11.0; 50; 267 | 11%, 31%, 59% |
| 55,000 | 10.0; 29; 126 | 8%, 11%, 51% |
| 70,000, which was not carried | 15.5; 55; 174 | 13%, 23%, 57% |

**So the aim of 3 ms is missed there.** Up to the second load, the three forerunners' mean lags were 2.6, 10 and 43 ms. The best of three had been 9 to 11 in an earlier run at 35,000 tx/s. Most gateways' machines were slow too.

Between 56 and 71% of that lag was still a wait for the log. The forerunners had called `Tail` 420 to 1,080 times, as they do on leaving a stream, and one got a tenth more bytes than another. After 15 ms of silence they took the source for slow, though the stall may be their own or the leader's. Each time cost them trips, and the replies under way.
**A stream of the leader is now left only after 150 ms.** That has not run on separate machines.

## What idle forerunners wait for
We suspected the chain of swaps, hopping between goroutines. A throw-away patch noted each entry's times, and walked back through the writers that it had waited for.
To imitate a hypervisor that is slow to wake an idle core, the forerunner ran under `chrt -b` beside a busy loop of low priority on each of its eight cores. `lab/forestage` at 75,000 tx/s then showed the same signs: a median lag of 10 to 14 ms, against 2.7 to 3.6 in most runs without, with under three cores in use.

| From an entry's batch to its answer, mean in µs | 40,000 tx/s | 75,000 |
|---|---|---|
| The first entry of its chain waits for a worker | 1,371 | 2,367 |
| The chain's runs | 398 | 722 |
| **Between those runs** | **20** | **116** |
| Packing | 93 | 112 |
| The loop has yet to look | 802 | 1,606 |

**The chain does not hop:** one worker follows it. Four fifths of the time go to waiting for a thread to wake. The collector takes 2% of the CPU on the real machines, and the loop under a tenth of a core.
On those, the wait for the log came on top. `weft_forerunner_log_wait_seconds_total` now tells it.

Two cures were tried under that imitation, and [neither is in](patches/forerunners-that-stay-awake.patch). Medians of the lag in ms, in alternating runs:

| Cure | Without it | With it |
|---|---|---|
| A worker that wakes the loop yields its thread (`Y=1`) | 10.7; 12.4; 12.3; 13.2; 13.5 | 10.1; 9.6; 10.7; 11.6; 9.0 |
| The same, unless it follows a chain | 10.7; 10.8; 10.4 | 8.2; 10.9; 13.1 |
| Four idle workers spin for 3 ms (`N=4 S=3ms`), for half as much CPU again | 10.7; 12.4 | 11.0; 14.7 |

Yielding gained in all five pairs. But without the imitation its p99 was worse in both pairs, at 24 and 19 ms against 17, and it can put a chain behind other work. The imitation is unfair to spinning, since its busy loops take a spinner's core too. Only real machines can judge these two.

## A fallback in proportion
A forerunner counted as *behind* after 250 ms without a prompt answer. So one that was steadily 25 ms late sent all steady calls to a lane, whose p99 was 210 to 280 ms. Without forerunners, every gateway also borrows the pool's whole chain. In one troubled run they borrowed 24,000 to 61,000 entries each, in five minutes at 35,000 tx/s.

| A forerunner is | Then |
|---|---|
| later than the finisher's patience, some 20 ms | Other nodes make the second runs, as before. A call that lacks inputs asks the leader too, but only once in half that time, and no longer each millisecond: at most 10 questions in a test, against 61 |
| over 250 ms late, for 250 ms | Steady calls go to a lane |
| silent for 100 ms more than that patience, where it was 50; or down, or just started | Likewise, at once |

On the scripted clock, forerunners that were 25, 45, 90 and 190 ms late were all given up before, and none is now. At 400 ms they are (`TestInputsAreWaitedForUnlessForerunnersAreFarBehind`).
The price is 50 ms more for steady calls when two forerunners freeze for good.

We also suspected that a starved gateway would blame forerunners for its own stalls, and ask for reruns. It does not: the two that lost half their time asked no more than the others, for under 0.6% of their entries.
