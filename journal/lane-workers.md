# Workers that never wait, and repairs that follow readers

## The problem

One loop made the lane's runs and did all its bookkeeping, and [that was the network's ceiling](dividing-the-lane.md). At 160,000 tx/s of `peak` the loop has 6 µs for each transaction of the whole load, or 10 for each that it gets.
The pool's chain has 31 µs for a swap.

**The lane carried twice what it did, with a reuse of predictions that we have since taken out, and the goals of 160,000 tx/s and 60,000 swaps a second are missed.** The runs have left the loop. The bookkeeping has not, and is the limit.

## What we built, and how it differs from the prototype

| | [The prototype](patches/p-lane.patch) | The lane |
|---|---|---|
| Steps | Workers take them, under one mutex | One loop takes them. A worker has up to 2 ms of trains, and runs each on its own uncommitted writes |
| A run stands if | the versions that it read are the newest | the values that it read are the map's. So a cell is four atomic words, and a torn read only fails |
| Strands | One for each hottest key | One for each worker. A key is in a strand only while a train that writes it is under way |
| Repairs | On a worker | On the loop. Each cell lists its uses, and a changed value is passed along as far as the next write |
| Holds | Were to stop only a few keys | Still stop the lane. The loop sees them, reservations and scouts only through three functions in `hold.go` |

We chose the loop by reasoning, and did not build both. The prototype's steps took 2 µs, and the real ones take several times that, so the pool's worker would have waited for the mutex for most of its time.
The prototype's loop cost a fifth of the rate because workers waited for it, and here they don't. The core also stays a plain step function. With a short queue the loop makes the run itself, so a quiet lane wakes nobody.

- **Strands must not merge,** as [leases](leases.md) did. A job follows only its hottest key. If another strand is writing one of its other keys, it waits once for that train. A strand with a backlog runs dry every 50 ms, and its keys are dealt again.
- **A full strand has its own fair queue.** So clients share its worker equally, and other keys' jobs pass.
- **A slow run that is late goes back to a worker,** and is not repeated in a walk that stops everything. With scripted runs of 200 ms that read the block's number, a burst of 100 took 39 s and 3 runs each on the loop alone, and 7.7 s and 2.2 runs with six workers.
  Calls whose keys follow the block still need holds (95 s and 38 s), and slow calls on one key gain little (52 s and 49 s).
- **A strand whose worker stays busy replays.** Spare cores record its jobs as they board.

## Measured

