# Asking the fastest replica

## The problem
On 400 groups a gateway's own phase had a p50 of 6.5 ms and a p99 of 113. A few machines of hosts always lose half their time, and each has a replica of a hundred groups.

A gateway asked its own zone's host of each group, and learned of a slow one only by a hedged request. Those came after 15 ms, and only one request in a thousand could have one.
The lesson then held for that host alone, for a second. A gateway asks a quiet group a few times a second, so it never learned anything in time.
A burst of nonces waits for the slowest of its preparations, so this tail is a burst's typical wait.

## What it does now
- **A mean for each machine** (`detector.Speed`), of the requests for witnesses that need no wait. It halves in half a second. The own zone's host is asked unless another's machine is faster by a third and by 3 ms.
- **No probes.** Each machine is credited with four answers that took no time. So one that is avoided seems fast again as its evidence fades, and gets just enough requests to stay avoided.
- **An early hedge,** after twice the mean of all machines, between 4 and 15 ms, for one request in twenty.
- **Checks of signers, and reruns,** choose among the nodes of one role by the same mean.

| Left out | Why |
|---|---|
| The loser of an early hedge is asked last for a second, as after other hedges | With one hedge in twenty, a third of all hosts would count as lagging. It is blamed only if it is still silent after 15 ms |
| Every nth request as a probe | It opens 1,200 connections from each gateway of a well network |
| Two requests for each fetch | Witnesses are most of a quiet host's [wake-ups](quiet-hosts.md) |

## Figures
On the fake clock, three machines have 40 groups that are each asked twice a second, and one is stopped for 30 ms in every 60. It gets under a fifth of the requests, where it had got nearly all, and has them all again within 3 s of its recovery.

Processes on 20 cores of a shared machine: `peak` at 4,000 tx/s for 10 s on two groups, with one first host stopped for 30 ms in every 60. Those groups are busy, so the old rule learned too. The phase is `prepare`, in ms, of what skips the lane.

| | p50 | p90 | p99 | The whole wait's p99 |
|---|---|---|---|---|
| Before | 4.7; 3.5 | 8.0; 7.4 | 27; 24 | 59; 52 |
| After | 3.3; 3.6 | 7.1; 7.5 | 15; 15 | 62; 64 |

So the whole wait shows no gain there. Two pairs on four crowded cores were worse after than before (p99 of 278 and 1,641 ms against 234 and 1,522), but their noise was sixfold.

**On 400 groups it has not been shown to help.** At `fbd92292` and 55,000 tx/s the phase had 12.9, 35 and 109 ms, on machines that lost far more time than before, and with other changes.
At the best gateway 5% took over 32 ms up to 40,000 tx/s, and 3.2% had waited as long for a nonce. At the two worst it was 20% and 26%. So most of the tail is now the gateways' own machines, and nonces.

## What earlier nonces add
The phase also has the wait for a sender's earlier nonce, which the step `nonce` now shows apart. On the scripted network, with six gateways, a log that takes 20 ms, and late arrivals with a long tail, steady calls waited so long in all:

| Each sender's calls a second | p50 | p90 | p99, ms |
|---|---|---|---|
| 10 | 25 | 39 | 66 |
| 25, as `peak`'s busiest users at 35,000 tx/s | 31 | 62 | 99 |
| 70, as at 100,000 | 78 | 127 | 161 |

They went one in each trip to the log. So for busy senders that wait is larger than a slow replica's.
