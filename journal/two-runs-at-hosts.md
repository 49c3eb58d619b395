# Two runs before a stored result

**Problem.** A host stored and told whatever it had computed, and compared afterwards. So a wrong run gave wrong values for about 4 s, or for as long as its replicas were away ([bug 177](bug-177-a-node-that-computes-wrongly.md)).
Each way in which that could spread had got a mechanism of its own.

**Decision.** A task in the schedule gets its `Outcome` only once it is agreed (`host/schedule/agree.go`). Reads, witnesses, answers to other groups, the store and so snapshots all read that one field.

| The host's run | Counts when |
|---|---|
| has an agreed settlement, as a rule | the digests are equal. That costs one comparison |
| has a settlement of earlier rules | its checksums of the receipt, writes and code are equal, and its runner is on another machine. Those do not cover the growth. The host prefers its own outcomes to such a settlement's inputs |
| has none, and somebody waits or 3 s have passed | a forerunner or any other node has the same checksum. That is the finishers' `agreement.Panel`, driven by `remote.Referee` |
| differs | two other runs agree. The host stores their outcome, and tells the leader of its own fault |
| ran no EVM: a step of a move, or an attempt after a void | at once |

History already sealed nothing that differed from a settlement's receipt. Now it compares the digest too, and keeps that in the record, for 8 bytes.
A record has no writes, so history and a restore run it again for a host. The digest is the second run for that. History has records without one run by another node. A restore has no other node, and checks only their receipts, as before.

## Choices
- **No run takes an input that is not agreed.** A finisher runs ahead, and must run again what was built on a wrong outcome. A host could too. But with settlements its entries already run side by side, and without them it is a fallback. So there each link pays a round trip to another node, and nothing is ever run twice.
- **Two against two.** A node that makes a second run is given the host's copy of the entry. If that has gone bad, the two agree against an agreed settlement. Never to overrule a settlement would stop a group for good after one fault that two machines share. So the engine ends, and the next reads the log again. At first a second difference was enough for the host to go by its own side. But the bad copy may be the relay's, and `TestAHostWhoseRelayHasABadCopyOfAnEntryReadsAnothers` showed a wrong result stored. Now each relay must have been left out of one reading (`host/engine/doubts.go`). That costs an engine's restart for each relay, and waits while the only other relay is down.
  A host that does overrule objects to both of the settlement's nodes. Two processes of one machine never overrule.
- **A relay sums each entry's record and payer.** No outcome depends on them, so no second run checked them, and the block's hash in the record is a Keccak of the host's own. A host compares that sum with the result that it is about to store, and on a difference reads the log again. It costs five bytes and one xxhash at each end. To have a relay match results afterwards, as for replicas, would put a round trip before each store.
- **The leader spares the last ready node of a job.** It first spared only a group's last *listed* host, and a host did not report itself unless a replica answered. But an empty or stranded replica answers too, and others who object did not ask. Now the leader asks the suspect's peers whether they are ready, also for gateways and history (`TestAGroupsLastReadyHostIsSpared`, which failed before). A spared node's wrong runs only cost time.
- **Replicas do not hurry an entry that their runner has.** They used to, since the runner had waited 1.5 s for the settlement. Now a runner gives a result as soon as it is stored, so they wait for the settlement like the runner.
- **Earlier rules' settlements count.** To have other nodes run every entry for every replica would multiply the work of a network that is between its restart and its switch of rules.

## Cost
A healthy network hardly ever asks other nodes. At 500 swaps a second of `hot-pool` on two groups, the six hosts ran some 14,200 entries, and had 2 of those run elsewhere.

`BenchmarkBusyGroup`, in µs for each of 100,000 entries, in two alternating runs on four cores of a very busy machine:

| The runner's | Before | After |
|---|---|---|
| CPU | 19.5, 21.9 | 18.4, 15.6 |
| Receiving loop | 7.7, 8.0 | 2.6, 2.9 |
| Storing loop | 7.0, 5.7 | 5.4, 4.1 |

Not measured: many groups whose settlements are all late, and heavy entries without forerunners, for which a host's answer now waits for a second run in series.

## What was deleted
The comparer and its blame, hosts' standing objections and the leader's count of them, the samples between groups, checked and copied positions with the method `Checked`, abstaining from votes, the second engine and its four reasons,
the runs on a settlement's inputs that were checked and repeated later, lineages, and the outbox's wait for settlements. The alert `WeftSettlementsMissed` went with them.

The replicas' tallies stay, for what goes bad after the match. So does one watermark in the store, `Checks.Through`, since a restore must know which results of an earlier release to run again.

**What that lost, and what came back.** A lone host no longer ran its newest results again as it started, and two tied hosts waited for the third. Both now compare their newest results with the log (`host/recheck.go`).
That needs no second engine, since an agreed settlement has the receipt's checksum and every written value. A refuted store answers nothing, and is given up once the log or history can build another.
It does not find a result that is missing, wrong code, or an earlier release's wrong result, whose settlement had one run too: [bug 565](bug-565-what-two-runs-do-not-catch.md).

**What stays open.** A wrong source, its forced copy and a right host all stop, unless the log refutes the first two. If both replicas had to copy, the result counts as checked. No test has an outrun copy, or a real store of version 3 with `Copied`.
A spared host's every wrong run costs the leader a round of `Health`. A settlement that comes after a ruling is not compared.

## Tests
`TestAHostThatComputesWronglyStoresAndTellsNothingWrongAndIsStopped` and `TestALoneHostThatRepeatsItsFaultGoesOnAndGivesNoWrongValue`, in `internal/host`; `TestAHistoryNodeThatRunsWronglyGivesNoHostAWrongValue`, in `internal/ops/roles`;
`TestAWrongRunOfAHostIsNeitherStoredNorTold` and two planted bugs, in `lab/sim`, which has no history node; and `TestPlantedWrongRuns`, on real processes.
