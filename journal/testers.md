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

## Is no fix possible?

A reader who had written none of them checked the arguments on the pages of the open losses and wrong answers.
Those of 4, 33, 86, 96, 107, 147, 177, 313 and 325 are sound. These have a fix left to try, which nobody has built:

| Bug | Left to try |
|---|---|
| 175 | If only the processes stopped, resume the reckoning from the machine's uptime |
| 29 | A gateway that wakes asks the others about its unsent jobs too |
| 414 | Count a last record as damage if one flipped bit makes its checksum fit |
| 452 | Mend one bit by the checksum, or rebuild the teams from history |
| 483 | Keep parity blocks for snapshots |
| 415 | Compare an unmarked archive's first tenure with the log's |
| 266 | Ask history for old hashes, and compare more than 262,144 results |
| 400 | Try both quotas against the archive's hashes |
| 108 | Let the restore go on, and note a dispute, so that the receipt is an error |

## Leads

Seen, but not traced or not mended:
- A tied vote comes before a host's own second run, so two hosts stop and wait for the third. Alone, the wrong one finds its fault in 2 s.
- A call that records `gasleft()` and caps the gas that it forwards is estimated at 10.1 million gas. The second release gave 26,852.
- A key that fills its team's quota starves that team's sponsored wallets.
- A wallet that falls back from a tentative sponsor may not deploy (seen once).
- After a group's pause, a sponsored wallet's call took 4.1 s on a busy machine, against 0.45 s in the second release (463).
- Ponder stays behind if it reads state for each event.
- With seed 75 of the simulation with old disks, a gateway waited 31 s for a predicted block.
- One restart of a relay in 89 held sends up for 9.5 s.
- A relay that fills while history is away was still full 30 s after history's return.
- In three of five disputes, `weft verify` named no wrong host, which had set its store aside meanwhile.
- After a drop in a bucket and a recovery, old state came back only by copying an archive host's store by hand.
- While a drop keeps a damaged segment (484), a new backup fails on it, though it does not need it (seen once).
- On half a core and under the race detector, a console never got an answer from any of 400 nodes.

Only read:
- A recovery ignores the survivors' newer list of nodes. A drop misses an archive host that is added while it runs.
- A host that abstains gives up its store at one opposing vote. A lone host that restarts stays unchecked.
- A pledge that is made far behind may be useless. A wiped sequencer waits for hosts that never ran.
- After slow warm-ups a host may lag for 17 s before it copies (492). Other traffic may keep a hung page's call alive (491).
- A last store may open despite other damage than a missing blob (35). An old snapshot may be refused after two recoveries (415).
- An idle node of the second release may count as empty after the upgrade (96).
- Code is fetched only from the first relay. The lane may keep an old payer for a twin.

Ruled out by reading: that a rebuilt host makes gateways send recent reads to history. A copy keeps its source's old results, and hosts prune only what history has sealed.

Not tried: loss of power during a restore.

## Open, and not yet among the known issues

These limits and residues are on their bugs' pages, but have no marked test yet: what 177 never exposes, 32, 185, 318, and what is left of 463 and 465.
What is left of 60 is bug 302. What is left of 1 and 258 breaks no promise, by one reader's account.
