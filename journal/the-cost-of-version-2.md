# What the fixes of version 2 cost

Bugs 321 to 351, with 30, 62, 108, 145, 173, 175 and the others that were fixed beside them, add to the main path: a mix in each ancestry, a claim of logs, owners of slots, a version byte on each stored value, and leases.
`470fde3b` and `66c43665` ran in turn, three times each, on one machine with 32 cores that ran nothing else. [The results](../docs/results.md#one-machine) have the command. Every receipt was checked, and none differed or failed.

| | `470fde3b` | `66c43665` |
|---|---|---|
| **`hot-pool` at 10,000 tx/s** | | |
| p50, ms | 19.2; 16.8; 16.6 | 17.0; 16.9; 16.4 |
| p99, ms | 249; 44; 57 | 42; 75; 57 |
| Hosts' CPU, µs a transaction | 629; 549; 544 | 639; 642; 614 |
| All roles' CPU | 1,911; 1,768; 1,755 | 1,898; 1,908; 1,830 |
| Bytes that the sequencers and their relays send | 11,091; 11,089; 11,094 | 11,467; 11,482; 11,482 |
| **`market` at 6,000 tx/s** | | |
| p99, ms | 57; 60; 53 | 54; 56; 51 |
| Hosts' CPU | 901; 905; 811 | 948; 974; 930 |
| Void, % | 0.07; 0.10; 0.10 | 0.10; 0.07; 0.07 |
| **`hot-pool`, 32,000 offered** | | |
| Carried, tx/s | 26,426; 26,440; 28,650 | 26,744; 27,828; 27,485 |
| Hosts' CPU | 379; 380; 353 | 385; 373; 382 |

The highest rate and the waits differ by no more than the runs do. The log has 3.4% more bytes. **Below saturation, hosts take 5 to 16% more CPU,** by the medians.

An earlier series, against `8248d400`, had the same sign, and was worse for the waits. Hosts took 660, 658 and 673 µs against 614, 570 and 543. `hot-pool`'s p99 was 128, 83 and 80 ms against 62, 62 and 58,
and `market`'s voids were 0.19, 0.10 and 0.27% against 0.07, 0.10 and 0.11. Offered 28,000, it carried 25,300, 26,141 and 23,546 against 22,006, 27,486 and 21,694. Three of those six runs waited for the host's CPUs for 40 s or more.

## The hosts' extra time is not explained
It nearly vanishes at saturation, so it is probably paid by the second or by the batch, and not by the transaction. Profiles of all 24 hosts at 3,000 tx/s, on a busy machine, showed no function that gained more than 2% of the samples, and only 1% more bytes allocated.
The first guess was the longer ancestry: `Ancestry.Hashes` now allocates on a miss of the cache, but that is under 1% of all bytes. The second was the lease, which woke each host ten times a second.
That was mended between the two series, and the gap stayed. No fix was measured by itself.

Networks with teams pay more than these runs show: [bug 145's page](bug-145-accounts-are-not-exact.md) has the store's cost with owners.
