# What testers tried and found after the second release

Each tester was a model that had written none of the code, and worked on real processes. A find counts once it has repeated, and has passed without its trigger.

## On `d9dab741`

| Part | Found | Held |
|---|---|---|
| The core, against every promise | 475, 476, 479: all are stalls on slow links | Seven runs with 168 faults and 92 moves, four of them at over 2,000 tx/s. All 792,386 receipts and 38,473 reads matched a replay. Of 183 promises, 59 were kept, 30 broken and **94 untried**. Known bugs broke 23 of the 30 |
| Clients, keys and quotas | 463, 465 to 468 | 41,173 receipts under 230 faults and 87 changes of keys. Every account matched a model, and none of 2,163 refused transactions ran |
| The operator's tools | 469 to 474, 477, 478, and one more case of 451 | 70 losses of power on a backup's disk; large transactions through a recovery; 115 moves under faults |

## On the fixes

| Fixes tried | Broken | Only read, or not reached |
|---|---|---|
| The cluster file, refusals and reads | 129, 306, 426, 450 | 410, 416, 430, 445 |
| The log, stores' owners and backups | 96, 402, 408, 414, 447 | 296, 326, 419, 433, 448 |
| Dropping history | 421, twice | 33, 107, 310, 313, 361, 404, 405, 409, 423, 425, 435, 436, 454, 469 to 474, 477. The try of 183 showed nothing either way |
| Rules 3, waits and quotas | 29, 440, 463, 465 | 145, 263, 439, 442, 475, 476, 479 |

Each bug's page says what became of its break. Three were regressions: 306, 440 and 447. That of 447 was the worst, and came from two fixes that each passed alone: a removal made every sequencer exit.

## On `5540f4a6`, which had those fixes

Each of the three worked for an hour.

| Part | Found | Held |
|---|---|---|
| The core, against every promise | Holes in the fixes of 107 and 479, and a regression of the log's time (175) | Five new seeds with 277 faults and 179 moves. All 296,369 receipts and 29,956 reads matched. 102 promises were kept, 5 broken and **76 untried**; the other two testers tried some of those |
| Clients, keys and quotas | 494, 495, 498, 499, a hole in the fix of 463, and regressions from those of 263, 306 and 464 | Foundry, go-ethereum's client, Subsquid, Ponder, viem and ethers gave no wrong answer in 475 faults and 51,066 receipts |
| The operator's tools | 486, 497, a case of 49, and holes in the fixes of 413, 469, 472 and 478 | 128 recoveries, 17 disorderly upgrades, 113 changes of nodes and 42 drops, most under kills |

## On the fixes after that

| Part | Broken | Held | Only read, or not reached |
|---|---|---|---|
| History, backups and hosts | None | 33, 129, 361, 458, 483, 484, 486. These were checked with `weft bench` and `weft verify`, not a checker of the tester's own | 108, 125, 145, 327, 409, 480, 487 to 490; 485 with damage |
| Gateways | 29, and by regression 86 and 463 | 72, 91, 263, 306, 440, 457, 464, 481, 482, 494, 498, 499 | 254, 426, 439 |
| The log | 96 twice, once by regression; 175 | Pledges (49): none of 46,522 receipts was lost or doubled in 281 rounds with reboots and old disks. Also 107, 413, 451, 478 | 326, 414, 416, 435, 493 |
| The last fixes | None, but this tester only reran cases | Those that had broken 29, 86, 96, 175 and 463, once each | 35, 75, 244, 415, 475, 491, 492, 493, 500 |

Each bug's page says what became of its break. One stays: amid an upgrade, an empty host of the second release still counts as heard (96).

## On `c2f7ea0e`

Each of the three worked for over an hour.

| Part | Found | Held |
|---|---|---|
| The core, against every promise | 514, and that in a burst one sender keeps 11,219 waiting transactions, not 8,192 | 17 seeds with 454 faults and 1,605 moves. All 78,650 transactions and 34,514 reads matched. 169 promises were kept, 13 of them on weak evidence, and 6 broken. The other 8 need more machines, 32 free cores or systemd |
| Clients, keys and quotas | 515, 516, and four regressions: three waits near a quota of state, and a `finalized` nonce that needed its group | The fixes of 125, 244, 254, 327, 426, 439, 458, 480, 491 and 500. 49,293 transactions under 98 faults and moves matched every filter and subscription |
| The operator's tools | 506, 508, 511, 520 | The fixes of 35, 326, 409, 415, 416, 435, 485, 487, 489 and 490. 116 kills or losses of power amid a restore or recovery, 60 amid a backup, and 228 damaged files |

