# Forerunners, lanes and the brake, which are under way

Forerunners, the rule that nothing leaves on one machine's run (bug 177), steady calls that skip the lane, several lanes and a new brake for slow hosts have been built together.
This page says what was left of each part when they were brought together.

Three alternating runs of `scripts/versus.sh saturated light`, on 32 quiet cores with one lane, and every receipt right:

| | Without the patch | With it |
|---|---|---|
| `hot-pool`, saturated, tx/s | 27,517; 38,529; 39,216 | 34,129; 34,105; 32,360 |
| `market` | 26,124; 28,049; 27,921 | 27,049; 25,613; 25,273 |
| `peak` | 29,472; 26,849; 29,339 | 28,399; 29,630; 27,576 |
| `hot-pool` at 2,000 tx/s: p50, ms | 12.9; 12.9; 12.9 | 15.9; 15.8; 16.1 |
| The same: p99 | 25; 25; 26 | 32; 31; 32 |

| Aim | Where it stands |
|---|---|
| Under a quarter of `peak` goes through lanes | 25 to 29% at 1,500 tx/s, and 54% on full cores |
| With three lanes, none takes over 30 µs | 52 to 60, before steady calls skipped them |
| A slow group causes no stop-and-go | Met on the scripted network, and not on real processes |
| The awkward traffic; replicas that share the runs; results out of Pebble; bursts of nonces | Not begun |

## Two runs, at finishers

### The checksum and the second run
- **Checksum:** `entry.Summer.Sum(work, outcome) uint64` (internal/model/entry/runsum.go; an `execute.Executor` embeds one, so `x.Sum(work, o)`). It needs the entry's Hash, Sender, Nonce, Raw, stamped writers and Place, but no groups. Never 0. `entry.HaveSameWork(a, b)` says whether two sums had the same entry and inputs. `SumByDigest` gives the same from a host's answer that has Digest, Inputs and Outputs.
- **Second runs use `execute.NewIndependent(chainID)`,** which ignores the process's cache of precompiles' results. A forerunner inside another role's process should use it too, unless that process makes no first run.
- **`protocol.Rerun`** (rerun.go): entries with their `RunInputs` in, `Forerun`s out. Every node serves it (`remote.ServeReruns`; core `attempt/rerun.Answer`, which lab/sim can call). No state, no other node: a run that lacks code is `RunPending`, the reply lists `Missing`, and the caller sends that code with its next request. A busy node says NotReady within 50 ms.

### The rule for finishers (done; journal/two-runs.md has the reasons and figures)
- `attempt/agreement.Panel` (step function): `Open` a `Case` at placement (asks 2 forerunners, or 3 if inputs are wanted), `Anticipate` (no forerunner: ask for the `Rerun` at once, on final or predicted inputs), `Begin` with the first run, `Decided`, `Close` (only then are losers objected to). Two forerunners outweigh any other pair. `roster.go` says which machines count; two processes of one machine do only if it has most sequencers and no other machine answers.
- `attempt/finish/hold.go`: `release` is the only way out. A result is *final* (workers build on it) before it `isAgreed`; a wrong one gets a `successor`, and `runAgain` links what built on it anew. Foreign inputs come from two forerunners alike (`TakeInputs`), else after `Overdue` from the leader or by borrowing. `hosts.go`: a heavy entry's first run is its host's answer; a resend's answer must match the settlement; `takeStored` (relays have pruned the entry or a writer) is the one path without a second run by the finisher.
- `Settlement.Second` names the second node; `Objection.Agreed` is a finisher's objection, and stops the suspect at once. Sequencers, a group's last host and (for wrong inputs only) the last gateway are spared: `weft_sequencer_spared_suspects_total`.
- Plant wrong runs with `Executor.Miscompute`; lab/sim/agreement.go has the sim's side. A test that starts `sequencer.Run` by hand beside a gateway needs `remote.WithReruns`.
- Kept way 1 (the finisher runs). Way 2 and the measuring script: journal/patches/both-runs-at-forerunners.patch.
- **Left:** (1) the fallback with 400 groups, and a frozen forerunner, on real processes (only on the fake clock so far); (2) p50 costs 2.0 and 3.4 ms in two rounds, measured before the forerunner's later speed-ups: measure again; `gatherFor` (0.3 ms) and the forerunner's reading of the log are the places to look; (3) a heavy rerun is charged to no client; (4) hosts blame only Answerer or Source, not Second; (5) with forerunners a rerun still gets the finisher's inputs, so one forerunner that has other inputs loses to it; (6) of the planted bugs only the finisher's were run again.
- **Existing tests changed:** finish: `TestAnOutcomeThatIsNotToBeHad…` (now pruned at relays too; the old case is `TestAHeavyEntryWhoseHostsHaveNoOutcomeIsRunHere`), counts compared without `Agreement`; txpool: three transcripts recorded again, its fake has second runners; sim's planted "a run on predicted inputs is final" now expects an objection, as does promises' "wrong predictions go unconfirmed", and the edit of "a borrowed entry is run on its witnesses" moved; `TestPlantedWrongRuns` checks receipts and has two more cases; feed's `TestABorrowersSettlementHidesNoOtherReceipt` went with its mechanism; version 4's golden log.

