# Bug 217: a wait for a settlement gave up while its writer waited for hosts

It cost time, and no answer was wrong or missing.

## How it showed

A run of 10,000 simulated seeds found it. Seed 9888 ended with "lane-0 has had 1 time-outs, without a fault or a heavy run".

## Cause

That of [bug 128](bug-128-a-wait-for-a-write-gives-up.md), in the finisher. An entry of the lane's needed the output of a gateway's entry. That one's outcome had to come from hosts, which read the log in batches, and it took 65 ms.
The finisher waits for another node's settlement for twice `Overdue`, which follows only the round trip to the sequencers: here 53 ms. It could not tell a writer that waits for hosts from one whose node has died, so it gave up and asked hosts itself.
Those then have to collect the entry's inputs from group to group, and entries behind it at other nodes give up in turn.

## Fix

A finisher that asks hosts for an outcome tells the leader so (`noteDelay`), for that entry and for all of its own that wait for it. The leader passes that on with "not settled yet".
A finisher that hears it waits for 100 ms more, which is the longest that a healthy host leaves an entry unread, and says the same of its own entry. So it holds along a chain through any nodes, whatever sent its first link to hosts.
A writer of which nothing has been said is given up as soon as before. The word is only a hint: it changes no batch, and no outcome rests on it. The simulation's check is unchanged.

## Tests

`TestAWaitForASettlementAllowsForItsWritersHostsButNotForLong`, in `attempt/finish`, has a clock of its own, and fails without the fix. `lab/sim` keeps the seed as `TestAWaitForASettlementOutlastsAHostThatLags`, though any change gives it another run.

## Cost

- An entry behind one whose node dies while it waits for hosts, or whose hosts hang, goes to its own hosts 100 ms later.
- Each outcome that comes from hosts adds a position to a request, and on an idle node one request.
- **Format and protocol:** `SubmitRequest` and `Output` each have a new field, so Raft's records have changed. The golden files were recorded again.

## Attempts that failed

To wait 100 ms more for every writer would be simpler. It was not built, since everything behind a dead gateway's entry would wait for that too.

## Review
A tester checked that the system changed, and not the simulation: the commit adds one test to `lab/sim`, and touches nothing else there. With the extra 100 ms taken out, that seed and the exact test both fail.
Seeds 1 to 1,000 passed at `ec0cdc6`. Only read: the hint reaches no batch and no snapshot, and the extra wait counts from the entry's placing, so repeated hints can't add up. The bug itself was not staged on real processes.
