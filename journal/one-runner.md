# One replica of each group runs an entry

Replicas now [share the runs](shared-runs.md). Lineages and the wait for settlements, which this page describes, are gone: see [two runs before a stored result](two-runs-at-hosts.md).

## The problem
On a saturated machine hosts took 371 of a transaction's 900 µs: the EVM 154, the store 72, receiving and decoding 47, sockets and the scheduler 40, and building outcomes 36.
All three replicas of each participant received, decoded and ran every entry. The floor is about 70 µs: one checking run in each participant, and three writes.

## The design
One replica, the **runner**, follows the log as all did before. It encodes each result once, beside the run, in the form that stores keep. A result is **confirmed** if the entry's settlement
comes from a finisher's own run, and has the same inputs, receipt, writes and digest. The runner's outbox gives out only those, in stretches that are compressed once for all replicas.

Another replica makes two calls for each page:
1. `Confirmed`, at the runner, gives the results.
2. `Follow`, at a relay, lists those positions, and gets all the group's *other* entries up to the page's end. Usually there are none. The replica runs them, compares and objects as before.

So the runner is believed in nothing but confirmed results. The relay still says which entries the group has, and checks that both hosts' proofs are of its log. It still hears each replica's durable position, and tells it the placements and what is sealed.
A gap needs no code of its own: if the outbox lacks a stretch, as after a change of runner, the relay simply gives those entries.

| What could go wrong | What stops it |
|---|---|
| The finisher is wrong | The runner's result differs, so all three run the entry, and two object. The other two ignore that settlement's inputs, and collect their own: they have not run the writers, and would else outvote a runner that is right |
| The runner is wrong | Its result is not confirmed. The others run the entry, and the audit outvotes the runner |
| A finisher has taken the runner's wrong answer, and built on it. Later results are then "confirmed", yet stem from one computation | Each result comes with the runner's **lineage**, a sum of all its earlier results' digests. It counts only once the replica has finished all earlier entries, with the same lineage. Otherwise the replica starts again from its store, holds a vote, and avoids that runner for 30 s |
| The runner is wrong in what `Writes` and `Receipt` leave out, such as the growth | Settlements now carry the outcome's whole digest |
| A reader waits for an entry that the runner has yet to confirm | The replica gets the entries from a relay, as before, and *defers* them. It runs only what somebody waits for. So no answer depends on the runner |
| The runner dies, hangs, or stops hearing the log | The request fails at once, or after 0.6 s (1.3 s in an idle group). The replica runs the entries until a better choice answers a probe |
| The runner is a second behind | It says so, and all rank it last for 10 s. If all lag, the usual order holds again, so an overload never triples the runs |

The usual runner is a host that its zone asks first for witnesses, since that keeps up with the log anyway. Zones share the groups. Each other replica has the role for 3 s in every 5 minutes.

## Results
**All figures are from four cores of a busy machine,** whose speed drifted by a quarter during the series. So compare within each round of three. None is from a quiet machine.
"Before" is `bfb1ad52`, and the others are that commit with only this page's changes. Every receipt was checked.
```sh
weft bench --start weft --rtt 2ms --lanes 1 --gateways 1 --workload hot-pool --seed 1 --senders 20000 --old-slots 60000 --rate 4000 --duration 7s --window 2000
weft bench --start weft --rtt 2ms --lanes 1 --gateways 1 --workload hot-pool --seed 1 --senders 5000 --groups 25 --rate 625 --calls 100 --duration 8s
```

| Saturated, 8 groups; for each transaction | Before | Results from the runner | Slices from the log |
|---|---|---|---|
| Carried, tx/s | 2,444; 2,736; 3,474 | 3,073; 3,689; 4,211 | 3,104; 4,253; 3,932 |
| Hosts' µs | 546; 517; 441 | **331; 274; 256** | 306; 233; 258 |
| Sequencers' and their relays' µs | 331; 296; 234 | 283; 240; 213 | 297; 221; 250 |
| The gateway's µs, which shows the drift | 322; 301; 249 | 305; 259; 245 | 291; 230; 262 |
| Bytes that sequencers and their relays send | 4,650 | 2,960 | 3,970 |
| Bytes that hosts send; the most by one | 120; 20 | 980; 275 | 180; 30 |
| Bytes that the lane sends | 1,180 | 1,250 | 1,560 |

So hosts cost 39 to 47% less. Each of the other two replicas ran 3% of its group's entries.

| 25 groups, at the rate for each of 200 groups at 5,000 tx/s, and with calls | Before | After |
|---|---|---|
| Hosts' µs | 2,240; 2,287; 2,274 | 1,816; 1,721; 1,814 |
| A receipt's p50, and p99, ms | 15; 21; 23, and 78; 176; 140 | 17; 16; 18, and 67; 77; 70 |
| An `eth_call`'s | 9; 12; 13, and 46; 93; 80 | 11; 10; 11, and 35; 35; 54 |

