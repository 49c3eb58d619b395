# The cost of the pool's loops

## The problem
On separate machines a gateway's loops took 100 to 190 µs for each of its transactions, past the ceiling. Saturated with `peak` on a busy machine they took about 60, or 17% of the gateway. A signature took 110 there, and the predictions 70.
The profile is flat, and mostly waits for memory: a transaction's keys are written by a worker's core, and read by the loop's.

## What changed
| | Share of the loops before |
|---|---|
| The loop looked up every key again at each visit. It now keeps the worker's look, unless the witness is missing or the value matters | 15% |
| Tasks, drafts and their accesses are used again | about 5% |
| A job moves to its sender's shard without a copy, and with the others of its step | 4% |
| Deadlines and timelines need no map for each transaction, and a sender's first job no slices | 4% |
| A new job is looked for among the ordered transactions only behind a long queue | 2% |
| Under a backlog: each job was visited once a second, and the words of a refusal were made for each that stayed. Most now wait in [an inbox](resends-at-other-gateways.md) | 8% |

These were measured only together. A quiet machine with 32 cores had three gateways of one shard each, and 8,000 of `hot-pool` in flight. The versions took turns, and the runs were cut off unchecked.

| In three profiles of 4 s | Before | Now |
|---|---|---|
| µs in the loops for each transaction | 55, 46, 44 | 51, 41, 37 |

**That is about an eighth, where the aim was half, and the ranges overlap.** We had guessed that the second looks were most of the cost, but the next reader of the same memory now waits in their place.
On separate machines one gateway's loops then took about 62 µs of `steady`. That run had little backlog, so it does not compare with the figures above.

## Second runs
Of 18,300 transactions of `peak`, 10% were run again because a value had changed, and 7.5% after a wrong guess. Together that is about 3% of the gateway, and each spares a possible void. They stay.

## What is left
Asking for witnesses and storing them, the quota's lock, building claims, and the job's own 600 bytes. None is over a sixth of the loops.
