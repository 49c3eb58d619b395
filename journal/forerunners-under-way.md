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
| A slow group causes no stop-and-go | Met on the scripted network, and not on real processes |
| The awkward traffic; replicas that share the runs; results out of Pebble; bursts of nonces | Not begun |

## A machine that freezes

- `detector.Meter` also counts the time lost in freezes, so a leader or lane frozen 60 ms in 300 is replaced within 2 s. No message changed. `Sample.HasRole`: only a role's holder can relapse. journal/a-machine-that-freezes.md; scenario `freezes`.
- Changed tests: detector's `TestAWellMachineIsNeverSlow` (60 ms in 100 is now slow), its helper `stopping`, `TestANodeThatIsSlowOnlyAtWork...` (has the role); txpool's `TestALaneStaysIfItOnlySharesItsCore...` (30 ms in 50, and 60 in 100 for all).
- Left: run `freezes` and `sick` on quiet cores (on crowded ones the older probe makes well nodes seem slow); measure at a high rate.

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