Quiet hosts cost a fifth less, and **the target of a third is missed.** What is left is mostly wake-ups and sockets. A tenth of the other replicas' time goes into saving the node's proof every second.

### The other way: slices from the log
In [the prototype](patches/slices-from-the-log.patch) settlements carry the logs, a relay builds each group's results, and the runner tells only which are confirmed. Run `go generate` in `model/entry` and `model/protocol` after applying it. It leaves out archives and moves.

Its CPU time is the same within the noise: hosts save a little, and relays pay for it. It takes 800 bytes from the hosts, which are many, and gives 1,000 to the sequencers and relays and 300 to the lane, which are few and near their budgets. That decided it.
Slices also still need the runner's word, or a wrong finisher would reach the stores. They would win if a runner's socket were full, but a payment's result is about 125 bytes for each replica.

### The smaller changes
`go test ./internal/host/... -run '^$' -bench BusyGroup -benchtime 400000x` feeds one group payments of a very cheap token. These are single runs, added up, in µs for each entry.

| Step | The runner's CPU | Its storing loop | Another replica's CPU | Its storing loop |
|---|---|---|---|---|
| One runner | 31.6 | 8.4 | 10.1 | 5.0 |
| Settled entries run at once, in batches, with their checksums made beside the run | 27.8 | 7.7 | 10.6 | 5.8 |
| The store hashes a key once, and reuses its packs' buffer | 25.9 | 6.4 | 10.2 | 4.8 |

- **Entries run side by side.** An entry used to wait for this host's runs of its writers, so a pool's swaps shared one core. It now runs on its settlement's inputs, and is final once those runs bear them out. Otherwise it runs again. The spinning lock and the code that kept a chain on one goroutine are gone.
- Not measured by themselves: the compact encoding of results, dropping an entry from memory once it is stored, and putting a quiet host's timers on one beat.
- The runner's receiving loop took 5.4 to 7.8 µs here, with its waits for the lock and for a core.

**At 400 groups,** one run of `peak` at 33,000 tx/s on slower virtual machines had the busiest host's loops at 10 µs (receiving) and 8 (storing) for each transaction, so **the budget of 6 is missed there.** That host sent 536 bytes. Hosts together took 891 µs.
In profiles of 36 of those hosts, the EVM took 24% and **Pebble's look-ups for witnesses 12%.** The store's cache of keys holds only 32,768, and a spill drops the keys that were just written. That is the next thing to mend.
After it: each replica compresses again what it has just decompressed, about 4%, and the graph and the comparer each keep a map by position.

## A host that answered before it was outvoted
`TestAnOutvotedHostRebuilds` once failed on a starved machine. That run was not repeated, but the product had a gap that explains it. A host that starts asked its replicas again if they were slow, but not if they answered at once from stores that were *behind* its own.
It now waits up to 2.5 s for replicas that are following the log. `TestAHostWaitsForReplicasThatAreBehindBeforeItAnswers` pins that. Replicas that are further behind remain a limit, like replicas that are down.

## Wrong guesses, and slips
- **The first version confirmed almost nothing, and passed its checks.** A finisher's claims have no groups, and the digest covered those. Only counts in the simulation showed it. Watch `weft_host_accepted_total`.
- The first plan passed the log's end, the proofs and the durable position through the runner. That would have let one runner carry a fork's wrong side to all replicas, or drop an entry unseen.
- Replicas asked a relay only when the runner had got further, so on an idle log they stopped being ready.
- In the scenario `lost-zone`, two surviving replicas stopped being ready as the zone returned. By reading, a returning host took the role back before it had run its backlog. It now refuses until it is ready, and a replica polls a runner that is behind it more often. That this was the cause has not been shown.
- Running ahead lets an entry become final in the middle of another step. The simulation found three crashes from that, and a wrong lineage after the role had come back. After the three, 1,999 of 2,000 seeds passed. The other had one host in each group, and a receipt that was a second late.

## A replica believes the runner in nothing
At first a replica stored whatever the runner had encoded. The runner compared its outcome with the settlement, but nothing checked the encoding, or what a result copies from its entry: the hash, the block, the payer, the groups and what a move mirrors.
So one machine's fault could reach all three stores, which widened [bug 177](bug-177-a-node-that-computes-wrongly.md).

| Option | Why it was not chosen |
|---|---|
| Each replica fetches the entry and the settlement, and builds the result from those and the whole outcome | The simplest. But relays would again send, and replicas decode, all that the design had saved: see "slices from the log" above |
| The relay sends only the record, the payer and the digest of each entry | About 100 bytes a result, from the nodes that are nearest their budgets |
| **The replica sends a checksum, and the relay compares it** | Chosen: about 15 bytes to the relay, and one back |

