# The check of the promises on version 2

Somebody who wrote none of the code ran [the check](../lab/promises/README.md) with `-strict` at `66c43665`, on two new seeds. Seven runs went side by side, with four cores each. No run was repeated, and no limit was changed.
The later commits for bug 266 were not in that build.

**No run lost anything or gave a wrong answer. Some broke bounds on waits, and the second seed did not finish.**

## Seed 4401: all 48 scenarios

45 passed. There were 1,097 faults and 2,067,481 calls, and 654,358 transactions were replayed. 27 polls needed the excuse of bug 155. The bound in all three failures is 5 s.

| Scenario | Broken | Cause |
|---|---|---|
| `stutter` | L1, O4: 6 calls, up to 5.65 s | The lane was paused for 100 ms at a time, and stayed named. That is the open part of [bug 244](bug-244-a-lane-that-keeps-stopping.md) |
| `restore` | R6: one poll, 5.16 s. E6: 701 events, up to 5.23 s | They waited just after the group had returned. About 4,400 sends ended in the next 6 s, and `weft_position` slowed from 2 ms to 50 to 80 ms. A gateway was recomputing events, since the group's hosts lagged |
| `sleepers` | L5: 2 sends, up to 5.27 s | Two gateways returned with 26 s of sends each. `weft_position` took up to 250 ms while those drained, and the two sends were new calls of a busy contract |

In the last two, calls of every kind were slow, which points to [bug 302](bug-302-waits-on-too-few-cores.md): a backlog fills the four cores that the whole network shares. That is an inference, and nothing was mended.
The first release passed both scenarios with this seed, once each, under its own judge. That judge set aside 0.4 s in `restore` and 14 s in `sleepers`. So **version 2 may drain a backlog more slowly;** single runs so near a bound can't tell.

## Seed 4402

**Its waits say little.** The virtual machine lost much of its processors' time to its host: 36% on average in the last six minutes, and up to 59%, by `vmstat`. Compilers ran on the same cores too.
In the first seed, a sample showed no such loss, and the judge set aside 1.3 s in all.

15 passed, 13 failed, and 20 did not run or were stopped for lack of time.

- **Passed:** `outage`, `carry-on`, `gateways`, `disks`, `power`, `clocks`, `storm`, `gone-back`, `hanging-disks`, `narrow`, `slow-disks`, `thin`, `stragglers`, `random`, `abuse`.
- **Not run:** `calm`, `events`, `overload`, `three-sequencers`, `flip-replace`, `each-disk`, `restore`, `hostile`, `quotas`, `upgrade`, `leader-apart`, `follower-apart`, `lone-history`, `churn`, `sleepers`, `shuttle`, `few-clocks`, `unsealed`, `stutter`, `move-apart`.

| Scenario | Broken, with the failed checks and the longest wait | Seconds that the judge set aside for a busy machine |
|---|---|---|
| `standstill` | L5: 6957, 7.19 s | 18 |
| `links` | L1: 1, 5.47 s | 1 |
| `ranges` | L5: 122, 7.92 s. L6: 1 | 36 |
| `all-at-once` | R4: 1. L10: 56038, 7.25 s | 5 |
| `outage-and-more` | L5: 154, 8.45 s | 48 |
| `lanes` | L3: 3, 3.66 s | 0 |
| `replace` | L1: 1, 5.16 s | 12 |
| `pairs` | L1: 18, 6.27 s | 16 |
| `zones` | L1: 190, 8.50 s | 12 |
| `history` | L5: 653, 6.36 s | 16 |
| `move` | P5: 40, 3.84 s. R6: 4, 7.53 s. E6: 216, 5.12 s. L9: 81, 7.53 s | 21 |
| `growth` | L1: 1000, 11.79 s | 10 |
| `torrents` | S5: 22, 12.73 s. L5: two clients still waited after 45 s | 51 |

All but R4 are waits. I put them down to the machine, as in bug 302, but **traced none of them,** so this seed needs a quiet machine. Look first at `links` and `lanes`, where little was set aside, and at `ranges`.
There, a whole group was wiped, and one of its hosts was still not ready after 45 s. The hosts kept leaving the log because "a peer is seconds ahead".

