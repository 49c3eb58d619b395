# Checks of the rebuilt main path

## Bugs 357 and 358: two simulated seeds
About one seed in a thousand fails a bound on waits. Neither gave a wrong answer, and each has a marked test in `lab/sim`.
- **357, seed 200570.** One sender goes on at about 30 nonces a second. Its creations are predicted to succeed, but fail, and so make their followers void. Predictions ignore `NoDeploy`, which is the likely cause.
- **358, seed 1832.** With one host in each group, a light call has no receipt after a second. It was [traced later](bug-358-a-new-client-starved-in-the-lane.md).

## The promises on a starved machine
The first run of `lab/promises -strict -seed 4601` shared 32 cores with about 300 runnable threads, and was ended after 23 of its first 27 scenarios had failed. Most broke only bounds on waits. Others ended with thousands of calls still open.
The judge then also reported subscriptions that lacked their last items, saved transactions that had not run, and pending nonces that were one too high. It judges those by the blocks at the run's end, so they probably follow from the backlog. We read the judge, and did not trace those calls.

**Without cores, the network feeds its own overload.** In the second run, below, `links` made 740,839 offers to lanes for 44,809 transactions, where a passing run before the rebuild made 27,896 for 32,914. After a minute, the lane had returned 35,413 of 61,680 offers, and gateways had 1,200 transactions waiting for a core.
Our guess is that witnesses grow too old while an offer waits, so the work is thrown away and done again. That belongs to bug 302, and may be why resends still halve the rate (bug 72). We did not starve the earlier build in the same way.

## The second run
The same seed at `b0be0ed9`, with other work on some cores for its first four minutes: **49 of 54 scenarios passed.** No receipt or read was wrong, and nothing saved was lost.

| Scenario | Broke | Evidence |
|---|---|---|
| `links` | S4, S5, L1, L5, O4, and E5 with O1 | It had no core to spare for 148 s, and collapsed as above. Three subscriptions to headers stayed open, and were 67 to 88 s behind at the end |
| `outage-and-more` | P5, R6, E6, L5 | Waits of up to 8.9 s after a group's return. It failed before the rebuild too |
| `history` | P5 | Six waits of up to 6.4 s. Likewise |
| `torrents` | L5 | A hostile client's requests outlasted the load by 45 s |
| `lost-zone` | L1 | A surviving sequencer said that no sequencer leads, as the zone returned |

## The simulation shows two planted bugs less often
After the rebuild, none of the first 500 seeds showed "a predicted input passes for its witness" or "a refusal does not look at the nonce". Of about the next 800, two showed the first, and nine the second.
`TestPlantedBugs` now begins its search for those two at seeds 750 and 519. That proves only that the checks can see them: the simulation needs faults that reach both cases on purpose.
