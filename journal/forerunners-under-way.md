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
