# What the fixes of version 3 cost

Three fixes add to the main path: each write of the Raft log takes a second sync (bug 414), relays keep a journal, and history saves unsealed batches five times a second (both bug 107).

`d9dab741` and `5bd4c7e0` ran in turn, three times each, on one machine with 32 cores (AMD EPYC) that ran nothing else. [The results](../docs/results.md#one-machine) have the command. The workload was `hot-pool`, for 10 s.
The figures come from the progress lines of seconds 2 to 8: the median for the waits, and the mean for the rate. The final reports, with the checks of the receipts, were not kept.

| | `d9dab741` | `5bd4c7e0` |
|---|---|---|
| At 10,000 tx/s: p50, ms | 26.5; 17.1; 16.6 | 18.6; 18.2; 17.3 |
| At 10,000 tx/s: p99, ms | 89.1; 28.6; 27.9 | 32.0; 32.5; 29.7 |
| Offered 32,000: receipts a second | 15,230; 25,500; 28,263 | 24,546; 26,237; 27,368 |
| Time that the cores waited for their host, s | 165; 13; 1 | 25; 6; 2 |

The first run of `d9dab741` lost too much time to its host to say anything. In the other two pairs, **a receipt takes about 1 ms longer,** and 2 to 4 ms longer at the 99th percentile. The highest rate differs by less than the runs do.
A disk with slower syncs will pay more for the second one. No fix was measured by itself.

## With the later fixes

`d9dab741` and `3454e00c` ran in the same way. These figures are from the final reports, so they include the first second. Every receipt was checked, and none failed.

| | `d9dab741` | `3454e00c` |
|---|---|---|
| At 10,000 tx/s: p50, ms | 19.5; 17.1; 16.9 | 17.8; 18.1; 18.0 |
| At 10,000 tx/s: p99, ms | 116; 73; 77 | 88; 63; 93 |
| Offered 30,000: receipts a second | 24,168; 27,864; 25,829 | 26,312; 26,434; 27,371 |

The median receipt still takes about 1 ms longer. The other figures differ by less than the runs do. Polls, pruning and restores also have new costs, which their bugs' pages name, and which were not measured here.

## With parity, detours and confirmed pledges

| At 10,000 tx/s, in the same way | `d9dab741` | `7e198390` |
|---|---|---|
| p50, ms | 19.2; 18.3; 17.8 | 18.4; 18.9; 18.2 |
| p99, ms | 85; 86; 130 | 104; 98; 126 |

These differ by less than the runs do. The highest rate was not measured again.

## With memos on all nodes that keep data, and heavy runs off the lane's loop

| At 10,000 tx/s, in the same way | `d9dab741` | `bc698fd2` |
|---|---|---|
| p50, ms | 18.8; 16.9; 17.1 | 18.2; 18.0; 18.3 |
| p99, ms | 70; 50; 75 | 67; 68; 116 |

The median receipt again takes about 1 ms longer. The 99th percentile differs by less than the runs do.
