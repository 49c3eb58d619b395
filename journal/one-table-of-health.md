# One table of health

## The problem
Each bug about a sick node added a detector, with timers of its own. They shared nothing: a host that had told one of them that it was stalled was healthy to the next.
None of them measured speed, so a leader or a lane with a twentieth of a core kept its role, and `weft status` said that all was well ([bug 244](bug-244-a-lane-that-keeps-stopping.md)).

| Detector | Timers | Callers | Bugs | Tests that pin it (`Test…`) | After the patch |
|---|---|---|---|---|---|
| `peers`: demotion and silence | 1 s, 75 ms, 60 ms for a handshake | `Ask`, `remote.Slots` | [hot chain](hot-chain.md), [cold hosts](cold-hosts.md) | `Ask`, `AnOpenQuestionReaches…` | **In the table** |
| `peers/suspicion.go`: pings | 50 ms and four fractions of it; 200 ms | outcomes, code, hosts' inputs, searches for events | 158, 179, 194 | `NoOutcomeWaitsForALeadThatIsSuspected`, `NotEveryOutcomeWaits…` | **Deleted** |
| `peers/hedges.go`: slack | 2 s, 1 s | the two above | | `OneLateAnswerIsNotTakenForOverload` | **In the table** |
| `peers/stall.go`, and the method `Stall` | 100 ms | outcomes, inputs | 149 | `NoOutcomeWaitsUntilAStalledLead…`, `NoInputWaitsUntil…` | **Deleted.** `host/engine/stalls.go` feeds the host's report |
| `host`: groups that are passed over | 25 ms poll, 1 s, 10 s | inputs | 36, 37 | `AChainOfInputsWaitsOnce…`, `ALeadDoesNotWaitForEver…` | **In the table.** The deadline of 1 s stays |
| `fetch`: hung groups | 500 ms, and a repeat each 25 ms | outcomes, through `Suspect` | 36, 37 | `AKeyIsNotHeldUpByAWriterWhoseGroup…` | **In the table.** The deadline stays |
| `order/lane.go`: fitful nodes | 150 ms, 1 s; 300 ms of silence | the lane's name | 244 | `fitful_lane_test.go`, `testdata/lane` | **Replaced by the meter.** Silence stays |
| `peers/outcome.go`: backlogs | 1 s, 250 ms | outcomes | 36 | `AGroupThatWorksThroughABacklog…` | Stays, as a deadline |
| `fetch`: suspected groups | 250 ms | the pool's parking, room and pace; the lane | 40, 185 | most of `txpool`'s tests of outages | Left |
| `txpool`: brakes | 500, 100 ms; 1, 3, 10 s; two for the rate | admission | 68, 120 | `brakes_test.go` | Left |
| `txpool`: roll call | 1 s | gaps in nonces | 150 | `txpool`'s tests of missing nonces | Left |
| `txpool`: the lane's link | 400, 600 ms; 1, 1.2, 2, 2, 4.6, 8 s | offers | 40, 185 | `links_test.go` | Left |
| `sequencer/handover/judge.go` | 3 s, and three of 1 s | hand-over, readiness | 38, 46, 81 | `fitness_test.go` | Left, and now also reads the table |
| `peers/hail.go` | 250 ms, 1.5 s | hand-over | 82 | `TheLeadGoesWhereMostGatewaysReach` | Left |
| `sequencer/handover/links.go` | 100, 250, 250 ms; 2, 5, 30 s | hand-over | 186, 215 | `slow_link_test.go` | Left |
| `consensus/slowlinks.go`, `rpc/arrival.go` | 3 s, 50 ms | elections | 172, 211, 253 | `ASlowLeaderIsBorne…` | Left |
| `chain/rebuild.go` | 750 ms, 5 s | searches for events | | `rebuilt_test.go` | Left; its pings are the table's |
| `gateway/hosts.go`; `peers/leader.go` | 1 s; 100, 15 ms | readiness; finding the leader | | `hosts_test.go`, `leader_test.go` | Left |

## The design
`platform/detector` has two step functions. It has no clock, goroutine or socket, and `lab/lint` holds it to that.

**The report.** Each write of replies begins with a frame of 17 bytes: the node's position, and its oldest wait. The wait counts only what the node's *own machine* holds up, and never a queue. Any other node would have the same queue, so to judge by it would send an overload round the network.

**The table** (`table.go`, driven by `peers/health.go`). `State` is the one function that judges.

