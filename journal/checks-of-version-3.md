# The check of the promises on version 3

A developer ran [the check](../lab/promises/README.md) with `-strict` at `c2f7ea0e`: all 48 scenarios, once each, with the new seed 7301. Two ran at a time, on four cores each, while other work kept the rest of the virtual machine full.

**No run lost anything or gave a wrong answer, but for bug 86's repeat. 34 passed, and 14 failed.** Of the 55 promises that it judges, 43 were kept, 11 broken and one limited.
There were 843 faults and 2,762,651 calls. 757,501 transactions were replayed, and 1,022,090 receipts compared.

## The failures

Each core's and each process's CPU time was sampled every second, since the judge sees neither stolen time nor how full the cores are.

| Scenario | Broken, and the longest wait | Cause |
|---|---|---|
| `all-at-once` | S7: a call had no answer in 86 s | New: [bug 501](bug-501-a-call-fetched-codes-one-by-one.md) |
| | L10: a poll was hung up on | One gateway stood still for 2.4 s while the abuser's unfinished requests filled its memory. The others answered in 0.1 s. See [below](#huge-pages) |
| `lanes` | L3: 4.2 s | New: [bug 503](bug-503-a-lane-without-hosts-stays-named.md) |
| `power` | E3, as documented, twice | Bug 86: a filter's reply came again, since its gateway died as it wrote it |
| `abuse` | L10: 6.4 s | [Bug 302](bug-302-waits-on-too-few-cores.md). The abuser emitted 40,000 events in one transaction. Each of three subscriptions got them at a steady 9,000 a second, and the judge allows the last of them 5 s too |
| `standstill` | L5: 22 s. S5 | Bug 302, after 25 s without gateways. See [below](#backlogs) |
| `history` | L5: 23 s. S5 | Likewise, after 25 s without a group. The cores were 3 to 7% idle |
| `outage` | P5: 12 s. R6, L2, L5 | Likewise: the third outage's backlog lasted into the fourth. The cores were under 9% idle, and 4 to 8% of their time was stolen |
| `torrents` | L5: its backlog took over 45 s. S5 | Likewise. The cores were under 7% idle |
| `replace` | L1: 7.2 s. S5 | Bug 302: the machine's host took 18 to 56% of the cores' time for the first 50 s |
| `few-clocks` | L1: 35 s. L5 | Bug 302, by the developer's own fault: a compiler took up to half of the cores for 35 s. Its `nice` did nothing, since this kernel shares cores by session first |
| `overload`, `upgrade` | L4: 37 s, and L5. L1: 8.2 s | They ran beside such builds and simulations too, and the judge set aside 13 and 5 s. `overload`'s L5 is also bug 288's symptom. Neither was run again |
| `disks` | Three waits, of 1.1, 5.0 and 5.6 s | `weft_position` took 50 to 150 ms in place of 10. That fits bug 302, but the three calls were **not traced:** [bug 517](bug-517-waits-that-were-not-traced.md) |
| `restore` | L2: two waits, of 1.00 and 1.16 s | **Not traced:** bug 517 |

S5 follows from the others. A gateway that has lately seen trouble rightly waits for up to a minute for a missing nonce, and the judge allows that only near a fault that it knows of.

## Backlogs

Without a fault, the check's network and clients took over three of their four cores. So little is left for a backlog: `standstill`'s mostly drained at 300 to 600 positions a second, while 230 a second were being sent.
These ran side by side, once each, on four cores each. "Gone" is when no send of the ordinary clients had waited for 2 s.

| Scenario and seed | The first release | Version 3 |
|---|---|---|
| `standstill` 41 | Breaks L5: 16 s | Breaks L5: 18 s |
| `restore` 4401 | Passes. The backlog is gone after 4.2 s | Passes. 7.0 s |
| `sleepers` 4401 | Passes. The longest is gone after 4.0 s | Passes. 5.2 s |

So `standstill` failed on four such cores in each of three runs, and that is not new. But the first release drained faster in all three pairs, as [the last check](checks-of-version-2.md) suspected. Single runs do not say by how much.

**A lead: a backlog wastes work.** Most runs offer each transaction to the lane about once. The two of `standstill` did so five and eight times, `history` 4.6 times and `few-clocks` 13 times.
Midway through `history`'s backlog, the lane had returned 15,291 of 30,666 offers. No metric says why. So it is not shown that too few cores are the whole cause.

## Huge pages

Nodes other than hosts ask for huge pages, [because page faults were dear](lanes.md). On this machine the first touch of 512 MiB took 1.8 and 2.2 s in huge pages, and 0.36 s in small ones.
A gateway with no other load then got the abuser's unfinished requests three times:

| | Its time in the kernel | Another client's longest wait |
|---|---|---|
| As it ships | 2.0, 2.8 and 0.4 s | 483, 474 and 15 ms. The third time, its heap did not grow |
| With `GOGC=400`, which also turns huge pages off | 0.7, 0.5 and 0.8 s | 138, 49 and 68 ms |

So on such a machine a growing heap holds a gateway up, and probably did so for longer beside 23 other nodes. Nothing was changed: on the machines of the earlier measurement, it was small pages that held the log up.
