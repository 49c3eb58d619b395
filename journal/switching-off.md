# Switching off each rule of admission

We switched off 57 rules, one at a time, to delete those that nothing misses. **Each was missed, so none was deleted.** But for half of them no test noticed.
Those (✚) now have one, mostly in `txpool/admission_test.go`.

The figures are from the pool's scripted network, with four cores and virtual time. Times are the longest wait, in ms, unless they are called usual, which is the median.
Each case was made to need its rule. So the table shows that a rule works, and not that real traffic needs it or that its constant is right.

| Rule | Case, and what was measured | With | Without | Verdict |
|---|---|---|---|---|
| **Cores** | | | | |
| Lines are fair between clients | Another client's call, behind 800 | 5 | 511 | stays ✚ |
| And between contracts | A call of another contract | 4 | 508 | stays ✚ |
| By cost; corrected after each run (2 rules) | 200 cheap calls beside dear ones | 75 | 176 for each | stay ✚ |
| A newcomer has no credit | A call when a new flood begins | 6 | 54 | stays |
| A run's cost is capped by its gas | Mints whose runs take longer than their gas explains | 2,227 | 12,653 | stays |
| Holders of locks go first | Mints beside a flood on 8 keys | 72 | 388 | stays |
| But leave a quarter | A call without locks, beside 200 keys | 16 | 866 | stays |
| A budget of gas | Light calls' usual wait, as 24 new clients burn 4M gas | 184 | 314 | stays |
| A slow client is in the slow class | Light calls beside runs of 20 ms | 3 | 34 or more | stays ✚ |
| That class has half the cores | Light calls beside 12 slow clients | 3 | 285 | stays ✚ |
| A rest after a slow run | One client's runs of 20 ms, in 400 | 10 | 20 | stays ✚ |
| **Hosts** | | | | |
| An attempt claims its gas | Gas that an attempt predicted as cheap can use | under 150,000 | 3.9M | stays |
| A second of slow work; lost gas counts (2) | Long runs in the log, of 50 | under 5 | 50 for each | stay |
| Bytes of large attempts | MiB unfinished, of 18 | 8 | 18 | stays ✚ |
| A bound on the overlay | Unfinished attempts, of 9,000 | 4,500 | 9,000 | stays ✚ |
| A bound on a key's attempts; also for retries (2) | Unfinished attempts | at most 544 | 1,536; 1,087 | stay |
| Equal shares beyond a bound | Another client's call, with the overlay full | 4 | no answer | stays |
| **Age** | | | | |
| The backlog gives way | New calls behind a backlog | 11 | 261 | stays ✚ |
| But has one turn in eight | Left of 40 old calls, after 500 ms of overload | 0 | 37 | stays ✚ |
| Its window; which shrinks (2) | New calls' usual wait, as 6,000 drain to hosts that take 1,000 a second | 163 | 2,054; 2,050 | stay ✚ |
| A baseline for slow attempts | Draining 4,000 to distant hosts | 3,643 | over 7,000 | stays |
| It needs two periods; of a small window (2) | As for the window | 163 | 785; 595 | stay ✚ |
| Refusal after a second | Heavy calls turned away, of 64 | 32 | 2 | stays |
| Unless there is room | Refused, of 1,000 that wait for a nonce | 0 | 1,000 | stays |
| **Memory** | | | | |
| A share of the bytes | A flood while the log is silent | under 300 MiB | over | stays |
| Keys count; a run needs room (2) | Calls kept, of 4,500 with 120 keys each | some refused | all for each | stay |
| Shares end at twice the limit | Calls kept, of 200 clients, with room for 10 | 26 | 200 | stays ✚ |
| A bound for each sender | Calls kept, of 8,292 | 8,192 | 8,292 | stays ✚ |
| A waiting job drops its run; and its needed keys (2) | Bytes of each; keys of each | 1,635; 8 | 69,987; 143 | stay ✚ |
| **Locks** | | | | |
| A key's queue is bounded | A call that shares one key with 400 others | 21 | 134 | stays |
| Flows in a key's line | The same, with their other key full | 21 | 158 | stays ✚ |
| Readers share a lock | Mints beside 300 readers | 10 | 89 | stays ✚ |
| Keys written lately are locked | A reader of 100 keys that others write | 115 | no answer in 200 | stays |
| Successors leave the queues | 1,200 mints of four senders | 315 | 349 | stays ✚ |
| Slow runs under locks are charged | Mints beside slow readers | 18 | 183 | stays |
| So are many fetches | Mints beside calls with 8 fetches | 56 | 283 | stays |
| Each fetch counts in the line | Mints beside calls with 1 | 36 | 266 | stays ✚ |
| A client that gives way queues again | Mints beside calls with 8 | 56 | 277 | stays |
| One at a time | Runs, for calls with 4 | 5,542 | 8,159 | stays ✚ |
| Behind all others | Mints' usual wait beside slow ones | 10 | 17 | stays ✚ |
| But only until it has paid | Its calls beside a flood | 231 | no answer | stays |
| **Voids** | | | | |
| Voids are charged; the client is doubted; and gives way (3) | All voids, when a client arranges 200 | 254 | 2,217; 2,241; 775 | stay |
| Only those from its own keys | Mints beside those | 56 | 1,311 | stays ✚ |
| Good outcomes pay for voids | A busy client with 4 voids a second | 26 | 4,205 | stays ✚ |
| A debt outlasts the client's jobs | All voids, when it leaves after each of 40 | 57 | 164 | stays ✚ |
| Attempts that are turned down count | Mints beside nonce gaps | 9 | 503 | stays |
| **Before the pool** | | | | |
| Quotas | Refused, of one call over its quota | 1 | 0 | stays |
| Clients take turns at the intake | A request's place behind 60,000, in a unit test | 2nd | behind all | stays |

The weakest are that successors leave the queues, which changed no wait by more than 4% in the other cases, and that a client which gives way goes one at a time, and last.
Try those first on a real network. We switched off no two together, so one rule might still do the work of several.

## What it found

- **A stall undoes the window.** If the hosts in the window's case stop for a second, new calls usually wait 549 ms in the two seconds after that. The likely cause is that the window grows in each tick in which no attempt ends. This is not fixed, and has no test.
- **The baseline has a price.** It takes part of the backlog's own queue for the usual, so that case has 163 ms with it and 68 without.
- **Flows in a key's line help only if the other key is full of attempts.** If the calls only wait for their runs, and touch the shared key first, they are all one flow in its line: 134 ms, with the rule or without.
- **The bound on the overlay is soft.** It keeps jobs from cores, so those that have had their run still enter: 4,500, for a bound of 4,096.
- **New clients are not yet known to be slow.** Each gets a run of the whole budget in the fast class, hence the 184 ms above.

## What was not measured

Nothing here ran on a real network, or in the simulation. The scripted network has no sockets, and the pool's own goroutine takes no time in it. So we did not switch off the bounds on connections,
requests and bytes in `jsonrpc` and `share`, the turns of batches, or the four arrivals for each step of the loop. They guard memory or were [measured when they came](fair-shares.md#bursts), and stay.
Nor did we switch off the question to the log before a refusal, or the check of funds: P4 rests on the first, and the second is no rule of load.
