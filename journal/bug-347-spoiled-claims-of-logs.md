# Bug 347: wrong predictions took `logIndex` past 65,535

## How it showed

[The fix of bug 322](bug-322-log-indices.md) let each inexact attempt claim 1,024 logs, and left the sum open. An index that is claimed and not used stays a gap, so other clients' events could still get colliding IDs in Envio.

On real processes, 200 slow calls were each predicted to emit 1,000 logs, and a call through another gateway turned their logs off just before them. The sequencer was paused for a moment, so that many arrived together.
One block had 40,002 logs, and its last index was 98,002. On the tests' fake clock, 100 such calls reached index 99,001 in a block without a log.

A second way needed only two attempts. A saved call that [may not deploy](bug-62-a-misled-quota.md) is predicted without that rule. So even an exact attempt could claim 40,000 logs, and then fail. This one was found by reading.

## The fix

- Any attempt may claim 8 logs. What a block's inexact attempts claim beyond that comes out of one allowance of 16,384 (`order/logindices.go`). **No payer may use more of it than it leaves free.** An attempt that does not fit must be exact, and then gets its position in whatever block is open.
- An entry that is predicted to deploy, and may not, takes no indices (`Entry.LogRoom`). If it emits a log after all, it is void.

So a block's gaps are below 16,384, plus 8 for each mispredicted attempt. An attempt of 8 logs or fewer pays one comparison. The same run on real processes now leaves gaps of at most 8,000.

| Option | Taken? |
|---|---|
| A smaller limit for each attempt | No. At 16 it still takes only 4,096 attempts, and every larger bundle on a busy key would need a hold of the lane |
| One allowance, for whoever comes first | No. One client could use it up in every block, and all others' larger transactions would need holds |
| A fixed allowance for each payer | No. A client with a few addresses passes any sum |
| Count every log, and give the allowance back at settlement | No. It closes the last gap below, but settlements would have to carry a count, and one slow group would make ordinary swaps need holds |
| **Each payer may use what it leaves free,** as a switch shares its buffer among ports | Yes. The sum is bounded for any number of payers. The first has 8,192, and leaves the next 4,096 |

## Why ordinary traffic fits

A build that printed each block's sums ran `weft bench --start weft --rtt 2ms --sequencers 1 --groups 2 --replicas 1 --rate 1000 --seed 7` for 4 or 5 s. The last column is a product, not a run.

| Workload | Logs for each entry | Of them beyond 8 | Allowance used by 10,000 entries, of 8,192 |
|---|---|---|---|
| `steady` | 1.6 | 0 | 0 |
| `exchange-safes` | 2.2 | 0 | 0 |
| `market` | 1.7 | 0.009 | 90 |
| `order-books` | 2.3 | 0.026 | 260 |
| `entry-point` | 3.9 | 0.059 | 590 |
| `arbitrage-bots` | 2.3 | 0.084 | 840 |
| `seaport` | 3.5 | 0.161 | 1,600 |

## What it costs

One sender's chain of nonces, and half as many other senders, wrote a key that light calls wrote 200 times a second. All had one payer. These are the chain's longest waits, from single runs on four cores of a very busy machine. Nothing was refused.

| Logs of each, and nonces | The first release | 1,024 for each attempt | The allowance |
|---|---|---|---|
| 200, 400 | 0.43 s | 0.47 s | 0.99 s |
| 2,000, 60 | 0.55 s | 1.21 s | 0.79 s |
| 5 to 3,004, by the busy key, 60 | 0.63 s | 1.33 s | 0.99 s |
| 9,000, 20 | 0.89 s | 0.96 s | 0.93 s |
| 30,000, 8 | 1.21 s | 1.34 s | 1.23 s |

## What is left

- Over 6,000 mispredicted attempts in one block, of 8 logs each, still pass 65,535. That is 60,000 wrong predictions a second, or a burst of them.
- About a dozen payers can together use up a block's allowance. Others' inexact attempts with over 8 logs then need holds. That is a wait, or "try again later".
- Where a quota has no limits, all its clients are one payer.

## Tests

`TestManyWrongPredictionsOfLogsLeaveABlocksIndicesSmall`, the transcript `log_indices`, and `TestASnapshotWithinABlockKeepsItsIndicesAndItsAllowance`. The simulation holds each block to the allowance.
Its calls with 8,000 logs are among the rare slow calls. As a flood's favourite they failed one seed in 1,000: its one core was still working through the flood 20 s later, also without the allowance.
The judge of the promises now bounds a block's gaps by that sum, where it allowed 1,024 for each attempt.
