# Bug 60: a burst of dear calls that read `block.number` stopped the lane

## How it showed

Four clients sent 200 calls of 13 ms each, once. The lane finished 8 transactions in the next 40 s, and no mint of another client. Seed 144 of the simulation was a mild case.

## Cause

When the first unsent attempt had missed its block, a walk ran every late one again, for a block at most 60 ms after the walk began. A walk of more than 160 ms
always ended too late. The same step then added another batch, so the next walk was longer.

The exact test for this showed a second cause, which needs no block. A batch takes up to 96 jobs from the fair queue, and puts back those that it has had no time for.
Taking them had moved the queue's virtual time on, so a client whose job was put back lost its place. Behind dear jobs, a light one was put back for as long as the burst lasted: over 5 s.

## Fix

- A walk runs unsent attempts again for about 25 ms. Any others that no longer stand go back to the queue, where they take turns and can use all cores. This holds for every walk, whatever caused it.
- Late attempts aim at a block past the time that the walk will take, and that step adds no new work. Each is charged to its own client.
- A batch that has run for long repeats no run on the loop: a job whose run ahead does not stand goes back too.
- `fair.Queue.PopAhead` takes a job without moving the virtual time, and a job that is put back is refunded. So its client stands where it stood.

## Tests

- `TestABurstOfDearCallsThatReadTheBlockPassesTheLane`, in `gateway/txpool`, is exact: on a fake clock the whole burst is in the lane's queue at once, and turns dear only there.
  It has 1, 6 and 32 cores, runs of 13 to 80 ms, and both `NUMBER` and `TIMESTAMP`. Eleven of its twelve cases fail without the fix.
- `TestBurstThatReadsTheBlockEndsWhileTheLoadGoesOn`, in `lab/sim`. Its cases in the lane fail without the fix. Seed 144 passes, with the seeds' traffic unchanged.
- The reviewers' `TestCallsThatReadTheBlockDoNotStopTheLane` and, on real processes, `TestCallsThatReadTheBlockDoNotStopARealLane`. The last depends on timing, and can pass without the fix.

## Cost

After a wrong guess early in a long chain, the attempts beyond 25 ms of runs pass through the queue again, and their nonces with them. Not measured on real processes. No format changes.

A walk still follows all attempts that have been sent, and those runs have no bound but the number in flight.

## Attempts that failed

With only the bounded walk the burst ended, but another client's mint waited for up to 6 s. That was the second cause.

## Review

A reviewer ran random bursts of 120 calls on the scripted network: runs of 5 to 120 ms, 1 to 30 clients, 1 and 6 cores, slots that follow the block, chains of nonces, and a log up to 60 ms away. All drained, in under four times their runs' length.
Beside 30 clients, a client that needs more than its 31st of the lane waits for the burst, as its share demands.

**In 6 of the first 80, one call was refused** with "the keys that this transaction uses keep changing", though they did not. Its hold ended once it had its attempt. While that waited
for its block, another call's long run began, and made it late, in all eight holds. A job that has missed three blocks is now held until its attempt is sent, which adds up to 60 ms to such a hold.
None of 200 bursts then had a refusal. `TestACallThatKeepsMissingItsBlockIsNotRefusedForMovingKeys` fails without this.

A tester ran the reproducer on real processes that had one or two cores in all, and the lane did not recover. The chief cause was [bug 103](bug-103-repeated-offers-are-run-again.md).
The other was waste: a run that takes longer than a block is always late, so each call was run 4.6 times before a hold placed it. Now a slow job that has made the same claims, with about the same gas, for two different blocks
names no block (`freeOfBlock`, in `lane/serial/chain.go`), and takes two runs. `TestABurstThatReadsTheBlockCostsAStarvedLaneFewRuns` fails without this.
**Cost:** if its claims follow the block after all, it is void once. If it stores the block's number, what the lane has built on that is run again.

Another tester tried `freeOfBlock` on real processes. Six clients sent 300 dear calls through two gateways to the lane. Each call checked a signature, read a slot that changes with every eighth block, stored the block's number,
and logged that and the last one stored. All ended, with one void, and every receipt's log agreed with its block and with the receipt before it.

## Still open on few cores
On three cores, `TestCallsThatReadTheBlockDoNotStopARealLane` failed 3 times of 5: the lane had not recovered after 45 s. That was not traced, and no fix was tried.
