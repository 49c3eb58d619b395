# Bug 32: a group that came back said that it was ready, and stood still

## How it showed
In the check of the promises, with `-scenario history -seed 2`: after an outage longer than the retention, all three hosts answered `/readyz` with 200, and stayed at one position for 10 to 38 s.

## Cause
There were three.
- Reads at the retention's edge had other groups recompute the absent group's entries. A recomputation that needed a pruned entry stayed in the graph for ever.
  A returning host that asked for that position was attached to it, and told "not ready" instead of "pruned". It asked for as long as the group answered pings.
- Relays withheld the settlements of spared entries, so the returning hosts recomputed a busy chain link by link. That is [bug 31](bug-31-a-group-returns-after-the-retention.md).
- A host was ready as soon as it had *heard* the log's end, whether or not it had run anything.

## Fix
- `engine.pruned`, in `host/engine/fetch.go`, is the one place for an entry that the relays have pruned. A caller who wants its outcome is told "pruned". Tasks that need it get their settlements, or else its outcome from history.
  If neither helps, `Graph.Abandon` drops the recomputations that wait for it, and their callers are answered.
- One of the group's own entries can't be dropped. It tries every way again each second, and the host says `down: its entry at position … lacks an input`.
- Only a request for a recomputation waits for one. Others get the disk's answer. A task that has its settlement no longer waits for a recomputation either.
- A host is ready only once it has run the entries up to the end of the log as it first heard it (`host/engine/ready.go`).
- Each request for entries has a deadline, and an entry that nobody waits for is no longer fetched.

## Tests
`TestARecomputationThatCannotFinishFails`, `TestAHostThatLacksAnInputIsNotReadyUntilItGetsIt` and `TestHistoryGivesAHostWhatAnEntryWrote`, in `internal/host`.

The scenario that showed it was run to its end four times with the fix: three times with seed 2, and once with seed 1. L5 was kept in three. In the other, one send took 5.4 s and one 5.5 s, just after the group's return, which broke P5 and L5.
The hosts were level with the log then, and the gateways were working off the transactions that had been parked, on four busy cores.

## Cost
A host with a backlog is ready later than before, though it answers as soon as before. History nodes answer `Await` with `StatePart` by running the entry, four at a time for each host that asks. Speed was not measured.

## Attempts that failed
The reviewer who found it tried only the change to `await`. The group still took about 10 s, because of the missing settlements.

## Review
A reviewer ran that scenario three more times on four cores, to see whether the system is at fault for that wait. All points to a lack of cores.
- The longest waits after the return were 3.5, 3.3 and 8.3 s. In the last run the cores were sampled. The 25 nodes and the clients took 76 to 79% of them *before* the group returned, and 100% for the nine seconds after it.
  About 5,400 parked transactions had to be run then, and cheap reads that needed no group were slow too.
- With `-scale 0.5` the cores were full for one second, and the longest wait was 1.2 s.
- A tester of the reads saw P5 and L5 broken too, on four shared cores. In that record the parked transactions drained at about 350 a second, and even `weft_position` took a quarter of a second.

No pacing could meet the check's bounds there: with a fifth of four cores to spare, either the parked transactions wait for too long or the new ones do. The bounds stay as they are. That scenario seems to need more than four cores, but it was not run on more.
The system's share is that a gateway releases at least 64 parked transactions in each round, however busy the nodes are, so new ones slow down with them.
In one of the runs a poll of a filter was also told to try again, since another poll of it took 2.3 s.

## Unrelated calls after a group's return
On the scripted network, where no node shares a core with another, they waited 18 ms at most while 8,000 parked transactions were released. So the seconds that were seen on four shared cores are probably [bug 302](bug-302-waits-on-too-few-cores.md). They were not traced.