| State | Evidence | Callers then |
|---|---|---|
| down | A ping is open for 50 ms, or has failed. A request has failed. The node has waited for 100 ms, and its position has not moved. For a group: a request is overdue, or another node says so | do without it |
| lagging | It has waited for 50 ms, or has lost a hedged request | ask it last, but give its work to no other group |

Evidence expires after a second. Time-outs stretch while live nodes answer pings slowly. A host is pinged only while somebody waits for its group and it has said nothing for 25 ms, so quiet nodes get no message.
A caller asks `IsDown` before it waits, and `Watch` or `AwaitDown` while it waits. It reports a missed deadline with `Overdue`.

**The meter** (`meter.go`) runs in sequencers, lanes and gateways, and not in hosts. It takes a sample every 10 ms, on a goroutine of its own. For each 100 ms it keeps the longest of three times: the write under way; how late a sample came; and the time for which the main loop had work, less the process's CPU time.
The node reports the median of the last 15. A role is handed over if that is 50 ms or more, and four times another node's. The leader has the followers' reports from their replies to heartbeats. Each `SubmitRequest` carries the figure too, so that the lane's name stays a function of the log.

## Results
All of these are measured. "Four cores" are four of a machine whose load average was 100 to 230, so those times are rough.

**Replacement,** on real processes and four cores, under calls of one counter. `scripts/slow.sh SlowLeaderOrLane` repeats the first three rows. The others are single runs of a test that was not kept. `weft status` named the node in every row.

| Fault | Calls a second | Before | Replaced after |
|---|---|---|---|
| The leader runs 5 ms in each 100 | 200 | not in 10 s | 0.87 and 0.85 s |
| The leader's syncs take 400 ms | 200 | not in 10 s | 0.78 and 0.87 s |
| The lane runs 5 ms in each 100 | 200 | not in 10 s | 0.86 s; 1.17 s with the rule of 300 ms below |
| The leader, or the lane, runs 1 ms in each 20 | 1,000 | not run | **4.9 s; 2.4 s** |
| The leader, or the lane, has `nice 19` beside three busy loops | 1,000 | not run | **4.2 s;** 1.9 s. The lane came back once |

So the target of 2 s is met for stops of 70 ms or more and for slow syncs, and missed for finer starvation at this load. There the meter read about 55 ms in three of the four cases, which is just over its limit.

**Cost.** The floor is one report for each write, with one clock reading at the caller, and that is what it takes. Three alternating runs each, on a quiet machine with 32 cores, gave these ranges. Only the bytes differ by more than the noise.

| | Before | After |
|---|---|---|
| Bytes of a call that has a write to itself; of one among 256 | 42; 42.0 | 59; 42.1 |
| CPU time of a call among 256, at both ends | 3.1 to 4.5 µs | 3.6 to 4.8 µs |
| `hot-pool` at 10,000 tx/s, with the pool's group paused for 3 s: others' worst p99 meanwhile | 19 to 25 ms | 19 to 24 ms |
| The same, afterwards | 221 to 373 ms | 197 to 230 ms |
| Hosts' CPU time for each transaction | 640 to 735 µs | 615 to 650 µs |
| 50,000 tx/s offered for 15 s, twice the ceiling: hand-overs; changes of the lane | 0; 0 | 0; 0 |

One of the patch's three overloaded runs had a second leader, without a hand-over. Its cause was not found.
```sh
go test ./internal/platform/peers -run '^$' -bench Ask
weft dev --groups 8 --gateways 2 --lanes 1 --rtt 2ms --dir D
weft bench --dir D --workload hot-pool --seed 1 --rate 10000 --duration 12s --split pool --event pause --at 4s --for 3s --verify=false
weft bench --dir D --workload hot-pool --seed 1 --rate 50000 --duration 15s --verify=false
```
On the table's own clock, a group of three is down 39 ms after the first look if it is dead, 63 ms if it is paused, 88 ms if it also has no connection yet, and 165 ms if it has just stalled (`go test -v ./internal/platform/detector`). Nothing was run with 1,200 hosts.

**Lines and timers.** The product *grows* by about 520 lines: `detector` has 371, `rpc` gains 54, `peers` loses 51, and the roles and the status gain the rest. About 300 of them judge speed, which nothing did before.
In the parts that were moved, eleven named durations became ten, of which three are the meter's. Six places that set a timer became four. The large savings are in the rows marked "Left", with about 35 durations.