Not reached: the fixes of 75, 108, 488 and 492. [The strict check](checks-of-version-3.md) of the same commit found 501 and 503.

A developer also ran again the 83 Go tests that had first shown the bugs of `d9dab741`. 76 passed, and three were skipped for want of a small disk or an old binary. One is bug 313, and two showed 506 and 507.
In that of 423, the recovery asked for the file `ledger` to be deleted, which the test does not do.

## On the fixes of those finds

| Part | Broken | Held | Not reached |
|---|---|---|---|
| The log | 414, with a loss, and 507: both are mended. 400 in a rolling upgrade | 49 in about 125 restarts; 57, 96, 168, 174, 175, 506 | |
| History and backups, for only ten minutes | 510 by regression, which is mended; 452 | 9, 415, 483, 508, 509. Folders and backups of three earlier builds opened whole | 108 and 266 with wrong data; buckets |
| Gateways and hosts | 29, 306, 501 | 502, 515 | 177, 491 |
| The last fixes | The words of the refusal of 512 | 172, 304, 513, 519, and the mends of 510 and of the three waits near a quota | 256, 520, and the mends of 414, 501 and 507 |

## On `a46b7932`, and the fixes after it

These testers lost most of their time, so little that they missed is ruled out.

| Part | Found | Held | Not reached |
|---|---|---|---|
| The core, against every promise | | | All: it ran nothing |
| The core again, on crowded cores, with the project's own judge | Two mistakes of the judge, and three long waits that were not repeated | Nine runs showed no loss or wrong answer. 39 promises were kept, and 9 judged broken | 135 promises |
| Clients, with four scripts | 525 | 501 for reads, and three mended regressions | Nearly all |
| The operator's tools, for eight minutes | 524 | 507, 520, and 414 on weak evidence | Certificates, buckets, changes of nodes and upgrades |
| The fixes | That of 96 changes the steps to put a test network back | 96, 456, 512, and easy cases of 175 and 400 | 29, 306, 414, 483, 521, 522, 524 |

## On `7f7b87fc`

Each of the three worked for up to an hour, on crowded cores. None lost a saved transaction, or saw one run twice.

| Part | Found | Held | Not reached |
|---|---|---|---|
| The core, against every promise | 529, and two holes in the fix of 29 | Over 93,000 transactions in 12 runs of the judge, and about 24,000 in a replay by go-ethereum, with a run of 485 faults. The fix of 456. 58 promises were kept, a few on weak evidence | **116 promises.** Of nine that were judged broken, five were waits on overloaded cores, which were not traced |
| Clients | 530, two regressions of 306, and two of 29 | 41,418 transactions under 306 faults, also with gateways of two releases | Cuts, moves, traces, 483 and 521 |
| The operator's tools | 531, a hole in the fix of 512, and a regression from that of 524 | Upgrades under load from `d9dab741` and `a46b7932`, 2,212 queries of the old past, 12 of 14 long runs of random procedures, 414 and 524 | 400 and 483. The other two runs, and one check after a recovery, failed by what the tester took for faults of its own scripts, and were not run again |

A tester of the fixes that followed broke the first mend of 524. Those of 29, 306, 415, 423, 452, 512, 525, 527 and 530 held, though 415 was tried only with honest stores, and 525 with 50 codes. Not reached: 528, and the second mend of 524.
One of its six runs under faults reported a nonce that ran twice, and its record was not kept. That script could sign two identical rivals, which is the likely cause, but was **not shown**. Five runs with a corrected checker, of about 35,000 transactions, were clean.

## On `c824e274`: sends, the newest block and leaks

One tester, on four crowded cores. The network had three sequencers, two gateways, a lane and round trips of 2 ms. Up to 90 senders used go-ethereum's client, over HTTP and WebSockets, on a hot counter, a mint, a call that reverts and a transfer.
Gateways, the lane, the leader, all sequencers and hosts were killed or paused, 23 times in all.