The runner now sends the whole outcome. The replica works out its digest, checks each change's and event's group against the placement, and sums up the digest, the record and the payer (`runner/told.go`).
The relay works out the same sum from the packed entry and its settlement, and leaves out only the entries that match. All others come as usual, and are run. So are entries with moves, a page that the relay must read from its disk, and a page for which the replica lacked a placement.

In three alternating runs of `BenchmarkBusyGroup` on busy cores, a replica took 6.0, 8.0 and 7.4 µs an entry without the digest and the groups' check, and 7.1, 8.0 and 7.7 with them.
That benchmark has one group and no relay. So neither the relay's sums nor the second encoding of an outcome that several groups share has been measured.

`TestReplicasStoreNothingThatOnlyTheRunnersCopyOfAnEntrySays` has a runner whose entries arrive altered. `TestAReplicaKeepsNoResultThatDiffersFromTheLog` spoils each field in turn.

Two faults showed only once this design met the fixes that had been made meanwhile:
- **A runner with a damaged store found no replica to copy,** but by chance. A stand-in must have all that the damaged store has synced, and a runner's replicas are always a little behind it. A test that had taken 11 s on the fake clock took 70, and passed. The host now urges its replicas to that position first, and it takes 13.
- **A stranded archive host refused gathered reads,** though it answers single ones. A busy gateway would have gathered them again until they timed out. This was found by reading.

The host's tests also pass with the role moving every few seconds, which was tried once by shortening the rota's round to 12 s.

## What it gives up
- **Three computations became two.** A result on which a finisher and a runner agree wrongly is stored by all.
- A replica that runs an entry for a waiting reader has seldom run its writers, so it takes the settlement's inputs more often than before. It checks them before it stores the result: see the review below.
- A host that is catching up still took a replica's stored results, confirmed or not. That was [bug 361](bug-361-a-replica-copied-unconfirmed-results.md).

**A test that was replaced,** for a reviewer to check: `schedule/testdata/settlement` had an entry wait for its writer before it ran. It now has the entry run, stay unseen, and run again on the host's own value.

## Review
### A wrong finisher could stop a group
A replica runs an entry early for a waiting reader, on the settlement's inputs, and has seldom run the writers. It then *stored* that result, even when the writers turned out to have left other values.
So what only a wrong finisher had computed reached two stores. The simulation can't show this: its wrong finisher spoils only checksums. Nor can `TestPlantedWrongRuns`, which spoils only the gas.

On real processes, a lane was built to write a wrong value into one counter at 39 positions, while both storing replicas were read 20 positions behind the log's end.

| | What happened |
|---|---|
| Before, in one run | The runner, which was right, was put in quarantine. The other two differed from each other and stopped answering, so the group was down |
| After, in four runs | Only the lane was put in quarantine. No store met a contradiction, and no host was outvoted |
| After, with the runner wrong in place of the lane, in four runs | Only the runner was outvoted. Each other replica counted one contradiction, which was not traced |

Now a task's inputs are compared with its writers' results just before it is stored. If they differ it runs again, and so does whatever was built on it (`schedule/recheck.go`, and the transcript `early-run`).
The reader may already have had the wrong answer. A writer is remembered for half a second to a second, as a host's own runs always were. The cost was not measured.
Another way was to start a new engine that doubts all settlements. That loses what the comparer knows of where a difference began, and so could blame a finisher that only built on it.

### Two smaller faults
- **A host that returned took the role as soon as it heard the log's end,** and its replicas stopped running while it still had its backlog. It now refuses until it has caught up. This may explain a failure of `lost-zone`, but that was not shown.
- **A replica that got only results never learnt that the rules had switched,** so it did not refuse callers that lack them. A page now names its rules.

### The simulation's findings
The crashes and the wrong lineage of seed 22 were mended in the product, and no check was loosened. The replaced transcript is as strict. One change to the simulation keeps a faulty host from answering old requests, as that fault's definition says.
One check was too loose from the start: after any wrong runner, it excused a difference in every group. It now needs an earlier wrong run in the same group.
Before this review's changes, 1,499 of 1,500 new seeds passed. Seed 100615 failed on a gateway's room for waiting transactions.
After them, 999 of 1,000 passed. In seed 200570, with a bot that sends more than the sequencer takes, a gateway still had work at its lane 20 s after the last fault. Its cause was not found.
The scenarios `replace`, `lost-zone` and `shuttle` (seed 31), and `ranges`, `disks` and `upgrade` (seed 32), then passed on a busy machine, at half their load.

### Only read, or not shown
- Owners, credits and entries of rules 1 were only read. A settlement of the first release has no digest, so all replicas run its entry.
- A wrong guess: a runner that stalls or hangs seemed able to make a quiet group's replicas refuse witnesses. They refused none of several thousand. By the constants, the margin is only 0.2 s.
- A replica that falls a second behind its runner's pages catches up from a replica's store, and so takes unconfirmed results.