**Tests that were run** and passed, before the last small change of `yieldIfSlow`: all of `platform/{detector,rpc,peers,health,node,loop,workers}`, `sequencer`, `sequencer/order`, `gateway/{txpool,submit,chain,dryrun}`, `attempt/...`, `lane`, `model/{protocol,stored}` and `lab/lint`; those of `gateway` about groups and hosts; and three slow tests of `lab/cases/disks`.
In `host`, all passed but `TestTheLastStoreOutlivesDamageThatACompactionMeets`. Its store was refused for a file of the wrong size, so the test seems to have written its damage past the end of a small file, before any patched code ran.
The patch was rebased afterwards: if a golden test fails, run `go generate` in `model/protocol` and record the golden files again. **Not run:** the race detector, the simulation's seeds, the other slow tests, and the other scenarios of the promises.

**The scenario `stutter` is not settled.** The machine was losing about half of its CPU time to its host. On four cores it failed twice with the patch, and passed once without it, each time with seconds in which the machine had no core to spare.
- The first run, beside two other suites on the same cores, collapsed: calls were still open 45 s after the load, which broke L5. S4, E5 and O1 were broken too. That probably follows from the open calls, but their details were not read. The leader handed over 16 times, 12 of them for its speed. Since then an heir must not be slow itself.
- In the second, sends waited for up to 9.8 s, which broke L1 and O4. The longest began between the two faults, when the machine stalled for 3 s.

A lane stays if the gateways are slow too, where the old rule did not compare times. That may matter on so busy a machine. **Run `go run ./lab/promises -scenario stutter` on a quiet machine first.**

**Tests that were replaced,** for a reviewer to check. `TestAGroupIsStalledOnlyIfNoHostSaysThatItWorks` is now `TestAGroupIsDownOnlyIfNoHostWorks` and `TestAShortWaitIsNoStandstill`, less its cases of a host without `Stall`. `TestOneLateAnswerIsNotTakenForOverload` has moved to `detector`.
Three tests of stalls now read the report in place of `Stall`. The test of bug 244 has lost its mark, and allows 1.5 s in place of 5. The patch deletes that bug's row among the known issues; if the finer starvation counts, put the row back.

## What failed, and wrong guesses
- **The lane changed 73 times in 5 s** in the first version, when all nodes kept stopping. The lane's finisher put the figure in its requests, but a gateway's pool has a finisher too, which said 0. It is now set in one place, `submitPiece`. And the first node to say that it is slow would lose the lane to one that has yet to say so, so the comparison must hold for 300 ms.
- **A late timer does not show all starvation.** Stops of 19 ms make a sample 10 ms late. That is why the meter compares work with CPU time.
- **But that shows only while the node has work.** By reasoning, such a lane would seem well as soon as it was replaced, and come back every two seconds. So a node that becomes slow twice within 30 s counts as slow for 30 s.
- **The position can't replace `backlogs`** (reasoned). "Not overdue while the lead's position moves" is simpler. But a group that returns with a backlog of ten seconds moves all that time, and would hold up transactions that don't touch it, against P5.
- **The position can't end `Overdue` either** (reasoned). A host whose reads hang executes on, and still gives no witness. Only the answer to the overdue request shows that it works.
- **A report in each reply** was not built. It would cost a clock reading, a lock and 17 bytes for each call. Replies that share a write have the same report anyway.
- **The age of the loop's queue,** as the lane's wait, was not built: the standby always has a shorter one.

## What the patch gives up
- A lane whose *link* to the leader keeps stopping for 150 to 300 ms, while its process runs, is no longer replaced. The rule that was deleted saw that; no test did. To get it back, give the meter the gaps between the leader's replies.
- If all of a group's hosts hang at reading a stored outcome, and go on executing, they lag and are not down. That outcome then waits for its deadline of 1 s, where it waited about 0.2 s (reasoned).
- A search for events now does without a stalled group at once, as without a silent one, and its client is not charged for that.
- **It changes version 2's formats:** `SubmitRequest`, which Raft's records hold, two fields of the sequencer's snapshot, and the wire. Delete dev networks of earlier commits. If version 2 has been released by then, the patch needs a version 3.

## What is left, and how to move it
1. **`fetch`'s suspected groups** now [ask the table](the-feed.md#witnesses).
2. **The brakes.** Return a group's window by `Member.Report().Position`, which comes with every witness, and delete `Progress` and its polls. Mind that the position is the executed prefix: it does not tell light entries from heavy ones, and a host that stands by is behind on purpose.
3. **The roll call** is the only detector that asks quiet groups. It goes when a sender's nonces meet in one place.
4. **The lane's link.** Replies to `Offer` already carry the lane's report. Give `Watch` a form for one node, in place of `silentAfter` and `bypassAfter`. The four timers for shortfalls become one `Overdue`.
5. **The sequencer's fitness, and hails:** done, see below. `links.go` and `slowlinks.go` stay: they judge links and not nodes, and no report of a node can.
6. **The simulation:** done, but for the meter, which only the pool's scripted network runs.
7. **The rebuilt sequencer and lane** must keep calling `Env.MeasureSpeed`, with `HasWork` true if any of their serial loops has work.

