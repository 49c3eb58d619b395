# Bug 302: the check's bounds on waits broke on too few cores

**Nothing was fixed.** It is open, as is [bug 288](bug-288-a-backlog-of-dear-calls.md), which explains a part of it. No answer was wrong, and nothing was lost.

## How it showed
Three runs of the check of the promises failed, with seed 5, on four cores that other work shared. Each scenario ran once more on a later commit, as did all the others, with less beside it.

| Scenario | The nodes got about | Broken | At `ae94d7a` |
|---|---|---|---|
| `three-sequencers` | 1.3 cores | L1 and O4: a heavy send and two traces took 5.2 to 5.6 s | Passed. The longest wait was 0.8 s |
| `disks` | 1.1 cores | L1 and O4: waits of up to 12.9 s, as wiped nodes rebuilt | Passed. The longest wait was 1.2 s |
| `overload` | 2 cores | L5: neither flood drained in 45 s. L4: others waited for up to 37 s. S5: gaps were refused late. S4 and K5: 410 of the flood's sends, and `weft verify`, had not ended when the check gave up | Only L5, in the first flood |

At `ae94d7a`, `torrents` broke L5 too: its backlog took just over 45 s, and the run had 9,637 void attempts. It had passed at `df3925c`.
Other runs there went a little over a bound, with every core of the machine in use. [The review](review.md#the-whole-check-at-ae94d7a) lists them. Their cause was not traced.

## Cause
The check's load is the same on any machine, so on too few cores every queue grows. In the first two runs calls of all kinds were slow, also before the faults at which they were judged.
Later in that run of `disks`, sends took 30 ms again, also beside a second wipe. That points to the cores, and so do the later runs below.

`overload`'s L5 is bug 288: the flood's calls on one key drained at about 18 a second. It is not new. At `714f2f6`, before the fixes from bug 271 on, the same run broke L5, L4 (23 s) and S5.

The drain of `torrents` is the one that [bug 185](bug-185-a-healthy-lane-is-passed.md) left: a void takes its sender's later attempts with it. It is not shown to have bug 288's cause.

## Fix and cost
None was tried. No bound, load or seed was changed.

## With cores to spare, and without
At `2ae37aa`, on a quiet machine with four cores for each, the runs whose waits were not traced were made once more: `outage-and-more`, `standstill`, `lanes` and `overload` with seed 83, and `torrents` with seed 5.
All five passed, so there was nothing to trace. One run each does not prove that the full machine was the only cause, since a seed does not fix the timing.

At the same commit `three-sequencers` ran with seed 5 and only the cores varied. On two it passed. On one it broke L1 and O4 (5.5 s), L5 (36 s) and S5 (30 s), and gave no wrong answer.

[A later check](checks-of-version-3.md) sampled the cores during such failures, and found that a backlog also wastes work.

## Test
The backlog on one key has since been bounded: see bug 288. `TestTheBoundsOnWaitsHoldOnOneCore` is expected to fail. No test shows the waits whose cause was not traced.

That test was wrong at first. It ran all of `three-sequencers` on one core, and gave up after three minutes, so it could fail with "context deadline exceeded" before any wait was judged.
Now the network shares one core with a busy loop for 25 s, under the usual load and with no fault, and then has its cores back. The same judge sees the whole record. In 47 s it broke L5 (8.0 s) and S5 (26 s).

A reviewer who did not write it checked the new test. It broke L5 (23 s) and S5 (34 s), in 53 s, and gave no wrong answer. With neither the confinement nor the busy loop it passed, on four cores. So it shows this bug.
It is as strict as the old one: it has the same seed, scale and judge, and any broken promise fails it. The judge's second argument is only how many examples to print.
The trigger differs. There are no faults, which could excuse a wait, and the busy loop takes a share of the one core. So it shows waits on cores that are all in use, and not on one core that the network has to itself.
