# The first fixes of version 5, measured

`0c69f268` has the fixes of bugs 600 to 642, but for 627, 628 and part of 640, and of what was found while they were made. This page has what they cost together. No fix was timed by itself.

## Against the fourth release

One machine with 32 cores, and three alternating runs of `scripts/versus.sh saturated light` and of `weft bench --calls`. Every receipt was right. Each cell has the runs in their order.

| | `cb4b4296` | `0c69f268` | Ratio of the medians |
|---|---|---|---|
| `hot-pool`, saturated, tx/s | 25,583; 32,737; 31,981 | 31,326; 27,967; 29,994 | 0.94 |
| `dynamic`, saturated, tx/s | 35,447; 32,154; 35,168 | 34,646; 32,450; 33,348 | 0.95 |
| `dynamic`, saturated: p50, ms | 130; 132; 126 | 142; 152; 159 | 1.17 |
| `hot-pool` at 2,000 tx/s: p99, ms | 29.0; 28.7; 27.1 | 28.8; 30.2; 27.8 | 1.00 |
| 10,000 `eth_call`s a second: p99, ms | 27.3; 28.5; 26.4 | 26.6; 26.7; 27.4 | 0.98 |

Both rates are within the release's own range, and the new build's cores waited longer for their host in all three pairs. So a loss of 5% is neither shown nor ruled out.
The saturated p50 of `dynamic` is higher in every run. We suspect that short chains now take a trip for each nonce ([bug 640](bug-640-a-backlog-takes-the-lane.md)), and have not traced it.

Not timed: the wait of a plain send for the log's end (bug 549), that of calls which read the open block (550), and history's second reading of its old segments (613).

## Backlogs

The finder's scripts, on 32 cores, once each. The first three rows ran at `ed06d706`.

| Load | Result |
|---|---|
| A group pauses for 10 s under 25,000 tx/s (642) | None refused, with 226,810 in flight |
| Three of ten gateways pause for 15 s (641) | None refused, and the tail ended 1 s after the load |
| The lane on one core, at 13,000 tx/s (640) | No verdict: the step in the load had filled the lane before the pause |
| The same at 11,000 | Passes. In flight fell from 60,499 to 7,537 |
| The same at 9,000 | Passes. In flight fell from 46,832 to 223 |

## The promises

The simulation passed 1,000 seeds. It models neither withdrawals, nor questions about gaps, nor the latch of plain sends.

`lab/promises -strict -seed 60110` passed 74 of its 76 scenarios, eight at a time on 32 cores. None lost a transaction or gave a wrong answer.

| Scenario | What failed |
|---|---|
| `lanes` | L1 was limited by [bug 155](bug-155-a-filter-waits-for-a-silent-gateway.md), as documented |
| `standstill` | L5: the backlog of an outage of 25 s made 997 calls wait too long, for up to 8.8 s |

To see whether the second is new, we ran it four times with each build, all eight at once. All eight broke L5: the release with waits of up to 12.6 to 19.5 s, and this build 16.0 to 18.7 s. The release also broke S5 in three, and this build in none.
So it is no regression. It is put down to [bug 302](bug-302-waits-on-too-few-cores.md), as before, and the work that fills the cores is not traced.