| Part | Found | Held |
|---|---|---|
| A second, equal send (533) | | None of over 215,000 sends after a receipt got the hash, at either gateway. Nor did a batch |
| A first send, and copies | [549](bug-549-already-known-too-soon.md) | Every hash and every "already known" of a first send had its receipt at once |
| The order of acknowledgements (147) | | Of about 100,000 transactions, none ran before one that had been acknowledged when it was sent |
| The newest block (534) | [550](bug-550-calls-that-named-the-open-block.md), [551](bug-551-a-block-filter-gave-the-open-block.md) | `eth_blockNumber`, `eth_feeHistory`, and blocks and calls at `latest`, `safe` and `finalized` never named a block that took a later send. With no leader they gave an error. `eth_blockNumber` answered with every host paused |
| A gap, at alternating gateways (535) | | "nonce too high" within 9 s, by both methods, also with the leader or a gateway killed meanwhile |
| Libraries | viem's `fallback` turns a lost answer into a `NonceTooLowError` (549) | ethers 5 and 6 and viem, also with nonce managers or fallbacks, never signed again after errors 4, 7 or 8, a lost answer or a 503. A proxy made up the 4 and the 8 |
| The ops port (537) | | From an address that is not loopback, no page of a sequencer, gateway, host or history node named a team or a contract, with no token, an empty one or a wrong one |
| Keys in the clear (538) | | 403 for the URL, a bearer token, WebSockets and the console, also with forged `X-Forwarded-…` headers |
| `weft confirm` with no leader | A damaged or foreign `ca.key` gets the same message as none | It was refused without the right `ca.key`, and taken with it. A wrong or used ID confirmed nothing |
| Zones (539) | | 19 odd lists and flags each gave a spread layout, a warning of its weak zones, or a clear error |
| The hot pool | | 4,907 receipts at 500 a second, and `weft verify`, with no mismatch |

The scripts that had shown 147, 533, 534, 535 and 539 now pass. Not reached: a real error 8, log filters and subscriptions.
A backup with a replaced certificate got nothing from hosts that had missed the replacement, while all other keepers were paused. That is weak evidence for 173, since it may not have come as far as asking for state.

`TestBlockhashFollowsAnOverriddenNumber` failed once, by chance. It returned a hash from a deployment, and code may not begin with 0xef, as one hash in 256 does. It and the test of `PREVRANDAO` beside it now call a contract.

## On `f4c899be`: questions, and recovery from any survivors

One tester worked for half an hour, on four crowded cores. Two to four senders resent until they had a receipt. Each check compared every receipt, the order of each contract's events, its counter and balance, and every nonce.
A loss of power was a kill and the loss of the memos, so no unsynced write was dropped.

| Part | Found | Held |
|---|---|---|
| Losses of power | | 16 under load, with one to three history nodes, four of them after a rolling upgrade from `48af630c`, which asked nothing. The log went on within 3.1 s with a group or a history node missing, and with both if another history node was left. Without the only history node and a group it asked, as the manual says |
| `weft dev` with an unsynchronised clock | | Seven folders of the four releases, with one and three sequencers, each restarted twice: receipts came within 2 s |
| Old disks and questions | **545,** which lost saved transactions, and 548 | Stale, repeated and malformed IDs; no `ca.key`, or another network's. Wiped history and relays never vouched, however they were restarted. No restart ended a lone sequencer's question, or that about the time |
| Recovery without a backup | **543,** a wrong balance; **546,** a deleted folder; 544 and 547 | Six sets of survivors gave back every receipt up to the named position, or called it pruned. Four sets that can't suffice were refused, as was another network's folder. 15 kills midway, with a bucket and with a shared folder. A second recovery from the store alone. Archive hosts after a drop and a move, from an old cluster file |

545 was found by a stray line in a status, and not by a check: the first two scripts for it passed, since the wrong sequencer won the election.
On the fixes, a host refused another group's store of `d9dab741`, with history away too. Dev networks of all four releases came back without a backup. The scenario `blackouts` passed once.
Not tried: a store that has to ask (108, 266, 415), 353 and 414 on real disks, five sequencers, a network without history, and a real S3 server.

Two further finds became open bugs: [552](bug-552-late-survivors-after-a-lost-recovery.md), which loses saved transactions, and [553](bug-553-another-networks-cluster-file.md).
A third is no new fault. After a recovery without any history, an archive host has "all old state", but gateways refuse its old blocks as pruned. Only history's segments and indexes said at which position those blocks ended, and the recovery names them as a gap.
So the refusal is true, as for any lost index ([109](bug-109-what-no-node-keeps.md)), and the state is still read by position. `TestAfterARecoveryWithoutHistoryOldStateIsReadByPosition` shows both, and the manual now says so.

