# The target's runs

## The first question
[40,000 tx/s of `peak` failed in its third minute](forerunners-on-separate-machines.md), and we had no record of the machines from before. Was that the machines, or does something in the program grow with time? And where does each role's time go?
So we hold one rate for ten minutes, and note each machine's stolen time and memory every five seconds. One machine can't hold 1,200 hosts at that rate.

## The answer: both. `6679d5ed`
35,000 tx/s of `peak` on 304 cores, laid out [as before](forerunners-on-separate-machines.md#the-machines). The median machine lost 13% of its time, and the worst 40%. All 21.0 million receipts were right.

| Seconds | What clients saw | Why |
|---|---|---|
| 0 to 60 | p50 50 to 90 ms, and p99 of 2 to 7 s | A cold start left a few senders behind, and they caught up slowly |
| 210 to 277 | p50 45, p99 130 | |
| 278 to 330 | 200,000 in flight | The leader's disk stalled for some seconds. It rightly handed over, to a machine that then lost half its time and kept the lead. A machine of hosts lost 65%, and the brake came on |
| 350 to 600 | p50 60 ms, while 330,000 waited for up to 138 s, and 667,394 were refused once | **The program.** A busy sender that has fallen behind drains more slowly than it sends |

So the machines gave the push, and the program never came back. With the load ended and every machine idle, the backlog drained at 6,000 tx/s: 75,000 transactions waited for an earlier nonce, behind 1,500 at the lanes.
Each of the load's senders uses all ten gateways in turn, and a nonce waited to hear that the one before it had its position. Runs of 15 s can't show that, and one machine's two gateways hardly can.

Nothing else grew: memory was level from the third minute, and sequencers and relays kept 3 GB of disk each. Sequencers wrote 1,640 bytes for each transaction.
A wrong guess: that the hand-over was needless, since the old leader lost none of its time. It was waiting for its disk, and fell so far behind that it needed a snapshot.

## The second question
Nonces now go ahead of their turn, forerunners read from the leader, and slow relays, gateways and leaders are left. What is the ceiling now, does a backlog drain after a stall, and which stage is next?

## Half-way: `fbd92292`
Other machines, laid out alike, and far worse ones. Each row is one run of 12 to 15 s. All 13.0 million receipts were right.

| Load | Offered | Carried | p50; p99, ms | Stolen on the median machine; the worst |
|---|---|---|---|---|
| `peak` | 20,000 | all | 61; 407 | 22%; 69% |
| | 40,000 | all | 75; 928 | 15%; 71% |
| | 55,000 | all | 66; 359 | 15%; 54% |
| | 70,000 | 39,098 | 1,066; 13,344 | 13%; 57% |
| `peak`, each sender at one gateway. The load's own machine lost 52% | 20,000 | all | 122; 453 | 14%; 61% |
| | 40,000 | 37,404 | 268; 1,975 | 10%; 58% |
| | 55,000 | 46,582 | 269; 2,714 | 6%; 52% |
| | 70,000 | 34,284, and 110 refusals | 476; 13,002 | 9%; 46% |
| | 85,000 | 49,291 | 3,318; 11,921 | 7%; 45% |
| `hot-pool`, from a cold start | 25,000 | all | 45; 2,083 | 13%; 65% |
| | 50,000 | all | 52; 223 | 8%; 59% |
| | 75,000 | 60,099 | 83; 4,741 | 6%; 58% |
| | 100,000 | 39,752, and 2,233 refusals | 1,984; 15,391 | 9%; 49% |

On machines that lost as much, the build before had ended at 33,000 to 55,000. The sets differ, so that is no measure of the gain.
- **A backlog still drained slowly.** With the pool's group paused for 10 s at 40,000 tx/s, 210,000 waited, and 104 were refused. They fell to 21,000 in 26 s, and rose to 83,000 again when two forerunners lost 40% of their time.
- Keeping each sender at one gateway did not help, so our guess that spread nonces were the whole cause was wrong. That run's generator was starved, though.
- The leader handed over four times in its first 80 s, each time from a machine that lost 33 to 48%.

## The last question
What does the frozen code hold, row by row, and does it keep its promises at that rate?
The same few machines lost half their time throughout the runs above. So this time we start more than we need, give up those that are slowest to wake, and say how many.

## The last runs
We started 56 machines, and ran 16 threads on each that slept and woke for 30 s. We gave up the 12 that lost 20 to 62% of their time; the rest had lost 0 to 18%. Under load, one that had lost 10% then lost over half.
[The results](../docs/results.md#400-groups) have the main rows. The ladder, the ten minutes of `peak` at 45,000 and the rebuild ran `a34de3a0`. The others ran `4b4b937e`, which adds the fix of bug 580. Only the backup's code has changed since. No receipt was wrong in any run.

| Run | Stolen on the median machine; the worst | More |
|---|---|---|
| `peak`: 15, 30, 45, 60, 75 and 90 thousand | 7/56, 6/57, 7/59, 5/59, 4/53, 6/57 | 75,000 was carried for nine seconds, at a p50 of 52 ms, while one queue grew. Then it tipped over |
| `peak`, 45,000 for ten minutes | 9%; 52% | 27.0 million receipts, and none failed. Only 49 seconds had a p99 within 100 ms; most that we sampled had 100 to 400. Stalls near seconds 315 to 360 and 435 to 450 left over 30,000 waiting, and drained |
| `hot-pool`, 25,000 for ten minutes, on 19 machines | 11%; 46% | 15.0 million receipts. 366 seconds had a p99 within 100 ms. The cold start had 2.2 s, and so did stalls near seconds 150 and 195 |
| The rebuild, with 392 million holders | 11%; 47%; the load's machine 33% | p99 was 80 to 390 ms in the seconds that we sampled, until second 111. Then the 25 GB disks reached their reserve, and 71,365 transactions were refused. The state fitted in memory |
| The other 19 machines: `peak` at 10, 20 and 30 thousand | 16 to 25%; 59% | p50 and p99 were 32 and 236 ms, then 60 and 349. It carried 23,645 of the last |
| The same: `market` at 10, 20, 30 and 40 thousand | 20 to 24%; 58% | p99 was 464 ms, and then seconds. It carried 9,926, 19,436, 20,482 and 24,893 |
| The same: `hot-pool` at 10 and 20 thousand, beside 20,000 calls | 17 to 20%; 69% | Sends had a p99 of 682 and 232 ms, and calls 521 and 434 |
| The same: the leader's zone is cut off, and its gateways are killed | 17%; 41% | That zone also had the only lane and the history node. p99 was 0.7 to 2.3 s for nine seconds, and 433 ms at its return |
| All 38 again, with the quietest given to sequencers and forerunners: `peak`, 20,000 for ten minutes | 15%; 56% | 12.0 million receipts. 246 seconds had a p99 within 100 ms, and the longest wait was 748 ms |
| The same: `hot-pool` at 25, 50, 70 and 90 thousand | 14 to 18%; 61% | p99 was 429 ms, and then seconds. It carried 24,672, 42,400, 49,508 and 51,100. The half-way build had carried 60,099 on machines that lost 6% |
| The same: `peak` at 15, 30 and 45 thousand | 21 to 26%; 74% | p50 and p99 were 40 and 285 ms, 50 and 225, 74 and 319. Sequencers took 166 µs at the last |
| Five sequencers, straight afterwards | 14 to 21%; 66% | 37 and 156 ms, 45 and 254, 71 and 346. Sequencers took 260 µs. The noise hides any cost in time |

The two sets of 19 ran at the same time. The rebuild, the pause and the zone were tried well below the rates that we aimed at, which the network does not hold.

**The check under faults** ran `scripts/promises.sh peak-faults` beside 30,000 tx/s of `peak`, with one zone cut off from second 108 to 128. [The last check](the-last-check.md#on-separate-machines) has its verdicts.
The load's own 9.5 million receipts were right, and 148,270 of its transactions were refused at least once. Its clients had no time-out, so their sends stayed at the cut-off gateways, and 430,000 piled up behind those.

**The slow drain is not all explained.** In that run, about 57,000 stayed behind for a minute with waits of 30 to 70 s, while the others had a p50 of 40 ms. After the load the last 22,000 drained at 800 a second, on an idle network.
That is too slow for [a gateway short of cores](bug-581-a-backlog-at-a-slow-gateway.md). It fits a few dozen senders who each move one nonce for each trip to the log, but we did not look them up. It has no test, and should be traced first.

**Slips.** We added 27 machines for runs side by side, found them far noisier, and gave them up unused. One load began before a gateway listened, and we did not notice for twelve idle minutes.