## Two runs, at hosts and history

### Bug 177 at hosts and history. journal/two-runs-at-hosts.md has the reasons
- **One gate:** `schedule.Task.Outcome` is set only by `finalize` in host/schedule/agree.go: when the settlement matches (`Settlement.IsAgreed/Covers`), or by `Graph.Agree`. `Graph.Unmatched()` gives the runs that need other nodes; host/engine/agree.go sends them to `remote.Referee` (agreement.Panel on a loop of its own; lab/sim/referee.go is its twin). Hosts do not run ahead on unagreed outputs, so without settlements each link pays a round trip.
- **History:** `segment.Record.Digest` (8 bytes, version 4) is the agreed settlement's. `Replay` and `Await(StatePart)` check their run against it, or else use the referee (history/agree.go). A restore checks it too (`CheckRecord`).
- `Outcome.Settlement` now always has the Digest, and relays match a runner's result only if the settlement has `Second`.
- **Deleted:** host/compare, checked.go, recheck.go, rerun.go, samples between groups, hosts' standing objections and the leader's count of them, Lineage, `protocol.Checked`, `FollowRequest.Uncompared`, `ObjectionReply`, `Checks.Copied`. Kept: the replicas' tallies, and the watermark `Checks.Through` (restores read it).
- **Open (bug 565, marked):** a host that *runs* an entry copies record and payer from its own copy with no second check (replicas that take results have a relay match both); a `Rerun` is given that same copy; a restore checks only receipts of records without a digest. The fix for the first two is on 565's page.
- **Tests replaced:** host/wrong_test.go (11 tests that planted a wrong *stored* result for the deleted re-runs; now wrong *runs*, by `Rig.Miscompute`), sharing_test's wrong runner, `OutvotedByOtherParticipants`, `EverySettlementIsCompared`, engine's borrowed_test and objections_test, compare's tests, three outbox tests, transcripts early-run and urged-writer (new: agreement), `TestWhichObjectionsStopANode`, two planted bugs of lab/sim, and "in a replica" of `TestPlantedWrongRuns`.
- **Not begun:** replicas that share the runs, and results out of Pebble. Sharing is now easier: a told result needs no lineage, so it can come from any replica, in any order.

## Steady calls

Read journal/steady-calls.md and hot-keys.md ("A blame that outlasted the writes").
- **Blame:** `cache.Known.Misleading` (two minutes, writers only: `IsHotFor`); readers find a blamed key hot for a second after the blame or a write.
- **Steady calls skip the lane.** `predict.Run.Shape` (function, contracts, pattern) goes in `RunSummary.Shape`; the lane answers `Finished.IsSteady`; `gateway/steady.Permits` keeps the permit, and has one call in 64 (or in 250 ms) offered with `Offered.Skips`. `txpool/steady.go` decides, and paces with one window for each set of hot contracts, which all of a pool's clients share (`window.Resource.Gain`). Calls skip only while `Finisher.HasForerunners()` (two keep up); `Probe` notices their return. Failed and chained calls never skip.
- **Recall:** `SubmitRequest.Recalled` / `entry.Recalled` sends the steady writers of some keys to the lane for 1/3 s, before a hold for an exact job or a retry. No lane stops them for it.
- **Deleted:** lane/serial/{short,pacing,seconds}.go, Workers.Spare, finish.Event's Took and Streak, the metrics weft_lane_short*. Still in use, for calls that are not steady: the wait for a write, `Dependent`, replays. Without forerunners, one loose key's steady writers go to one worker (findCells), which is their only pacing.
- **Measured** (4 shared cores, 1,500 tx/s of `peak`, single runs): 50% -> 25.4, 26 and 29% in lanes, 0.17 to 0.23% void; 54% once the cores are full, as forerunners fall behind.
- **Left:** (1) anything above 2,500 tx/s, and an overloaded pool on real processes: chainQueue's constants (5 ms, gain 5, first 32) rest on the scripted network, and its wait must stay under the panel's patience (15 ms + 3 trips), or calls flip to the lane. (2) One late answer makes a forerunner "behind", which sends a pool's steady calls to the lane; that may need hysteresis. (3) Chains of steady calls (`busy-sender`) are predicted again: not timed; a gateway could submit them with `After`. (4) An overloaded contract's steady calls are first come, first served only at each gateway, and a client on more gateways gets more. (5) The reproducer of the slot that stayed hot was not run. (7) TestWrongPredictionsAreHarmless failed once on starved cores (S4, L5, L6, E5, O1; untraced), and passed on quieter ones. (6) No test forces the 16-bit collision that Panel.WasMisled now avoids.
- **Tests changed** (txpool): short_path_test.go is steady_test.go, and counts `Skipped`; `startWithHot` has real forerunners. Deleted with their mechanism: TestCallsThatWaitUntilTheNextSecondStayOnTheShortPath, TestABusySenderStaysOnTheShortPathAlthoughSomeOfItsCallsRevert. Reversed: reverting calls no longer skip. The approval test sends its second call once the first is saved. The stalled finisher's test uses a lane that finds nothing steady. TestNoClaimShowsAPredictedValueOfALooseContract blames its key again before the read. TestAFlowIsFirstComeFirstServed keeps its limits in the lane; calls that skip it get 10 ms, at one gateway only. Bug 371's pool test lost its mark. The simulation's two marks of the short path are now the pool's.

