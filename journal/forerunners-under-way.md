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
| Replicas that share the runs; results out of Pebble | Not begun |

## A machine that freezes

- `detector.Meter` also counts the time lost in freezes, so a leader or lane frozen 60 ms in 300 is replaced within 2 s. No message changed. `Sample.HasRole`: only a role's holder can relapse. journal/a-machine-that-freezes.md; scenario `freezes`.
- Changed tests: detector's `TestAWellMachineIsNeverSlow` (60 ms in 100 is now slow), its helper `stopping`, `TestANodeThatIsSlowOnlyAtWork...` (has the role); txpool's `TestALaneStaysIfItOnlySharesItsCore...` (30 ms in 50, and 60 in 100 for all).
- Left: run `freezes` and `sick` on quiet cores (on crowded ones the older probe makes well nodes seem slow); measure at a high rate.

