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