### Bug 352: the judge called a right trace wrong

R4 in `all-at-once`, and with it O1, O2 and P7, was the judge's mistake. The abuser deployed 24,577 bytes of code, which fails, and a reader happened to trace that block.
go-ethereum's `callTracer` gives no output for any failure but a revert, and nor did Weft. The judge's replay dropped the output only if the code's storage ran out of gas.
It now follows `callTracer`, and the same record keeps R4 in all 4,480 checks. The judge still compares the output, so it is as strict; nobody else has checked that line.
This may also explain the two [unexplained failures of R4](one-harness.md#runs), which were beside the abuser too.

## The list of promises

I compared [the list](../lab/promises/promises.md) with the brief, the README, the changelog, and the manual's pages on promises, clients and operating. It lacked P8, R9, E7, H9, L13 to L15 and K15 to K18, and bug 266 among the weaker readings. It also still said that every repeat of a filter's reply is `LIMITED`.

- **Nothing judges** X4's "a backup holds no private key".
- **Only the bench measures P8,** the brief's scale, and its published runs are of earlier builds. This check sends about 230 transactions a second.
- **Tests, but no run of this check, judge** R8, R9, E7, H4, H7 to H9, L12, L15, K2, K3, K7 to K14, K16 to K18, X1, X2, X4, X6 and T3 to T5. So no scenario recovers a whole network, or upgrades the first release's folders.
- **Few checks** stand behind H6 (7), K1 (4), X3 (4) and K6 (2).

## Are the changed tests as strict?

These verdicts come from reading. I ran none of these tests.

| Change | Verdict |
|---|---|
| E3's repeats | Stricter without `-strict`: a death must be recorded, and only one reply may come again in a poll. **Looser with `-strict`,** which used to fail on every repeat, and now passes one if the gateway died within 250 ms. The manual admits that limit, and the first release called it bug 86 |
| Gaps in `logIndex`, in the judge | It follows the manual's new bound. It is tighter than 1,024 for each attempt only from about the 17th attempt of a block, and **looser before.** It allows 8 for every attempt, mispredicted or not, so it does not judge that gaps are rare |
| The same, in the simulation | As strict. Each entry's first index must be exact, and the allowance counts what is at risk, even if no gap came of it. A single gap may be larger, as the promise now allows |
| The simulation's calls with many logs | The calls of up to 1,364 logs are as frequent as before bug 347, and the rare calls of 8,208 are an addition. But **a workload was made lighter after a seed failed,** and the system was not mended. The failure, as [its page](bug-347-spoiled-claims-of-logs.md) describes it, is of bug 288's kind |
| `TestWrongPredictionsAreHarmless` | As strict as at `470fde3b`: right answers, and every call ends. It is looser than its first port, since it also excuses refusals and errors |
| The planted "a client may take all" | It must still break L10 with a failed call, and not a slow call. It gets six seeds and more stalls, where it had one run. No control shows that a sound build bears those extra stalls |
| The two tests of a removed gateway | As strict. The assertions are the same, and both fail unless the lane takes the offer |
| S3 and the abuser | Narrow enough: one client, and one error that comes before the request is read. P4 still holds that refusal. The judge does not check that the abuser's share was full |
| The tests of memory | All six remain, with their loads and bounds. Three now use the true peak and fail if the gateway dies, which is stricter. A failed write no longer fails `TestWaitingCallsKeepWithin…`, so it could pass without its load |
| The tests of many waits | As strict: 120,000 calls, and 3 s. The dev network's calls are now paced, and neither version checks that they were all waiting |
| The lane's cuts | As strict. The burst of 300 mints within 10 s now comes in all three cuts, beside a steady load |
| The metric of subscriptions, the opening logs in `numbersOf`, and the lease in the planted old disk | As strict. They change only the set-up, or skip logs that are not the test's |
| A host that has computed wrongly | Ending the load first fits the admitted limit, and all hosts are still checked. It is **weaker than the first release's marked test of bug 177,** which demanded no wrong witness. That bug became a limit, and was not fixed |
