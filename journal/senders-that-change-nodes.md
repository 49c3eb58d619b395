# Senders that change nodes, and late witnesses

## The problem
On [400 groups](forerunners-on-separate-machines.md) the lanes' prediction took 11, 103 and 278 ms (half; 90%; 99%), with the lanes half idle. In a run of ten minutes a backlog never ended: 115,000 transactions waited for an earlier nonce, and after the load they drained at 6,000 a second.
And on a busy host, saturated `nft-drops` and `dynamic` [fell to a quarter](against-the-third-release.md).

## How we looked
[The scripted network](patches/scripted-workloads.patch) got 32 groups, ten gateways, three lanes, witnesses with a long tail, and nodes that freeze. At each step it noted what each job in a lane waits for. `weft_lane_waited_seconds_total` now does that on real networks.
Its figures are single runs, which repeat themselves. It has no limit of cores but the lane's.

**A wrong guess: makers' bursts.** With a tail on the witnesses, a burst spent 3 ms at most on wrong guesses. It spent 10 to 90 ms waiting for whichever of its 150 nonces its gateway prepared last. That is the tail of a fetch, and no round in the lane.

**The cause is ordinary users.** `peak`'s few hundred busiest send 25 transactions a second each at 35,000 tx/s, and 70 at 100,000, through any gateway. A node submitted a nonce only once it had heard that the one before was placed, unless it had placed that itself.
So each change of node cost a trip to the log. A steady call changed nearly always. In the lanes a call changed about every other time, since payments, swaps and protocols had different seats. With 45 ms a trip, that allows 20 to 40 nonces a second.
We had missed it because our scripted loads had 100,000 senders at 10,000 tx/s. With 500 senders, the prediction took 6, 90 and 141 ms.

## What was tried
`peak`, with 20 ms for the log, 400 senders and 10,000 tx/s; and with 45 ms, 200 senders and 5,000 tx/s, where the leader also stops for 1.5 s. Cells have p50, p90 and p99 in ms. Each row has the kept ones above it.

| Change | 20 ms | Offers | 45 ms: p99 of a half second, once drained | The drain | Kept |
|---|---|---|---|---|---|
| Before | 40; 101; 168 | 33% | | | |
| Run the next nonce early, and give each sender's payments one seat | 40; 100; 170 | 32% | | | No |
| **Submit a steady call ahead of its turn,** up to four nonces, and again at each advance | 28; 54; 110 | 27% | 250 to 560 | 4 to 5 s | Yes |
| **Tie families** between which senders hurry | 28; 56; 97 | 27% | 190 to 200 | 2 s | Yes |
| After one try that came too soon, always go to the lane | 28; 54; 80 | 36% | 140 to 160 | 2 s | No |
| **The same, if still over one nonce behind;** and passing, as below | 28; 52; 86 | 29% | 160 to 200 | 2 s | Yes |

- The first change had no gain. Payments that follow their sender no longer share a seat with the swaps. With 45 ms that made p99 worse, 484 against 395.
- The row that always goes to the lane sent it a third of the calls that come in threes, which a test forbids: a slow network must not give its lanes more.
- **Attempts that come too soon cost the log about 9% more submissions** on this load, where every sender is busy. With 100,000 senders at 15,000 tx/s they cost 1%. None is made while the log is congested, or for a transaction that is a second old.
- Going up to 8 or 16 nonces ahead was worse with 45 ms: p99 522 and 720, against 484, with two and four times the attempts turned down. Gaps of 1, 2 and 4 ms between the gateways' tries were alike.
- The division already linked the families of a sender that changes over 64 times a second. But a sender that waits for each change can never make so many.
- **Ties put `peak` on one lane node until that is strained.** They are then undone, and return if the lanes carry less without them.

We did not build the two ways that would remove the trip altogether. A leader that keeps an early attempt for a moment needs replies out of order. A lane that builds on another's word that it has sent a nonce would lose its chain whenever the two arrive the other way round.

**On real processes,** with six gateways, three lanes, `--rtt 15ms`, 200 senders and 5,000 tx/s for 8 s, p50 went from 136 to 82 ms and p99 from 447 to 239. That is one run of each, on 20 cores of a shared machine. All receipts were right.