Leads:
- While the log waits for an answer, `weft status` says that held-up transactions wait for "a core of the gateway".

## On `8d4c7753`: shared runs, deadlines and uploads

One tester worked for half an hour, on four cores that other tests had too. So it could judge answers, but no wait. It found one wrong answer, in a list, and no loss.

| Part | Found | Held |
|---|---|---|
| Kills, pauses and wipes of up to seven nodes at once, under `weft bench` | | `hot-pool` (27,077 receipts, 11 faults) and `peak` (31,442, 10), with three lanes and three forerunners, while `weft balance --by load` ran. `steady` among 50 million senders on plain `weft dev` (26,845, 9). All receipts matched, and `weft verify` found nothing |
| Heavy calls in one group | | 2,254 calls changed 684,777 slots, amid 14 faults of its hosts, two orders to move a contract, and an upload. `weft verify` passed, whole and with `--group`. No metric says whether a spill was written as tables |
| Wrong runs | | The seven cases of `TestPlantedWrongRuns` |
| Expired entries | | Three with authorizations, a creation, one with an access list and one from a delegated sender. Receipts, call traces, status, nonces and code stayed the same after a restart, the retention, a group's replay and a recovery from history |
| Rivals | | 4,384 for 1,482 nonces, at three gateways, while nodes were killed and paused. One ran for 1,360 nonces. For the other 122 none did, and each had a rival with a deadline or a refusal that may be repeated. None that was refused ran, and each of those told "(final)" was sent again in vain |
| Bad input | | 26 calls of `weft_status` and `weft_hotKeys`, 14 conditions, and 6 values of `--until` |
| Uploads | [568](bug-568-a-backup-without-its-snapshots.md) | The command was killed three times and hosts six, with an object damaged and one deleted. Four recoveries to a time or position passed `weft verify`: with a lost and a cut object, with damage beyond the parity, to before the oldest manifest, and two of them repeated with another end |
| The scenarios `pairs`, `storm` and `shared-lanes`, with seed 91001 | [570](bug-570-a-chain-that-relays-have-pruned.md) | **All three failed:** the network fell behind, and calls were still open at the end. Only `storm` was traced, and only in part. Every receipt and value that was compared was right |
| Scenarios with that seed, at a quarter of their load | [571](bug-571-an-expired-call-was-not-listed.md), in `deadlines` | `forerunners`, `uploads` and `pairs` passed, with 28 faults and 16,925 receipts. `shared-lanes` stopped, since its lanes did not share so few calls |

In `storm` the judge also called a pending nonce wrong (R2). It was right: that transaction had been saved, and ran only after the last block that the judge had fetched.

Leads:
- A `timestampMax` in microseconds is taken as seconds, so that order never expires. Only milliseconds are caught. Fixed with [bug 573](bug-573-a-replacement-that-cannot-run.md).
- After `--until`, `weft recover` says that the last block "may have had more transactions", though it keeps only whole ones.
- While the command is killed every 15 s, and history seals once a minute, no manifest is written.

Not tried: the scenario `shuttle`, a real bucket, and any rate above 700 transactions a second.

## On `cb4b4296`, the fourth release, and the fixes after it

These testers shared eight cores, often with a load average of over 70. So they could judge answers, but no wait. What held was mostly run once.

