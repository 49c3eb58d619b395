# The short path, and several loops

The short path is gone: [steady calls now skip the lane](steady-calls.md).

## The problem

[The lane's loop was the network's ceiling](first-run-of-the-new-path.md): 33,000 tx/s of `peak` on 208 cores, at 22 to 40 µs for each offer. The budget is 6 µs for each transaction of the whole load. Shaving the loop [had failed twice](lane-workers.md#what-failed).

The lane does two things. It *predicts* claims on the right state, and it *finishes* a chain in one place. Payments and plain swaps are 80% of `peak`, and need only the second: [their gateways' claims are right](dividing-the-lane.md#chains-and-components).

## What we built

**The short path** submits the gateway's own claims, in the sender's order. It has no prediction, cells or repair. At any trouble, a job leaves it and is predicted.

| Question | Answer | Why not otherwise |
|---|---|---|
| Which calls take it? | A *shape* of call that has had 128 predictions within its gateways' claims. Each miss or void costs it 2,048 more | Most steering keys are new, such as the next token's slot, so learning by key is always late. Comparing two runs needs no void |
| What of the keys that a V2 pool writes once a second? | A run that has read the time takes the short path only in that same second. The 1 to 3% around each change are predicted | To add those keys to every swap's claims would cost bytes in the log and writes at hosts |
| What if a steady call moves another call's keys? | Each contract has an account. A steady write earns 1, and an unforeseen void costs 2,048. The writers of a contract in debt are predicted | See the first wrong guess below |
| What does the map do with the short path's writes? | A contract in credit is *loose*. A changed value there repairs nothing, and orders nothing | Zipf users' balances would spoil a prediction with every payment |
| What holds it back? | A pace for each written key, by the measured time of its runs, with a fair queue behind it. And 8,192 unfinished attempts at most | The finisher runs entries in the log's order, so a backlog there is unfair |

**Several loops** (now part of [several lanes](several-lanes.md)). Users' balances had merged all protocols into one component. Loose keys no longer do, so `peak` falls apart into its protocols.
A lane node has up to four whole serial lanes, with one finisher. To each other they are like lanes on two nodes, which was always safe. Calls are grouped by selector, and groups that meet on a key that is not loose, or share a busy sender, stay together.
All begin in one loop. A group moves only after that loop has had a backlog for 750 ms, and its new offers wait until the old loop has finished its last. On `peak` the groups were exactly the protocols.

**Also:**
- A job waits once for a write that the log has and the map lacks. Most first voids in a trace of `peak` were predicted on such a key.
- A job's first two holds stop only the writers of its keys. Exact, heavy and late jobs, and distrusted clients, still stop all predictions of their loop. Only an exact job stops the short path.
- A sender's chain that writes a contract's fixed variables no longer stays in its gateway's own lane.
- [Heat](hot-keys.md#a-fixed-limit) no longer follows the backlog.

## Measured

**The short path alone,** on `lab/lanestage` with `-short`, and 16 cores of a quiet EPYC machine. Three of six runs passed our time limit, so these are all that we have.

| `peak`, one loop | tx/s | The loop, µs | CPU with the stand-ins, µs | Void offers |
|---|---|---|---|---|
| Every offer is predicted | 78,600 | 12.4 | 135 | 0 |
| With the short path | 73,800; 81,600 | 13.4; 12.1 | 147; 129 | 0.35%; 0.37% |

**With several loops,** on another such machine and a later build. Least and most of three alternating runs of about five seconds, in the first of which nothing is divided yet. The first two rows shared the machine's 32 cores, and the last had them all.

| `peak` | tx/s | The busiest loop, µs | All loops | CPU with the stand-ins | Void offers |
|---|---|---|---|---|---|
| Every offer is predicted | 54,400–66,800 | 14.6–17.6 | | 153–174 | 0 |
| The short path | 53,700–64,200 | 15.3–18.1 | | 160–175 | 0.32–0.39% |
| And four loops | 79,800–92,500 | 8.7–9.4 | 27–29 | 187–201 | 0.53–0.66% |

**So 6 µs and 160,000 tx/s are missed.** The stand-in for the log was 87 to 91% busy in the last row. In the second, workers threw away runs for 42 to 48% of the offers, against 3% in the first.
Strands ignore loose keys, although a predicted value of one must stand. Routing by those too halved the waste in one run on a busy machine, gained no rate, and was not kept.

**On separate machines,** with both and with the same day's work on every other role, `steady` carried 65,000 of 70,000 tx/s, where it had carried 24,000 to 39,000. `peak` carried 44,000 to 55,000, with no loop of the lane over 45% busy. Each is one run.
Three things that they showed were then mended. We checked those only in single runs on a busy machine, some with `--rtt 10ms`:

| What held it back | Change | Before | After |
|---|---|---|---|
| A client has a few dozen holds a second. Vaults' deposits queued for them, and kept their flow's credit | A light job goes on trying while its client's holds are in use | `vaults` at 1,000 tx/s: 291 holds, p99 858 ms | 2 holds, 182 ms |
| A client's own reruns shrank its window of guesses to about ten, so bundlers waited for each witness | They count only once walks take a third of the time | `entry-point` carried 620 a second | 790 |
| Shapes went by the hash of code, and immutables gave `steady` 485 of them | They go by its length | At 3,000 tx/s no offer was short | 61% |

The 6 µs that went on looking up updates in the loops' tables now pass a filter first. That was not timed.

## Wrong guesses

- **We expected the short path to be the whole gain.** It took 68% of the offers, and the stage's rate did not move. The 22 µs had been a mean: a payment's prediction was cheap, and a protocol's takes about 45 µs of the loop.
  A third of that is runs on the loop, after wrong guesses. The short path itself takes about 6 µs there, nearly all in waiting for memory that other cores wrote.
- **We suspected keys, one void at a time.** But the pool's reserves do steer: a swap near its limit reverts or not. Each such void sent 2,048 swaps to be predicted, and only 23% of one pool's swaps were short. Now a void must be weighed against the contract's traffic.
- **We hid loose writes from the map key by key.** The dollar became loose before the pool did. So the map had the pool's new reserves with its old balance, swaps were predicted to fail, and 2.4% were void. An attempt now hides all its writes or none.
  A gateway's run can be torn in the same way, so it repeats a light run that failed while its keys changed.
- **One bound of 50 ms on the finisher's work** let a flood hold up another client's swap for 142 ms in scripted tests, against a limit of 50. Paces then counted waits for other nodes' settlements as a backlog, and would have halved a pool's rate on slow machines.
- **We forgot that claims are public.** A gateway's run that had guessed wrong could take the short path, and a loose value could be a prediction that was later withdrawn. Either may show the mix of a block that has not begun. Neither can now, and each has a test.
- **We had no bound on the number of unfinished attempts.** On separate machines the finisher stalled with 19,000, which was one link of a collapse.
- **We grouped calls by their first contract's code.** Immutables give each vault and book its own, and rare groups joined two thirds of the load into one. Moves that only waited for 40 ms voided 800 mints.
  Then plain swaps counted as able to go anywhere, although some are on pairs that bots watch, and 1,100 of the bots' calls were void. That is now decided for each call, by whether all that it writes is loose.

## What it costs

- **A call that is predicted to revert on a loose key is void if it would succeed.** About three in ten such swaps are. That is 0.1 to 0.3% of `peak`, where the predicting lane had none. They spoil nothing else.
  Forcing the run past its revert would find their keys. By our estimate that costs twenty times what the voids do, and it would let a client claim writes that it may not make.
- One client can keep a popular shape or contract off the short path, by causing a void in every 2,048 calls. The lane is then as slow as it was before.
- A sender waits for the log each time that its predicted calls change loops. Clients' shares are equal within each loop, and not across them.

## Not done

- **`busy-sender`, `dynamic`, `order-books` and `entry-point` gain nothing.** Their keys really move, and each is one group. Nor can `two-markets` be divided by market, since both have the same selectors and makers.
- **`entry-point` is probably `peak`'s next ceiling.** With round trips of 10 ms it carried under 1,000 bundles a second, and 100,000 tx/s needs 2,500. A gateway's run fails at an account's nonce if that account has a bundle in flight, as 70% did.
  The lane then guesses the other keys, and each wrong guess stops one of eight bundlers for a round trip. To allow a second guess gave 540 and 740 a second, and more voids. The gateway should find those keys, by running on its own offers' writes. It [now does](keys-behind-a-counter.md), in another way.
- **One guess holds up its loop's whole chain** until the witness comes, and so does an attempt that waits for its block.
- **A cold start still cascades.** `nft-drops` at 1,000 tx/s and 10 ms had 17 to 29% voids over 4 s, nearly all in the first second, and 20% before this work. `market` at 16,000 had 0.8 to 1.05% over 6 s, and 0.4 to 0.8% with neither the short path nor the wait for a write.
  In the run that we traced, 94% fell in the first two seconds. So that wait has shown no gain. The change for chains at gateways came after those runs.
- **Several lane nodes.** They are not built, but will be needed. On separate machines the lane took 62 µs of CPU for each transaction of `steady`, and 111 for `peak` at 30,000 tx/s, so eight cores end at about 70,000 of `peak`. Its 1,640 bytes would do.
  The loops already treat each other as other nodes. What is missing is that gateways know the division.

## Bug 357

A transaction whose payer may not deploy was predicted to succeed in every attempt. It had no effect, and so made the factory's later calls void, each time. A retry now knows what the log stamped on its first attempt, and leaves the map as it is.
`sim.TestASenderWhoseCreationsFailEndsSoon` failed before that change, and passes with it.

## Tests that changed

- `TestAFlowIsFirstComeFirstServed` and `TestOverloadOfOneFlowLeavesOthersPrompt` run once on each path, with their old limits. At the moment when a shape becomes steady, calls pass those that workers have: by 7 ms there, against the limit of 2.
- Three tests need the lane to predict wrongly, and now keep updates from it: `TestOneClientLeavesOnlySoManyVoidsInTheLog`, `TestATransactionWhoseFirstAttemptIsVoidRunsOnceAtItsReceiptsPosition` and `TestManyWrongPredictionsOfLogsLeaveABlocksIndicesSmall`.
- The scripted finisher's short runs add up, where each had counted as no time. That moved one line of the transcript `hot_pool`. In `paused_group`, a chain now goes to the named lane.
- The test of heat had a key hot at 50 writes a second if flights were long. Now it must not be.
- `lab/lanestage`'s gateways really run each transaction, on the settled state and in the open block, and uncontended payments change balances from outside.

## Review

A second developer read all of `lane/serial`, and tried to break it.

**The short path overtook every exact attempt.** A hold ended once its attempt had joined the chain. That is sent in the next step, and the short path's backlog left in this one.
So each hold failed. A call with very many logs, which must be exact before it is saved, was refused. Such a hold now lasts until its attempt is sent.
In a scripted network with 2,000 steady writes a second, an exact reader whose slot also follows the block had:

| | Holds | Reservations | Its wait | A writer's longest wait |
|---|---|---|---|---|
| Before | 13 | 1 | 250 ms | 193 ms |
| After | 1 | 0 | 11.5 ms | 5.5 ms |

A hold stops only its own loop. Against other loops' writers a saved transaction needs a reservation, and `sim.TestSavedTransactionEndsWhileOtherLoopsMoveItsKeys` shows that it then ends. By our reading, a call that must be exact and is not saved can still be refused there.

**Later blocks' mixes.** The second leak above now has `TestNoClaimShowsAPredictedValueOfALooseContract`. Without its mend, an entry of block 12 claims the mix of block 15.
We found a third way only by reading, and it has no test. A loose write did not follow the key's last writer, although a repair runs it on that writer's output and passes the result on. Now it follows.

Nonces across loops were read, and are exercised by three seeds in seven. We found no fault there. Shares across loops were not measured.

### Bug 371: one client can undo both

Shapes, contracts' accounts and families are common to all clients. Four calls a second, to a contract with the same length and pattern, left 82% of another client's calls to be predicted.
One sender that alternates two selectors 160 times a second keeps their families in one loop. Each has a marked test. The lane is then as slow as it was before this work.

A mend would charge a miss to its client first, and to the shape only while that client owes nothing. Then a client must send as many calls as it has predicted for others. Accounts and families each need a like rule. That is not built.

### Bug 372: seed 5702

No call of that seed took the short path. A crowd called one factory, and half of the payers might not deploy. The mend of bug 357 covered only retries.
So each such first attempt was predicted to use up an address, failed, and voided the creations behind it. For a moment the map then had the old nonce with the predicted code, so the next run collided and burnt all its gas. That took the simulated loop 150 to 200 ms, 139 times.

The lane now expects of a payer the stamp of its last first attempt. The seed's last entry came at 9.4 s, where it had not come at 25. In a scripted test, the voids of 200 calls fell from 388 to 2.
We first blamed witnesses of code that are newer than the nonce, and then kept the stamp for each client, which gave 19 s: a client's payer changes. A real gateway refuses most such calls itself.

That change gave bug 357's seed another run, which did not end in time. The seed had been marginal. A failed creation has claimed to write its address's code, and the finisher asked hosts for every such input, so each next try took 40 ms.
It now takes "no code" from its own outcomes. We ran that seed's traffic with 20 other timings:

| | The last entry, on average | Not ended at 25 s |
|---|---|---|
| Before | 23.7 s | 4 |
| With payers' stamps | 21.7 s | 2 |
| And a retry may wait for a write again. Not kept | 21.8 s | 1 |
| With payers' stamps and the finisher's change | 13.0 s, and 15.7 at most | 0 |

Six of the old attacks on the lane passed on real processes, before the finisher's change. Those networks had a lane node, but we did not check that any attack divided it.
Seeds 5500 to 5999 passed before that change, and 5600 to 5849 after it.

### The voids of `market`

These are single runs of 8 s on five cores of a busy machine, before the mends above. **They did not reproduce a rise:** at 3,500 tx/s, 0.49% were void, and 0.68% with the release, which was overloaded there.
Of the lane's 131 voids in that load, none was on the short path, and all but five came in its first 2.5 s. Two voids of bots took 77 later nonces with them, since a new sender's window begins at its widest.
Offered 7,000 tx/s, 0.27% were void throughout, most often Aave's calls. Of their 101 unforeseen inputs, 79 had been written outside that loop, or by a void attempt, and six were loose.
So the main cause there is probably writers that bypass the lane while a key is not hot. Nothing was changed for it.
