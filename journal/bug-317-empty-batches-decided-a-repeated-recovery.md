# Bug 317: empty batches decided a repeated recovery

## How it showed
A reviewer of the fix of [bug 313](bug-313-a-recovery-vouched-for-replaced-records.md), on real processes, let an idle leader lose its followers, and killed it. The other two went on, gave a receipt, and were lost at once.
A first `weft recover` had the former leader's folder, and was repeated with the other two. It kept the first result, and the receipt was null, though both folders had it.
That happened in one run of three: the one in which the former leader had more batches than the others.

## Cause
The fix of [bug 105](bug-105-a-deposed-leaders-longer-log.md) compares two tries at each position that both have. If none differed, the one with more batches won.
But a leader makes empty batches until it notices that it is alone. So the side with more batches can have fewer entries.

## Fix
**A plan that has all of the last try's entries, and more, replaces it** (`replaces`, in `ops/recovery/repeat.go`).
One with more batches and fewer entries is of another side, and is judged as if an entry differed. It wins if it has a committed block in the place of the first entry that it lacks, or if a given Raft log has the try's last batch too. Otherwise the command asks for all survivors together.

## Tests
`TestEmptyBatchesDoNotDecideARepeatedRecovery` fails without it, in both directions. The case on real processes then kept the receipt in ten runs of ten, in four of which the former leader had more batches.
The other direction was not run on real processes.

## Cost
A repeated recovery refuses in one more case, until it is given the earlier survivors again.

## Review
The reviewer who found it wrote the fix.
Another deposed a leader on real processes, once idle and with more batches than the others, and once with unsaved transactions. Each time seven series of recoveries were run, from that leader, one or both of the others, or all three, in either order, and each was restored and started.
With the idle leader all seven kept the receipt. With the other, three did, and four asked for all survivors together, as since bug 105. None dropped it silently. No run reached the new refusal, which only the unit test covers.
