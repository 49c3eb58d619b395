# The awkward traffic, and bursts

## The problem
On workloads that it was not tuned to, the faster design was much worse than the third release on three kinds: bundles with one paymaster, drops that begin cold, and makers who cancel and replace.
We wrote `full-bundles`, `cold-drops` and `makers` from those descriptions. `weft bench` now also times a sender's bursts apart from the others, since they decide `peak`'s p99.

## How we looked
Real networks on shared cores showed only noise. So we gave the pool's scripted network the workloads' real bytecode and load: three gateways, a lane with six workers, two forerunners,
7 ms for the log, 4 ms for a witness, hosts 10 ms behind, and 0.2 ns for each unit of gas. It has no limit of cores but the lane's, so it shows waits, and not ceilings.
It gave `nft-drops` at 10,000 tx/s a p99 of 1.2 to 2.2 s, where real processes gave 2.4 s. [The harness](patches/scripted-workloads.patch) is a patch.

## The causes
Each row adds one change to those above it. These are single runs of the scripted network, which repeats itself.

| Cause | Change | Before | After |
|---|---|---|---|
| **Two lanes fought for a drop.** Before a contract is hot, a buyer's two mints stay in the gateway's own lane. Once void there, they were tried there again, spoiled the named lane's chain, and ended with a reservation that stopped all mints for 0.7 s | That lane returns such a job after one void, or when it would need a hold | `nft-drops`: p50 433 ms, p99 1,232 | 21 and 48 |
| **A burst waited for each payee.** A job waits for the value of another node's write, and all its sender's later nonces wait behind it. A long burst met several such writes in turn | A sender with four jobs waits only for a fixed variable, or for a key or contract that has misled the lane | `exchange-safes`: bursts' p50 22 ms, p99 34 | 14 and 18 |
| **The lane's cache had forgotten a write.** Its table drops the oldest of four in a bucket. An offer's witness may be 1.6 s old, so the lane took a buyer's old count of items. That mint was void, and so were the 200 in flight behind it | An offer brings the newer values that its gateway has of keys that are not hot | `cold-drops`: 1,002 voids in 40,000; p99 51 ms | 9 voids; 38 ms |
| **Every mint was run and fetched twice or more.** The gateway guessed that the next item's slot is empty, and the witness, 4 ms later, said that it is taken | A key that has been written since the run's hot values shows no wrong guess, and trains none | `cold-drops`: 2.6 runs at gateways, p50 20 ms. `order-books`: 2.5 runs | 1.3 runs, 17 ms; 1.7 runs |
| **A burst changed lanes at every few nonces.** At one gateway, an exchange's plain withdrawals stayed in its own lane while the hot ones went to the named one. Each change cost a trip to the log | Once any call of a sender is hot, none stays | `peak` at one gateway: bursts' p99 294 ms | 29 ms |
| **A batch's counts were tried in the wrong order.** [The nearest higher number](keys-behind-a-counter.md) in a full bundle is often another account's count, or an offset | The first try is the number that follows the account which the run has just used | `full-bundles`, 4,000 in flight: 4,576 guesses and 2.9 runs in the lane; 1.19 s for 7,051 | 2,549 and 2.3; 1.08 s |
| **A waiting chain was run again and again.** A job behind one that waits for credit dropped its run before it had learned its own flow. So each credit for the first woke all the others, and they all ran | Such a job keeps the flow of its run, and waits for credit before the next | `entry-point`, 4,000 in flight: 11.1 runs at gateways. Eight chains of 200 mints: 27 | 4.9; 1.9 |

## On real processes
One machine with 32 cores of its own, 8 groups, 3 gateways, one lane and `--rtt 2ms`, started cold. Every receipt was right. **Each figure is one run,** of 5 to 7 s or of a fixed count.
The machine's host was busy during the runs marked *, which therefore say too little for their build. "After" also has an hour of other changes, to forerunners, hosts and steady calls.

