# The check of the promises, with the short path

A reviewer who wrote none of the system's code checked the merged work: the short path, the finisher, healing, EIP-7702, proofs and the explorer.

## The whole check
`lab/promises -strict -seed 4701` ran once at `2f9ae74d`, on a quiet machine with 32 cores, in 11 minutes. **All 57 scenarios passed.** [The last check](checks-of-the-new-path.md) passed 49 of 54, with another seed and a busier machine.

It had 1,070 faults and 2.2 million calls. go-ethereum replayed 741,452 transactions, and 8.2 million events were compared. Only 0.3 s was excused for a busy machine.
The longest waits without an excuse were 3.7 s beside a group that was down (P5), 2.7 s beside a lost node (L1), and 1.1 s for another lane (L3).

## What it does not show
We set the brief and the manual beside the judge, and added ten promises to [its list](../lab/promises/promises.md).

| Gap | What covers it |
|---|---|
| Most scenarios send about 230 tx/s. None aims at the lane's divided loops, the finisher's replays or the hosts' shared budgets, or counts whether they were reached | Their packages' tests, and the checks of `weft bench` |
| No scenario sends an authorization (EIP-7702) | The flag `-delegators` |
| No scenario asks for a proof or an address's list | The new flag `-explorer`, but only after the faults |
| Imports, joins, `weft balance`, `weft restart`, the `ots_` and `trace_` methods, streamed replies, tracers in JavaScript | Only their own tests |

## A filter that seemed to lose 21,813 events
A starved run of `outage-and-more`, with seed 4601, had broken E2 after polls had timed out. Its record was gone.

A gateway cuts a reply at 9 MiB, and counts an event as 512 bytes, 72 for each topic, and its data in hex. The judge knew of the cut, but measured the reply's JSON, which is a sixth shorter.
So it never saw that a page of ordinary events was full, and took all the rest for lost. Our first guess, that only a later poll was missing, was wrong: the judge complained even when later polls gave everything.

We ran that scenario and seed with pollers that waited until the end. The first reply had 11,774 events in 7.8 MB, and the judge reported 22,005 as missing, in the same words. The next three polls gave 11,684, 10,354 and 4.
The judge now counts as a gateway does, and finds E2 and E3 kept in that record. It still notices the lie "a filter skips an event". Pollers now read on after a long last reply, so that the rest is checked too.
That explains the report, but can't prove that the lost record had nothing else.

## Other runs, on three cores of a busy machine
| Run | Result |
|---|---|
| The run above, which shared its cores with the next for 50 s | Broke P5, R6, L2 and L5, with waits of up to 10.7 s. The examples that the judge showed overlap that time. No answer was wrong |
| `calm`, with `-explorer` and a draft of clients that delegate | Broke S5: gaps were refused after up to 16 s, as a strained gateway may. Broke L5: one proof timed out after 5 s, while history was sealing its block |
| `regroup`, `churn` and `each-disk` with those clients, seed 4701, `-scale 0.4` | Passed |
| `power`, `heal`, `lone-history` and `flip-replace` at `2f9ae74d`, with `-strict -seed 4702 -scale 0.5 -delegators -explorer` | Passed |
| `gone-back`, `restore` and `sleepers` at `3af0e8a7`, with `-strict -seed 4703 -scale 0.3 -delegators -explorer -workload peak -rate 200`, at a load average of 130 | The first passed. Before any fault, `restore` broke S5 twice, with waits of up to 18.6 s, and `sleepers` broke L5 once: tracing a block with 32 million gas took 5.9 s |

In that run of `restore`, even `weft_position` took 0.1 s, and some sends always took over a second. A gateway with such late transactions waits up to a minute for a missing nonce, as the manual says, but the judge allows 10 s.
We put these failures down to the lack of cores (bug 302), and did not trace each wait of the first run. **The judge excused no time in the last three runs,** so its test for a crowded machine misses some crowding.

## After the check
The whole check was not repeated for later mends. At `247c749f`, `churn`, `each-disk` and `pauses` passed again with `-strict -seed 4701`. The change to the judge has had no second reader.

## The whole check again, with delegations
At `e3be930c`, with `-strict -seed 4801 -delegators -explorer`, **53 of 57 scenarios passed.** 975,497 transactions were replayed, with no loss and no wrong answer. No failure was traced.

| Scenario | Broke | Evidence |
|---|---|---|
| `lost-zone` | L1, O4, L5; 6.7 s | After the zone returned, the delegators' sends waited, while others took about 30 ms |
| `sleepers` | L5, S5; 10.6 s | Likewise |
| `history` | P5, R6, E6, L5; 7.4 s | All slowed as the group returned. Later only delegators waited |
| `standstill` | L5, S5; 12.8 s | Over 18,000 sends met the restarted gateways within 4 s |

So a backlog of racing authorizations drains slowly after a fault. That was [bug 374](bug-374-racing-authorizations.md). The judge allows a nonce gap 10 s (S5), where the manual allows a minute.
