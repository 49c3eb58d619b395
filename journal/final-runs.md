# The last runs on separate machines

## The first question
[The runs so far](runs-with-the-short-path.md) looked for ceilings, and none held 100 ms. Below the ceiling, is the tail Weft's or the machines'? And what breaks first in the rows that have never been run with this design: `market`, reads beside writes, the paused group and the lost zone?
One machine can't offer those rates.

## The first run
232 cores, 400 groups and 6,000 contracts; one run of each load, of 8 to 40 s. Every receipt was right. The median machine lost 5 to 7% of its time, and the worst 30 to 58%.

| Load | Carried | p50; p99, ms | |
|---|---|---|---|
| `hot-pool`, 25,000, twice | all | 22; 298 and 17; 52 | |
| 50,000 | all | 48; 1,734 | A stall of 2 s, when the lane first divided its loop |
| 60,000 | 55,378 | seconds | Once offers queued, the lane predicted 33% of them where it had predicted 14%. One loop was 95% busy |
| `market`, 12,000 and 25,000 | all | 16; 79 and 22; 121 | |
| 30,000 calls beside 30,000 tx/s | all | calls 27; 93 | |
| 50,000 calls beside 30,000 tx/s | **a third of each** | seconds | [Each call sent hosts 6.5 messages](gathered-reads.md) |
| 35,000, with the leader's zone cut off for 15 s | all | | The longest wait was 2.2 s. The worst second after its return had 142 ms |

**Stolen time is mostly a wait to be woken.** With all cores in a busy loop, the machines lost 0 to 18% of their time. Under Weft's load, which left them half idle, the same machines lost up to 65%.
So we tried a loop of the lowest priority on each core, to keep it from halting. The worst machine's stolen time fell to 9%, but p50 rose from 22 to 41 ms at 25,000 tx/s, and the ceiling fell to 41,000. No later run has those loops.

## The second question
Bug 373, the lane's moves and the calls have each been mended on one machine. Do the mends hold at 400 groups? And what does a token with 392 million holders do to the rate and to a rebuild? That needs three machines' disks.

## The second run
These machines had older processors, which hashed about a quarter more slowly. One run of each load; every receipt was right. The median machine lost 1 to 3% of its time, and the worst 18 to 61%.

| Load | Carried | p50; p99, ms | |
|---|---|---|---|
| `peak`, 60,000 contracts, 20,000 | all | 35; 125 | |
| 30,000 | all | 53; 255 | |
| 40,000 and 55,000 | 35,000; 44,000 | seconds | **No collapse.** Each backlog was gone within 4 s, and at most 0.42% were void |
| 45,000, and the lane is killed | | seconds | A gateway's lane drained the backlog at 26,000 tx/s |
| `hot-pool`, 25,000 | all | 26; 121 | |
| 45,000 and 65,000 | **stop and go** | seconds | One machine with three hot hosts lost 47% of its time, and their lag braked all gateways |
| 25,000, over 392 million holders, for 170 s | all | 26; 232 | A replica with 20.2 GB of slots was rebuilt in 65 s, within 8 GiB of memory |

The first mend of the calls failed, and [the second](gathered-reads.md) held.

## The third question
The runner now moves before its lag brakes the gateways, and the lane sends smaller requests. What are the ceilings now? And do the paused pool, an overload with resends, and the check under faults find anything while there is still time to mend it?

## The third run
304 cores, with twelve gateways and eighteen machines of hosts. One run of each load; every receipt was right. The median machine lost 2 to 11% of its time, and the worst 37 to 62%.

| Load | Carried | p50; p99, ms |
|---|---|---|
| `hot-pool`, 25,000 and 50,000 | all | 33; 101 and 60; 401 |
| 75,000 and 95,000 | about 67,000, with no stop and go | seconds |
| `peak`, 30,000 | all | 30; 108 |
| 45,000, 60,000 and 80,000 | about 42,000; 48,000; 52,000 | seconds |

At 45,000, `peak` ran well for five seconds and then tipped over. The lane's attempts took 70 to 110 ms to be ordered, and the gateways' took 11. The lane's one connection to the leader had a full send buffer, at about 50 MB a second.
We suspected the machines' congestion control, BBR. With CUBIC, 45,000 recovered by itself, but 60,000 had the same ceiling and the same 80 ms.

**The check under faults** sent 42,000 tx/s of `hot-pool` for 200 s. All 8.4 million receipts were right. But the recorder's own two minutes for reading its transactions back ran out, so it judged little, and called H3 broken. The transaction that it named was there.

## The fourth question
Does compressing the lane's requests lift that ceiling? Loopback has no such limit.

## The fourth run
232 cores with the older processors, 6,000 contracts, and 8 s of each rate. `peak` had a p99 of 76 ms at 30,000 tx/s, 60 at 42,000 and **112 at 55,000,** which no build had carried. Every receipt was right.
The run without compression failed to start, through our own mistake, and the lane's margin had changed too. So that is no measure of this change alone. These machines also stood idle for a quarter of an hour.

## The last question
What does the final code hold, row by row, and does it keep its promises at that rate?

## The last runs, of `fcfb1ef5`
**We gave up the first set of machines.** It had 304 older cores. Its median machine lost 8 to 12% of its time, and the lane's up to 45%. `peak` had a p99 of 1,204 ms at 25,000 tx/s, and carried 25,600 to 28,100 of 35,000 to 55,000. Every receipt was right.

[The results](results-of-the-faster-design.md#400-groups) are of the second set. Here are all its rates, with the share of time that the median machine and the worst lost. `hot-pool` had the project's own pool, in all the runs on this page.

| Offered, in thousands | p99, ms | Stolen, % |
|---|---|---|
| `peak`: 25, 40, 50, 60, 75 | 128; 2,248; 4,728; 6,739; 14,781 | 5/46, 10/44, 7/40, 4/31, 7/29 |
| `peak`: 30, for ten minutes | 120 | 7/26 |
| `hot-pool`: 25, 40, 55, 75 | 53; 75; 70; 1,992 | 8/33, 7/24, 8/18, 4/30 |
| `market`: 15, 25, 35, 50 | 55; 66; 164; 233 | 5/27, 5/28, 3/37, 7/29 |

`peak` carried 60,000 for four seconds, and then went stop-and-go. That looks like [the hosts' brake](hosts-cpu.md), but we did not read the metrics. If so, the stablecoin's hosts now end before the lane does. Each shared its machine with 99 other hosts.

**The check under faults** ran beside 30,000 tx/s of `peak`. Groups were paused, the lane and the leader killed, disks wiped and rolled back, and every process killed at once. The judge found no promise broken in 580,588 calls. We missed the moment to cut off a zone.

Not run: half and twice the machines, six sequencers, the first release on the same machines, and the large state on this build. This set also stood idle for over twenty minutes.