| Workload | Offered | `48af630c` | Before | After |
|---|---|---|---|---|
| `nft-drops` | 10,000 | 6,347 tx/s; p99 4,258 ms * | p99 2,375 | 142 |
| `cold-drops` | 10,000 | 8,052; 2,340 * | 360 | 93 |
| `makers` | 10,000 | p99 93 | 68 | 69 |
| `full-bundles` | 2,400 | 775 tx/s * | 1,567 * | 1,628 * |
| `entry-point` | 4,000 in flight | 2,485 tx/s; p99 1,908 | | 4,875; 1,095 |
| `busy-sender` | The same | 9,035; 795 | 12,467; 635 | 10,524; 735 |
| `order-books` | The same | 12,097; 688 | 15,832; 711 | 16,582; 590 |
| `dynamic` | The same | 19,795; 714 | | 27,914; 324 |

- **Twice the release's rate is missed** for the last three, at 1.2 to 1.4 times. Their nodes already took 23 to 25 of the 32 cores. In `order-books` and `dynamic` the lane's loop was 78 and 87% busy. `busy-sender` is one chain of runs on one worker. We did not trace its fall, which is within what single runs differ by.
- **`makers` never showed the trouble that it was written for.** The two lanes' fight would fit, since makers have chains and books begin cold, but we did not see it there.
- `full-bundles` still takes nine runs for each bundle in a backlog, and its cold first second carried only 663.
- **Bursts miss their goal** of 1.3 times the others' median. In `peak` at 15,000 tx/s, with its cold first second, they had 67 ms against 29. On the scripted network they have 19 to 24 against 12, in one round of the log.
  There, a maker's 225 nonces are 6 ms of runs in series, 4 ms for one wrong guess, and 4 ms for the witnesses of the new orders' slots, which no call that skips the lane needs. The short bursts of `makers` have 1.06 times the median.
- **With more books, a maker's burst still takes many rounds.** On the scripted network with 10,000 contracts, three lanes and 7 ms for a witness, one of 206 quotes took 102 ms. It goes from book to book, and stalled seven times for 6 to 20 ms, once for a void.
  `order-books` had the longest wait for its prediction of all `peak`'s parts: 45 ms at p90, where the others had 1 to 17. That may be the lanes' tail on separate machines, where there are more books still. [It was not](senders-that-change-nodes.md).
  Each wrong guess stops all later nonces for a fetch, so the cure would be to find their keys side by side. Taking the witnesses of all a burst's offers as they come, and not each at its turn, gained nothing (52 ms), and was deleted.

## One sender's backlog on starved cores
[One run](full-runs.md) had suggested that the third release gets through one sender's resends where this design does not. The waiting chain above would explain that, since its runs grew with the square of its length. We did not repeat that test.
In its place one client sent 16,000 nonces over HTTP at 2,000 a second, kept the hundredth back for 8 s, and repeated each refused one after 200 ms. These are single runs on four cores of a busy machine, and under different loads:

| | Beside | |
|---|---|---|
| `48af630c` | Tests | 1,171 receipts after 44 s |
| Before the last two changes | Tests | All in 24 s |
| After them | Eight busy loops | All in 16 s |

## Wrong guesses
- We expected bundles to be worst, and had designed a repair that shifts a deposit by a difference in place of running the chain again. The lane's own benchmark does show five runs for each bundle, but its stand-in gateways assume no counts. On real processes the limit was [the forerunners' rehearsals](forerunners.md).
- We expected a burst to wait for credit or for its sender's reach. One of 256 nonces was prepared within 4 to 30 ms even at one gateway. Its time went in the waits above.
- We took the recurring voids for gifts that had passed the lane by. They had no writer from outside at all, and began just when the lane first dropped its old cells.
- We blamed the repeated runs on the bound of a client's active bytes, and counted the bytes of jobs that wait for a core in advance. That gave 9.4 runs for 11.1, and was deleted.
- To have the lane fetch a witness again when a fingerprint differs would need no bytes. But a run that has guessed wrong sends no fingerprints, and that was most mints.