## A machine that freezes

- `detector.Meter` also counts the time lost in freezes, so a leader or lane frozen 60 ms in 300 is replaced within 2 s. No message changed. `Sample.HasRole`: only a role's holder can relapse. journal/a-machine-that-freezes.md; scenario `freezes`.
- Changed tests: detector's `TestAWellMachineIsNeverSlow` (60 ms in 100 is now slow), its helper `stopping`, `TestANodeThatIsSlowOnlyAtWork...` (has the role); txpool's `TestALaneStaysIfItOnlySharesItsCore...` (30 ms in 50, and 60 in 100 for all).
- Left: run `freezes` and `sick` on quiet cores (on crowded ones the older probe makes well nodes seem slow); measure at a high rate.

## Several lanes

journal/several-lanes.md has the decisions and figures; docs/architecture.md#several-lanes the steps.
- **Messages** (model/protocol/lane.go): `Division{Version, Lanes, Shares}` gives a `Family` (selector) a `Seat` (node, loop); unlisted ones are the named lane's first loop. `SubmitRequest.{Division,Proposed,Passed}`, `SubmitReply.Division` (only if the request's version differs), `Offered.{Loop,Division}`, `ReportRequest.Lane`, `Returned.HearsNoHost`, `ReportCensus` (160, lane to named lane).
- **Who does what:** lane/division plans (tally.go counts, families.go links, plan.go proposes); sequencer/order/division.go checks, and drops dead, slow or shunned lanes; txpool/lane.go routes, with a link for each lane; serial/node.go is the loop's side. The loops' own division is deleted.
- **It needs "loose" contracts** (`steering.isLoose`, one line in serial/node.go). Without them users' stablecoin balances link all families, and nothing divides.
- **Existing tests changed:** serial/division_test.go became division/division_test.go (same cases, on nodes and on loops; the move's test is rewritten for two steps); txpool/links_test.go (three hand-made reports name their lane); order/golden_test.go (strips the reply's new nil field for old rules); bug 503's mark is gone; lab/sim draws 0 to 3 lane nodes, and excuses Misforeseen on the machine that miscomputes; health/judge_test.go has one more check.
- **Measured** (peak, 24,000 tx/s, 32 cores, with the short path): busiest lane 103 µs with one, 52 to 60 with three (goal 30: missed); void 0.35 to 0.64%; waits no better, and worse in the quietest run. Next: profile the cost that does not divide (all three take 1.5 times one), and measure again without the short path, on separate machines.
- **Left:** families are selectors, so one busy function can't be split, and bug 371 stays. A cut-off lane is tried again every 8 s, at about a second's wait. One gateway that passes a lane alone still runs its own beside it. Load is counted from keys, not timed. `weft init` has no default of its own for --lanes.

## The hosts' brake

