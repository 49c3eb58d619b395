# Bug 77: a planted bug was not caught, and two tests of the pool skip

Partly fixed: the two tests still skip.

## How it showed

With the check of `exposure` taken out of `refuse`, no simulated seed reported that a refused transaction had run.

## Cause

That needs a submission whose unanswered copy is applied after the gateway has given up on it. The simulation reported such copies, but hardly ever applied one that late.

## Fix

A new fault, in one seed of sixteen: for 200 ms the log is full, and a copy of each request with attempts reaches the leader 250 ms late. Other seeds are as they were.

## Tests

`WEFT_PLANTED=1 go test ./lab/sim -run PlantedBugs/an_unanswered`: seed 3 now reports it. `TestSeeds` demands that the fault is reached.

## What is left

`TestABacklogDoesNotSwampTheHosts` and `TestSlowWritersOfABusyKeyGoLast` still skip. Both are bounds on a usual wait, 300 ms and 13 ms. Neither was attempted. See [the pool's tests](testing-the-pool.md).

## Cost

None in the product.
