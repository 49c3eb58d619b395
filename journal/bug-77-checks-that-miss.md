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

A tester then compared real processes with the build before this round's fixes (`5f19178`), with 3 groups on four cores of a busy machine and `--rtt 2ms`. Each is one run, so only a stall would show. None failed a transaction.

| Load | Now | Before |
|---|---|---|
| `hot-pool`, 1,500 tx/s: p99 | 86 ms | 100 ms |
| `steady`, 1,500 tx/s: p99 | 58 ms | 92 ms |
| `dynamic`, 600 tx/s: p99 | 83 ms | 40 ms |
| `market`, 800 tx/s: p99 | 173 ms | 198 ms |
| A group is paused for 10 s under 1,000 tx/s of `hot-pool`: its backlog is gone after | 2.8 s; 2.5 s with [the brake](bug-68-calls-that-need-no-witness.md) | 2.8 s |
| The others' worst p99 during that pause, and after it | 40 and 545 ms; 55 and 483 ms | 45 and 512 ms |

So on real hosts the rounds neither slow a backlog down nor spare the others. All 13 planted bugs of the simulation were caught.
Seeds 1 to 10,000 passed, seed 144 among them: the first 4,797 just before the fix of bug 103 and the last change for bug 60, and the rest with those. Seeds 1 to 4,455 had also passed before the brake and the scouts.

**One seed fails.** Seeds 1 to 4,109 were then run again at `d3b9ff4`, and seed 2864 reported a time-out without a fault. A job waited for a write under way, and gave up after 52 ms; the lane's attempts that were then in the log had their outcomes 2 ms later.
The first of them was void, and seems to have had its outcome from a host that was resting. No answer was wrong or missing. That is [bug 128](bug-128-a-wait-for-a-write-gives-up.md), which has since been fixed.

## Cost

A backlog of over 64 takes a round trip to its group for each round. A real host gives a witness of a quiet key as soon as it has taken the entries in, so there the rounds slow down later than in the test.
Beside light transactions, one client's runs of 3 to 10 ms get a third of the lane, and longer ones are each followed by 20 ms. Neither was measured on real processes. No format changes.
