# Cold hosts, wake-ups and the tail of `eth_call`

**Problem.** Weft took about 2,600 µs of CPU a transaction at 400 groups, for a target of 1,800, and calls beside full load had p99 177 ms.

All figures are from one virtual machine of 32 cores, with `--rtt 2ms`, and old (`969cbc8`) and new in turn. Each is one run. Its neighbours took from none to
a seventh of its time, and like runs differ threefold in the p99 of their first second. The new side also has the gateway's changes of the same hour.
**None of this has been measured on separate machines.**

## What had become dearer: only the gateway

`hot-pool` at 12,000 tx/s, 64 groups, no added round trip, in µs a transaction over three runs. The second core fell behind in all three, and the first in one.

| | Gateways | Sequencers | Hosts | Runs on hosts |
|---|---|---|---|---|
| `43fd3cd` | 653; 585; 630 | 442; 361; 358 | 1,449; 1,067; 1,071 | 9.0 to 9.1 |
| `89635e7` | 781; 792; 882 | 444; 435; 445 | 1,196; 1,168; 1,143 | 8.0 to 9.1 |

A fifth of the gateway's profile is now its loop and workers spinning. From order to outcome took 5 to 8 ms, so the 20 to 99 ms [at 400 groups](loose-keys.md) did not show here.
Otherwise the profiles are flat. The EVM is 27% of a host that is asked first and 46% of one that stands by. System calls and Go's scheduler are a quarter of the former and a third of a sequencer.

## The tail was the first second

Timers around each step of a call showed p99 12 to 20 ms from the fourth second on, at up to 13,000 tx/s. The first second had up to 198, and in a short run that is the p99.
Transactions had the same shape. We found three causes.

| Cause | Cure |
|---|---|
| Every ready entry fetched missing code for itself: 4,174 requests from 96 hosts in one second. Each made a relay write its archive first. They took 58 ms at the median, and commits beside them up to 90 | One fetch for each hash, and a relay looks before it writes: 231 requests, of 5 ms |
| One connection in a hundred took 30 to 50 ms to open. Linux stops a process's new descriptors for about 25 ms whenever it doubles their table | A node grows the table when it starts |
| A host kept to one core for 75 ms of a burst, while it compiled traces and shook hands | It gets more as soon as it has filled those that it has for 25 ms |

## Fewer wake-ups

These were measured together, so we can't say what each gives.

- **One goroutine makes a process's small writes,** in place of one with a timer for each connection. It hands over when a write is large, would block, or is late.
- **A relay keeps back an entry that its host could not run yet,** for up to 24 ms, so that the settlement comes in the same message. The values of witnesses are no older for it. A read that needs
  such an entry pays a round trip, and the host then takes everything at once for 100 ms. Hosts' calls fell by 7 to 30% at 32 groups or more.
- **A host that stands by runs its batch on few goroutines.**
- **Periodic loops keep one beat.** A timer in an idle Go process costs about five switches of threads, and each connection had its own. Nearly idle hosts went from 131 switches a second to 97, and from 80 to 64 if they stand by.

## Results

| Old → new | Groups | tx/s; seconds | p99, ms | Calls' p99, ms | Hosts, µs/tx | All roles |
|---|---|---|---|---|---|---|
| `hot-pool` | 400 | 3,500; 20 | 4,519 → 182 | | 4,380 → 3,530 | 7,030 → 6,195 |
| the same, with one beat | 400 | 3,500; 20 | 3,116 → 170 | | 4,245 → 3,064 | 6,912 → 5,565 |
| `hot-pool` | 128 | 7,000; 8 | 2,215 → 112 | | 2,059 → 1,563 | 3,676 → 3,335 |
| and 2,000 calls a second | 128 | 7,000; 15 | 690 → 72 | 121 → 52 | 1,603 → 1,464 | 3,473 → 3,367 |
| the same | 128 | 7,000; 15 | 695 → 227 | **125 → 225** | 1,670 → 1,587 | 3,553 → 3,467 |
| the same | 32 | 7,000; 8 | 83 → 43 | 43 → 20 | 1,319 → 1,281 | 3,199 → 3,149 |
| the same | 8 | 10,000; 45 | 43 → 42 | 19 → 19 | 930 → 895 | 2,244 → 2,223 |
| `market` | 128 | 6,000; 12 | 283 → 136 | | 1,820 → 1,690 | 3,863 → 3,683 |
| `nft-drops` | 8 | 3,000; 12 | 71 → 50 | | 1,265 → 1,069 | 3,528 → 3,329 |
| `uniswap-v3` | 8 | 4,000; 12 | **67 → 118** | | 1,677 → 1,624 | 3,685 → 3,588 |

Medians did not rise by more than 0.1 ms. The cost of a transaction falls as the rate rises, so these are not comparable with the 2,600 µs at 25,000 tx/s. We expect 5 to 10% less there, which still misses 1,800.

**A cold start of 384 hosts still fills this machine.** In six further starts at 128 groups, while neighbours took time, the first second's p99 was 322 to 3,227 ms, and the calls' 136 to 907.
Slow reads are then hedged to the hosts that stand by, which doubles their number and opens more connections.

## A receipt just after its send

Most libraries call `eth_sendRawTransaction` and then `eth_getTransactionReceipt`. The first already waits for the outcome, but the second took four round trips, and made a relay write its archive.
A gateway now keeps those receipts for a second or two. One client's pair of calls took 6.9 and 7.8 ms, for 15.9 and 16.6 (`BenchmarkSendAndGetReceipt`, with 2 ms added, on a busy machine).

## What gained nothing, or was not built

| | |
|---|---|
| Huge pages for Go's heap | No change in one run |
| 3 or 6 cores for a sequencer, and 8 or 14 for a gateway, in place of 32 | 2,522 to 2,593 µs a transaction, for 2,549 and 2,614: within the noise |
| Filling the Raft log's new segments with zeros | Not built. A sync took 0.14 to 0.22 ms for 0.45 to 0.51, with the same p99, and segments are reused after the first snapshots anyway |
| Replicas that copy the first host's results | Not built. By the profile it would save under a tenth, and a replica could no longer outvote a faulty one |
| A cache of precompiles | There [already is one](compiled-traces.md#what-was-tried-after-that). On `entry-point` at its ceiling, the holder spent about as long in ECRECOVER as one host does. But it ran each bundle nine times |
