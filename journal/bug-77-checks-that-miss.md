# Bug 77: a planted bug was not caught, and two tests of the pool skip

## How it showed

With the check of `exposure` taken out of `refuse`, no simulated seed reported that a refused transaction had run.

## Cause

That needs a submission whose unanswered copy is applied after the gateway has given up on it. The simulation reported such copies, but hardly ever applied one that late.

## Fix

A new fault, in one seed of sixteen: for 200 ms the log is full, and a copy of each request with attempts reaches the leader 250 ms late. Other seeds are as they were.

## Tests

`WEFT_PLANTED=1 go test ./lab/sim -run PlantedBugs/an_unanswered`: seed 3 now reports it. `TestSeeds` demands that the fault is reached.

`TestABacklogDoesNotSwampTheHosts` and `TestSlowWritersOfABusyKeyGoLast` have their first bounds again, and can't skip. See below.

## Review

The two tests of the pool still skipped. A reviewer mended what they showed, with their workloads unchanged.

- **A backlog swamped its group.** All parked transactions were released at once when it returned. They now go in rounds (`releaseParked`, in `gateway/txpool/groups.go`). Each begins once the group has given a witness
  as of the log's end. Rounds double while that is quick, and halve while it is not, and there are 100 at most. A new call's usual wait fell from 2 s to 3 ms, against a bound of 300 ms. The test now also demands that the backlog is gone in time.
- **A light call waited for several slow runs,** since it needs the lane's loop three times. While light runs come too, a client whose runs are slow is now passed over after each (`pace`, in `lane/serial/client.go`).
  The usual wait fell from 20 ms to 11 ms, against a bound of 13 ms. A pause of only the run's own length was too short: it gave 19 ms.

## Cost

A backlog of over 64 takes a round trip to its group for each round. A real host gives a witness of a quiet key as soon as it has taken the entries in, so there the rounds slow down later than in the test.
Beside light transactions, one client's runs of 3 to 10 ms get a third of the lane, and longer ones are each followed by 20 ms. Neither was measured on real processes. No format changes.