## Late witnesses fed themselves
An attempt whose witness was overdue was withdrawn. But the next mint then needs that very slot. So the whole chain ran again, and stepped aside since its group was overdue. Each such wait counted as a round, and three rounds earn a hold, which stops the others.

Now a late attempt is withdrawn at once only if it holds up a *bystander*, whose keys have not strayed from its gateway's. Otherwise it waits twice as long. A job that has strayed may guess at an overdue group.
And an attempt passes those that wait, unless it shares a written key or its sender with one. Sent attempts are numbered anew, so the chain's order stays that of the log.

With 2,000 in flight, every node frozen for 40% of the time in slices of 10 ms, and one witness in 25 taking 48 ms more on average:

| | `nft-drops`: tx/s; holds | `dynamic` |
|---|---|---|
| Before | 1,570; 158 | 4,960; 148 |
| A bystander is any attempt without a guess | 2,290; 3 | 6,060; 0 |
| A bystander has not strayed | 2,740; 2 | 7,270; 2 |
| The same, but a job first steps aside once | 2,110; 3 | 8,190; 2 |
| **A bystander has not strayed, and the wait is twice as long** | 2,480; 1 | 7,440; 4 |

The three middle rows wait four times as long. A simulated test then saw the lane return calls that follow a slow group's block in only 23 of 40 runs, where it demands 30. It now sees 38.
The second row fails because mints that have moved up by one slot have their witnesses already. Passing took the lanes' hold in `peak` from 2, 13 and 40 ms to 0, 8 and 22.
When whole machines of hosts froze, so that all fetches were late together, the old lane did not collapse. **We have not shown that this is what the busy host met.** On real processes without a fault, one pair of runs each had 14,560 and 14,960 tx/s for `dynamic`, and 6,060 and 6,530 for `nft-drops`.

## A lane on a machine that loses time
Each census has its node's loss. The planner gives no family to a node that loses 20 points more than another, and twice as much. It remembers that for 30 s, since a machine may lose time only while it works.
On the scripted network, a lane that stops for 17 ms in every 42 has no offer after 2 s. We did not try that on real processes.

## On 400 groups
One ladder had all this but the last section, on machines that lost 15 to 22% of their time in the median, so it can't be set beside the earlier ones. **The lanes' tail was still there:** their prediction had a p99 of 450 to 800 ms at every rate.
Over half of the lanes' waits were for a nonce, and a fifth for a core. A backlog of 210,000 at 40,000 tx/s fell to 21,000 in 26 s, and rose again when two forerunners lost 40% of their time.

A loop there takes 70 to 100 µs for each offer, so one seat carries only 10,000 to 14,000 a second, and ties can't hold for long: the named lane proposed 138 moves. Most runs went through workers, which costs two wake-ups for each train. We did not measure ties alone there.

## The check of the promises
`shared-lanes` passed. **`torrents` broke L5 once,** on four cores beside a full run of CI, at a load average of about 130: its backlog outlasted the load by over 45 s, and hardly moved for 35 s. No answer was wrong.
[It has done that before](bug-302-waits-on-too-few-cores.md) on crowded cores. To compare, we ran the same seed once more on each build. Before these changes its backlog took 14 s, with the load average falling to 60, and after them 25 s, at 100. So a cause in these changes is not ruled out.

## What is left
- A burst still waits for the slowest of its fetches, and for other nodes' writes of the variables that it reads, one after another.
- `nft-drops` above still has under a third of its rate without faults. Its mints read the block, and most blocks are missed once while a witness is late.
- A large backlog strains the tied seat, so the ties are undone for two seconds before they return. After a stop of 5 s, most of 25,000 drained in 1.5 s, and the busiest senders' in 5.
- **Most of `peak`'s voids are swaps near their limit,** which are predicted to fail on old values and then succeed. The third release predicted every swap on exact values. In a backlog each takes its sender's later nonces with it: in that drain 4,600 attempts were void, and 12,700 turned down.
  Later nonces could wait for such an attempt's outcome, but a bot whose calls mostly fail would then make one in each round trip.
- If two of three lanes lose time, the third gets all calls, however busy it is.