### State (journal/the-hosts-brake.md has all figures)
- `internal/gateway/brake` (Brake: the rate; Group: which replicas to ask, and the middle one) replaces the windows at groups. `txpool/lag.go` is the glue, with one fair queue for each group and kind. `txpool.World` has `Replicas`, and `Progress` takes a replica. The window now serves only the lane.
- Hosts (`host/engine/queue.go`): light progress stops at the oldest running entry; `Taken` is a real position, and a follower's own while it trails what was offered. No wire change. Whoever rebuilds runners or sharing must keep both true: without them the brake never comes on.
- The scripted network meets the aim. **Real processes with all three hosts frozen 90 ms in 100 do not:** dips remain, and others' worst second is 0.9 to 1.2 s against 0.5 to 0.7.

### Left, in order
1. Time saturated runs, old against new, on a quiet machine: the brake holds about 2% there, and three noisy pairs gave -12%, -7% and +10%. If it costs, raise `target` and `limit` in brake.go.
2. Under an overload of all replicas, runners yield (`runner.Pace`, whose `slowLap` of 100 ms was chosen for the old brake) and a replica stops following to copy a peer. Both stall the group. Neither should happen while all lag.
3. `fetch.suspectAfter` (250 ms) parks a slow group's load although it answers Progress. Let a group that moves not be suspected.
4. Trace others' waits in that run. Give the scenario `slow-hosts` a load that brings the brake on (its count "transactions held back for slow hosts" was 0). Run on 400 groups.
5. Not begun: the planner gives a busy group's hosts machines of their own. Bug 504 stays open (its hosts stand still, which P5 exempts).

### Existing tests changed
No assertion. Scripted hosts (`txpool/nodes_test.go`, `network_test.go`) and lab/sim answer for each replica, and a simulated follower repeats its runner's progress; `engine/queue_test.go` follows a field's type; the planted bug "credit that returns wakes nobody" follows a renamed call; `txpool/check.go` checks that no job waits at a brake that is off, in place of the groups' windows' sums.

## After the second reading: finishers

- Findings 1, 2, 7, 8 and half of 9 of journal/a-second-reading-of-two-runs.md. Reasons: journal/two-runs.md, "What a second reading found". Tests: attempt/agreement/reruns_test.go (a panel with a scripted world) and entry/runsum_test.go. No existing test was changed.
- Two processes do only on the finisher's machine, never against another machine's run, and not while another says NotReady. A helper's whole machine is excluded. A lane asks *itself* for a `Rerun` (`Panel.own`) if only that machine is left, and before it blames anybody for a helped run. Light and heavy reruns each have a line and a window. `Summer.Sum` covers `Digest`.
- **Left:** (a) finding 4, the sender is recovered once: only listed in bug 565's page, with no marked test; (b) finding 9's other half: a settlement's `Receipt` and `Writes` are still computed once; (c) lab/sim has no network of two machines and no helped run, and a lane's call to itself has run only against the scripted world; (d) two machines that differ wait with no log line or metric, and go on waiting if the other then dies, until a third answers or the finisher restarts; (e) a lane's passing fault in a helped run is laid on the gateway: comparing the precompiles' results would tell them apart; (f) when the lane's own repeat has replaced its helped run, nobody is blamed.

## After the second reading: hosts

Findings 3, 5 and 6 of journal/a-second-reading-of-two-runs.md. This outdates the part on hosts on `Checks.Copied`.
- **3** (bug 361's page, last section): `StockReply.{Unchecked,Abstains}`, `OutcomesReply.Unchecked`. A replica takes nothing from a host with unchecked results unless it is stranded or outrun; then it abstains, until two voters or all replicas have its tally.
- **6:** the leader asks the suspect's peers for `Health`, and spares the last ready host, gateway or history node (roster/quarantine.go). `isAlone` and `Referee.IsNeeded` are deleted.
- **5:** host/engine/doubts.go: an agreed settlement is overruled only after each relay was left out of one reading.
- **Left:** (1) no second engine, so a wrong source, its forced copy and a right host all stop until a disk is emptied; if both replicas had to copy, the result counts as checked. (2) A value spoilt *after* its match is still copied and voted for, as on main (565). (3) No test of the outrun copy, or of a real version 3 store with `Copied`. (4) Rereading waits while the only other relay is down, and costs a restart per relay and wrong settlement. (5) A spared host's every wrong run costs the leader a look and a round of `Health`. (6) The reading's list "Not as strict" is untouched, but for bug 361's tests.
- **Tests changed:** `TestWhichObjectionsStopANode` (the last gateway's unsettled run is now spared); two history nodes in roles' two `…RunsWrongly…` tests and in `TestPlantedWrongRuns`; `…HasGoneBadReadsItAgain` shares its body; wire-4.txt.