| Part | Found | Held |
|---|---|---|
| Two lanes, reservations, the brake and deadlines | [701](bug-701-a-deadline-in-the-lane.md) | 24,977 submissions amid 34 faults, replayed on go-ethereum. Only 30 to 70 ran a second, and the checker was not tried on a planted bug. A nonce that an earlier tester had reported as run twice did not show again |
| Clients after imports and recoveries | [700](bug-700-a-forwarded-resend-is-refused.md), [706](bug-706-a-tokens-transfers-vanished.md) | Streams, lists, traces, logs and proofs after an import, two recoveries and the removal of a group. 2,758 forwarded sends. 947 proofs in the Solidity verifier. Ponder's backfill of 1,688 events |
| Upgrades, hung disks and alerts | [702](bug-702-a-hung-log-stopped-its-node.md), [703](bug-703-a-repeated-recovery-charged-twice.md), [704](bug-704-an-old-recovery-took-a-newer-log.md), [705](bug-705-an-upgrade-shut-weft-up-out.md) | The rolling upgrade from the real binary under load, and the way back. Teams and a deadline across `--until`. 80 kills of `weft restore`. Four alerts fired on a real Prometheus |
| The fixes of sends and reads | Two regressions, on the page of [582](bug-582-hedged-sends-are-never-refused.md) | 1,659 transactions with resends, rivals and deadlines at three gateways: none ran after its last refusal or its deadline. Only 12 were refused for load. 2,165 first sends got their hashes while sequencers failed. Gateways of two releases together. 550, 613, 637 and 670 |
| The new fixes of backups | What was left of [607](bug-607-a-lost-store-of-uploads.md) and [608](bug-608-a-lost-bucket-of-history.md), and a regression of [601](bug-601-a-drop-forgot-a-removed-group.md) that cost a group its archive hosts | Backups that the fourth release's real binary had spoiled (600, 601, 602, 609). Also 552, 603 and 605. 96, 604, 606 and 610 were not run |
| The fixes of full disks and healing | [740](bug-740-a-new-host-made-its-group-full.md), also after damage, [741](bug-741-a-drain-waited-for-a-host-at-its-floor.md) and [742](bug-742-a-given-up-copy-blocks-the-healing.md). No loss | Replays under load, with wipes and kills: 8,183 receipts, and `weft verify` found nothing |
| The fixes of quotas, alerts and memory | [750](bug-750-waiting-estimates-kept-their-turns.md), a regression; [751](bug-751-light-calls-can-still-page.md); [752 to 754](bug-752-nonces-compete-for-a-quota.md) | 2,920 calls and estimates equal the fourth release's. Streamed traces. No team passed its quota with another's slots. No flood of memory was run |

Leads that were seen:
- After each recovery, a lone restored sequencer asked for `weft confirm`, and said that its machine had restarted, which it had not.
- After a recovery that lacked blocks 1 to 539, history's log named a gap up to 722, though it served the blocks from 540 on.
- A gateway that had just started called its peers non-members, and they logged that as an error. That was bug [731](bug-731-a-starting-gateway-called-its-peers-strangers.md).
- With a bucket and a gap, a tiny network's history node had 563 MiB 42 s after a restore (once).
- With no fault, "keys keep changing" came as "unknown" and never as a refusal, about ten times. The repeated offer after 2 s in the lane makes a job ambiguous, so a client that obeys resends for ever.
- One search had 11 reservations in 50 s, in two runs, and 4 in another. They may start again at the shortest when its job is returned.
- `WeftBackupOverdue` vanishes while all history nodes are away.

Leads that were only read:
- A gateway that hears that a saved transaction has not expired forgets its deadline, unless it has adopted it.
- A transaction in an inbox is not checked against its deadline.
- `weft up` opens a node's log under the launcher's lock, so a node that ends on a hung disk may block the control socket.
- `WeftHistoryBehind` and `WeftGroupBehind` take a minimum, so one stuck node's old value may hide them.
- `weft backup list` calls a manifest whole though history no longer leads on from it.
- **Nearest to a loss:** the healer takes a host that is stuck early in a replay, with a full disk, for a source. So it may retire an unready new host that has the only current store. The folder stays. That matters without history, or after a drop.
- A backup that has no room for a current host's snapshot takes the next that fits, perhaps a stranded host's, and reports no error.
- A segment that is missing only for now lets a drop pass over a manifest, with a warning, and delete the rest of what that needs.
- A recovery checks the groups of the saved ledger, but commits those of the final one. So a removed group that is empty only in the first is not checked before the log is ended.
- An emptied group stays removed in a repeated recovery, though its host turns up, and so loses its retention's old state.
- A restore takes a brief failure of the uploads' store for its loss, and may replay from the genesis.
- Where inode numbers change at each mount, each start of a backup uploads everything, and deletes no old series.
- A node that was killed, and then started under the fourth release's `weft up`, is held down again after the next upgrade.
- A relay's copy that finds no room keeps it from trying a later, smaller archive in that round. A host's pruning during a replay ignores whether history's word is confirmed.
- A copy that begins again from another source shows no progress until it passes its old best, so the healer may give it up.
- The fourth release's gateways refuse the stream's `log` with the code that means a recovery. If the block after a recovery has been dropped, a reader is not told where to go back to.
- A copy that is withdrawn for anything but load stays, as "waiting", until its nonce or group comes. A resend that comes just as it is refused is refused too.
- Each estimate that is judged holds about 0.8 MB of its client's share, however small. A factory that creates code and calls it may still bring undeployed code to the compiled traces.
- If every transaction of a backlog has waited for its quota, that backlog pages nobody.
- `cast run` probably runs an expired transaction of the same block as if it had been in time.