## After it was merged
### What a whole run of the promises showed
Nine of 48 scenarios broke bounds on waits, with seed 4403, on a machine that other tests disturbed. No answer was wrong. Three of the nine had failed before the table too.
Three more were run again with that seed, on four cores of a busy machine: `lanes` and `move` passed with the table and without, and `history` failed both ways.
In the three records that were read, the long waits came just after a group or a gateway had returned. Its backlog then saturated the cores, and even `eth_blockNumber` took 0.2 to 1.4 s. That is a matter of admission.

The table did cause two things, in `abuse`, `history`, `storm` and `torrents`.

**Leaders handed over under mere overload.** "Time with work, less CPU time" is high for whichever node has the most work on a crowded machine, and that is the leader. The same figure was too low under fine starvation, because the work then waits in sockets, where no loop sees it.

| Measure of starvation | |
|---|---|
| Work less CPU time | Wrong both ways, as above. It now only calls for a probe |
| The sum of the samples' lateness | About 50 ms in 100 for stops of 19 ms, and less for shorter ones (reckoned). It too only calls for a probe |
| The kernel's count of time on the run queue | Not built. It is Linux's alone, and misses a stopped process |
| A probe: spin until the *process* has used 6 ms | Failed. The process uses several cores in each turn, so the probe ends too soon. A leader was replaced after 2.0 s, and a lane not in 10 |
| A probe of 6 ms on one thread | The leader after 0.9 s, and the lane after 1.9 |
| **A probe of 8 ms on one thread** | The lane after 1.2 and 1.5 s. It counts as slow below a seventh of a core |

These are single runs of `TestASlowLeaderOrLaneIsReplacedAndNamed`, in which the node runs 1 ms in each 20. Turns of 0.1 ms were only simulated (0.9 s), and `nice 19` was not tried again.
A probe asks the same of every node, whatever its role. It runs only after a slot that was held up, at most three times a second, so it takes at most 3% of a core. It gives up a node that gets between a seventh and half of a core in short turns: that one is no longer replaced.

On a quiet machine, 80,000 tx/s caused no hand-over in three runs, but nor did it before. **On four crowded cores some remain:** two in a run of `surge`, which took about 20 ms each, and eight in a run under the race detector.
The likely cause (not measured) is that only a node that was held up runs a probe, so a follower with little work seems quicker than it is. To have followers probe whenever their leader nears the limit would test that.

**Hand-overs failed, and were repeated each second.** That was older than the table, which only made it common. The leader went on proposing after it had named its heir, so the others had longer logs and refused their votes, and the old leader won again two terms later.
It now holds its proposals for up to 150 ms. `TestAnHeirWinsUnderLoad` fails without that.

### The rest of the move
- `Fitness.Hangs` has left the wire: a sequencer hangs if its report says over 3 s. The leader's four reasons to hand over are one `switch`, over one list of heirs. A relapse now holds the report at 100 ms at most, or a disk that had hung twice would seem to hang for 30 s more.
- A hail takes "I hear you" from the table, and keeps no times of its own.
- Each simulated node has a `Table`, with real pings, in place of a map of suspected groups.

### Scenarios
`surge`, `pauses`, `cold-start`, `lost-zone`, `zone-reboots` and `sick` are the events that once fed themselves ([peak.go](../lab/promises/peak.go)).
All have passed once at their own load, but `surge`. Its flood is twenty times what the contract can run, and what was admitted took over 45 s to drain ([bug 288](bug-288-a-backlog-of-dear-calls.md)).
At `565cadce`, on four cores of a busy machine, `surge` failed again, and also held other senders up for 11 s. `lost-zone` then failed too: as the second zone returned, two hosts that had stayed said that they were catching up, and calls waited for up to 7.9 s. The causes were not found.
`stutter` passes, on four cores of a busy machine. The race detector found nothing in `detector`, `peers`, `rpc` or the sequencer's tests of fitness, nor in a whole network under `zone-reboots`. That build is so much slower that the run broke bounds on waits.