`lab/lanestage` has the real loop, workers and finisher, with stand-ins for the rest and no writes from outside. A quiet EPYC machine, eight virtual cores for each process, beside three like processes. Least and most of three alternating runs, of one to seven seconds each.
*Before* is batches, walks along the whole chain, and no reuse. *Now* includes [the reuse of predictions](#reusing-a-predictions-run-built-and-taken-out), which is gone. CPU includes the stand-ins. The lane gets 61% of `peak`, and all of the others.

| | Before, tx/s | Now | The loop before, µs | Now | CPU before, µs | Now |
|---|---|---|---|---|---|---|
| `peak` | 26,900–32,700 | 60,900–69,500 | 30–37 | 13–15 | 111–134 | 87–99 |
| One V2 pool | 14,600–17,900 | 30,200–34,100 | 56–68 | 15–20 | 145–168 | 153–181 |
| The same without replays | | 20,700–23,400 | | 15–20 | | 106–129 |
| `entry-point` | 2,000–2,700 | 3,800–4,500 | 289–412 | 147–183 | 511–732 | 880–1,057 |
| `one-market` | 10,300–13,700 | 27,300–30,400 | 73–97 | 30–34 | 218–289 | 186–205 |
| `two-markets` | 14,500–18,800 | 31,800–38,300 | 53–69 | 24–30 | 222–277 | 159–195 |
| `dynamic` | 27,900–37,500 | 54,200–71,900 | 25–33 | 14–17 | 75–103 | 68–87 |
| `busy-sender` | 8,700–10,400 | 12,100–13,000 | 93–112 | 28–32 | 222–270 | 182–203 |

- `two-markets` carries only 1.2 to 1.4 times `one-market`, since the loop is full in both.
- `busy-sender` is one strand, and its worker is the limit.
- Replays add 45% to one pool, for 45% more CPU. Under half of the swaps were replayed. At first any strand that was a millisecond behind recorded, which also happens whenever a machine is short of cores.
- `entry-point` throws away four runs for each bundle here. The stand-in gateways are 1,600 bundles behind, so the lane probably has to guess far more than on a network. We have not confirmed that.
- The finisher's loop takes 4 µs of `peak`. It still repeats a run with a changed input within its step.
- Repairs were not timed apart: this benchmark has hardly any.

## Reusing a prediction's run: built, and taken out

The finisher took the EVM's result from the prediction, if the ordered entry had the same inputs and block, and built the outcome from it with the hosts' own code: [the patch](patches/reused-predictions.patch).
With a check that ran every such entry as well, the simulation's usual seeds found no other digest.

**Reuse by itself,** on a busy Xeon with four cores, in three alternating runs of `dynamic`: 85 to 90 µs of CPU with it, and 95 to 100 without. It applied to 82% of `dynamic`'s entries, and to nearly all of `peak`'s that were not replayed.

**It is out because whatever runs before ordering is a prediction, and never a receipt.** With reuse, a receipt was right only if the comparison named everything that a run can depend on, and if all code that edits a prediction remembered to withdraw it.
Hosts would have found a slip only after the client had its receipt. We saw no wrong answer. Every receipt again comes from a run of the ordered entry, on the finisher's workers.

**Every figure for the new lane on this page, and the lane's figures in [slices](slices.md), include reuse,** as does any network's figure that was measured while it was in. They were not taken again.
Without it each transaction that is not replayed costs one more run, off the loops. So CPU is higher than the table says, and rates are lower where cores are short.

## What failed

**We guessed that the bookkeeping would fit in 10 µs.** It takes 22 for each of the lane's transactions. At 400 groups, on slower virtual machines, it took about 40, and held `peak` to 33,000 tx/s while the workers were 27% busy.
No function has a tenth of that time for itself. The loop meets each job six times, and each time touches memory that another core wrote or that has left its cache.
After that run, and before the table above, decoding began to leave out witnesses that the cells have, workers to fill in the claims, and the lane to skip updates of its own entries. Those were not timed apart.

**Prefetching** the memory of sixteen jobs at a time ([the patch](patches/lane-prefetch.patch)) took 8% off the loop on a busy Xeon, and nothing on the quiet machine: `peak` had 60,900–69,500 with it and 61,000–71,400 without. The table's figures were taken with it.

**Light jobs waited behind slow ones** in the first version, for up to 660 ms in scripted tests with six workers. Now a worker gives back all that it has after a slow run, no job boards behind a slow client's, and the loop runs light jobs if all workers have slow ones. The longest such wait is 250 ms.

## What is next

Divide the bookkeeping: senders, the queue and reports need no cell, and could have a loop of their own. Give read-only keys no use at all. Several lane nodes were not built.

## Tests that changed

- The scripted lanes of `gateway/txpool` now have three workers, as real ones do. That found [bug 354](bug-354-an-adopters-copy-forgot-reservations.md).
- `TestAClientWithManyFlowsGetsNoMoreOfTheLane` has one worker, and its old limit. With three, the client with one key had a whole worker, and the other client the idle rest.
- The tests of late runs have as many workers as they had cores, and their old limits. The count of a starved lane's runs includes the workers'.
- The planted bugs "a lane's cell is never dropped", "a predicted input passes for its witness" and `wrongPredictions` are planted in the new code. Two are new.

## Review

A second engineer read the lane, and ran it on six cores of an overloaded machine. No answer was wrong. **One failure of L3 is open.**

- **Only read:** `use.go` with witnesses ahead of placements, `ownEnds`, and that every job has something to wake it. An early witness can spoil predictions until the placement is heard. `ownEnds` also skips the write of a sender's first nonce, which no use carries. Both can cost only time.
- **Fairness.** With one worker, the test of many flows no longer showed a real lane. `TestAClientWithManyFlowsGetsOnlyTheWorkersThatAnotherCannotUse` has three. In a longer run of it, the client with one key got 7,664 receipts alone, and 7,687 beside the other's 12,467.
- **Faults.** `peak` at 2,500 tx/s, with the lane killed and then paused: all 74,852 receipts were right, and the longest wait was 2.1 s. The race detector found nothing in three of `lab/lanestage`'s workloads.
- **The scenario `lanes`** passed with seed 1, and broke L3 with seed 4601: four sends waited up to 3.8 s, while the lane was cut off from the gateways. Three had run by then, but one gateway answered them 2.5 to 3 s after the others. We did not find why.
  The first release passed that seed, with 1.2 s, while the machine's load was falling. Each is one run, so this may be a regression.
- **A wrong guess.** In another, starved run of that seed, workers threw away 64% of their runs. We suspected that a sender's later nonces go on boarding behind one that has stepped aside. Stopping that saved at most 2% of the runs in scripted tests, and was not kept.
- **The simulation's seed 200570 fails for lack of progress, and is not mended.** One sender's chain goes on at about 30 nonces a second. Its creations are predicted to succeed, but fail with all their gas, and so void the attempts behind them.
  That looks like a quota which may not deploy, of which predictions know nothing. We did not confirm it.
- **Not explained:** a starved run of the scenario `thin` made 434,000 offers for 16,000 transactions, and left sends unanswered.