Not tried:
- Quarantine in the unchanged program, since no ordinary fault causes a wrong run. Forwarded sends that expire once saved were reached only once.
- Ponder's realtime mode; `forge script` and fork tests after an import; teams' rates on streams; the stream and lists after a recovery with three sequencers or a bucket.
- A hung shared store or backup folder; vouchers and delegations across `--until`; the upgrade with lane, relay, forerunner and archive nodes.
- Whether `weft restart` tells two releases apart, since both builds called themselves `dev`.

## Is no fix possible?

Readers who had written none of them checked the arguments on the pages of the open losses and wrong answers. Those of 4, 33, 86, 107, 147, 177, 266, 313 and 325 are sound.
The nine fixes that the first reader proposed have been built. So have most of the second's for 96, 175, 400, 414, 415, 452 and 483. These are left to try:

| Bug | Left to try |
|---|---|
| 29 | Ask the other gateways before submitting any old unsent job, and not only after a pause |
| 108 | Audit a search's whole range, but remember which records can't be run. A first patch was left out |
| 306 | See a flag that comes from an instruction whose other results follow the gas |

## Leads

The newest are [above](#on-cb4b4296-the-fourth-release-and-the-fixes-after-it). Of the older ones, these were seen, but not traced or not mended:
- Ponder stays behind if it reads state for each event.
- With seed 75 of the simulation with old disks, a gateway waited 31 s for a predicted block.
- One restart of a relay in 89 held sends up for 9.5 s.
- In three of five disputes, `weft verify` named no wrong host, which had set its store aside meanwhile.
- After a drop in a bucket and a recovery, old state came back only by copying an archive host's store by hand.
- While a drop keeps a damaged segment (484), a new backup fails on it, though it does not need it (seen once).
- On half a core and under the race detector, a console never got an answer from any of 400 nodes.
- State that is cleared at one gateway gives no room at once at another, so a team at its quota is refused there.
- Under overload with resends, three in four refusals became "unknown", since another gateway had a copy. That was bug [582](bug-582-hedged-sends-are-never-refused.md).
- After a drop of history, a resend of a dropped transaction is told to "send the same bytes again", apparently for ever. That was [bug 536](bug-536-a-resend-after-a-drop.md).
- Estimating a call of 2.3 million gas that records `gasleft()` timed out twice on a busy machine.
- After the fix of 456, a call of 4,000 moving keys took 14 s, against 9 s before (one run, on busy cores).
- A backlog offers each transaction to the lane 5 to 23 times. Once, on crowded cores, about 5,000 were offered 270,000 times, and thousands were unanswered 45 s after the load had stopped.
- With seed 252003 of `disks`, a wait took 5 s while archive hosts were replaced (once, on crowded cores).
- With seed 272002 of `random`, a relay had not pruned in time after history's store came back (once, on crowded cores).
- Contracts that branch on dice from `gasleft()` get an estimate of over 14 million for up to 7% of senders.

Only read:
- A gateway that wakes does not ask a peer that still owes it an answer (29).
- An archive host that is ahead of a recovery's end can't be used again, so after a drop its old state is lost.
- A lone host that restarts stays unchecked.
- A pledge that is made far behind may be useless. A wiped sequencer waits for hosts that never ran.
- After slow warm-ups a host may lag for 17 s before it copies (492).
- A last store may open despite other damage than a missing blob (35). An old snapshot may be refused after two recoveries (415).

Ruled out by reading: that a rebuilt host makes gateways send recent reads to history. A copy keeps its source's old results, and hosts prune only what history has sealed.

Not tried: loss of power during a restore.

## Open, and not yet among the known issues

A model collected these from the journal and the manual. None has a marked test. Several were seen on earlier builds and not tried since, and some were only read.

| Possible losses, wrong answers and leaks | Where |
|---|---|
| A tester reported a nonce that ran twice, in one run of six. It blamed its script, and kept no record | This page |
| On starved cores, the judge saw saved transactions that had not run, and pending nonces that were too high. It could not tell slow from lost | [Several lanes](several-lanes.md), [checks of the new path](checks-of-the-new-path.md) |
| At a start, Raft logs of the first two releases confirm each other, though all may have lost the same record | [414](bug-414-damage-is-taken-for-the-logs-end.md) |
| Over about 20,000 tx/s, history's store outgrows its scrub, so damage can go unseen | [History at 100,000](history-at-100000.md) |
| A second, equal payment can report success: by `eth_sendRawTransactionSync` with a cached nonce, or with two processes under one gateway's name | [533](bug-533-a-second-equal-payment.md), [549](bug-549-already-known-too-soon.md) |
| A recovery ends the old log without having read uploaded snapshots. With reused addresses or old stores, it can take the wrong cluster file or fork. It can bring back wrong credits or old vouchers | [553](bug-553-another-networks-cluster-file.md), [542](bug-542-a-recovery-lost-old-state.md) |
| A clone of a backup's whole disk that runs first deletes the original's old layers | [574](bug-574-copies-of-a-backup-swept-each-other.md) |
| One key can sign both sides of a fork, if vows are lost or one side removes most history nodes | [Checkpoints](checkpoints.md) |
| Only a new authority revokes `ca.key`. Metrics' tokens travel in the clear, and a trusted proxy may pass on plain keys | [174](bug-174-the-authority-cannot-be-revoked.md), [537](bug-537-the-ops-port-named-teams.md), [538](bug-538-keys-in-the-clear.md) |
| Clients' tracers in JavaScript run as the gateway's user, with 256 MiB each outside its budgets | [Bundlers](bundlers.md) |

| Stops and collapses | Where |
|---|---|
| After faults at 30,000 tx/s, an idle network drained 22,000 transactions at 800 a second. Not traced | [The target's runs](the-targets-runs.md) |
| Offered 90,000 tx/s, 400 groups carried 21,388 | [The results](../docs/results.md) |
| Beside busy neighbours, the rate fell to a quarter. Not traced | [Against the third release](against-the-third-release.md) |
| With 1,200 hosts, a dead lane and a dead group, unrelated calls go at 25 entries a second | [Hosts without settlements](hosts-without-settlements.md) |
| Fast growth can take a group down despite its reserve. A full disk that can't reserve room can crash a node | [Full disks](full-disks.md), [258](bug-258-pebble-on-a-full-disk.md) |
| In tests, the pool or the lane has looped and taken 7 to 90 GB. One such retry was never identified | [The fake clock](fake-clock.md), [456](bug-456-a-slow-run-passed-for-silence.md) |
| A lone archive deletes a whole second copy of a damaged segment, and two damaged archives are never joined | [Breaking the later fixes](breaking-the-later-fixes.md) |
| A backup can fail, or write no manifest, if a part of an import is lost or it is killed often | [Breaking the merge](breaking-the-merge.md) |
| A follower that returns gets 16 MB at once, which can depose the leader | [The merge's tests](the-merges-tests.md) |
| A dead history node is never healed | [Machines and healing](machines-and-healing.md) |

| Waits and refusals | Where |
|---|---|
| While a paused group's backlog drains, other clients' p99 reaches 300 to 630 ms | [Shocks](shocks.md) |
| Waits of 5 to 54 s under faults, mostly on crowded cores. Healthy lanes are passed over | [517](bug-517-waits-that-were-not-traced.md), [32](bug-32-a-recomputation-that-cannot-finish.md), [185](bug-185-a-healthy-lane-is-passed.md) |
| Resends and receipts wait 2 s while hosts' disks hang | [The check of the faster design](check-of-the-faster-design.md) |
| A cold mint with round trips of 20 ms had a p99 of up to 6.9 s | [The lane's waste](the-lanes-waste.md) |
| A step in the load fills a lane on one core | [640](bug-640-a-backlog-takes-the-lane.md) |
| A lane may go on reserving keys for a transaction that has ended elsewhere | [701](bug-701-a-deadline-in-the-lane.md) |
| Of two rivals neither runs, if the replacement expires | [573](bug-573-a-replacement-that-cannot-run.md) |
| Refusals for a client's logs, and for credits that are late | [Weakened promises](weakened-promises.md) |

[Tests that failed without a traced cause](tests-that-were-loosened.md) may hide more. What 177 never exposes is on its page.
What is left of 60 is bug 302. What is left of 1 and 258 breaks no promise, by one reader's account.
