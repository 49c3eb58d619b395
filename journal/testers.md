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
**No tester has yet tried the second fixes,** nor those of 39, 75, 179, 266, 413, 437, 438, 444, 451, 462, 464, 478 and 480.

## Leads

Seen, but not traced:
- Damage in a Raft log goes unnoticed if the file `end` is lost too.
- A wiped relay becomes ready with a cluster file that lacks the history node.

Only read:
- An edit of a node may be lost if it is made while a `weft node` command waits for a leader.

Ruled out by reading: that a rebuilt host makes gateways send recent reads to history. A copy keeps its source's old results, and hosts prune only what history has sealed.

Not tried: Foundry, go-ethereum's client and indexers under faults; loss of power during a restore; kills in the middle of a drop; quarantine or a recovery in the middle of an upgrade; slow syncs and full disks with the relays' journal.

## Open, and not yet among the known issues

These limits and residues are on their bugs' pages, but have no marked test yet.

| Kind | Bugs |
|---|---|
| Order, losses and wrong answers | 147; what 177 never exposes; 414 (a recovery only warns if damage cost at most eight records); what 414 can't protect of earlier releases' files |
| Security | 174, 311, 343 (a client may learn a future `PREVRANDAO`), 196 and 256 (a few addresses use up what all share) |
| Stops | 60, 435 (an only sequencer exits at a bad sector) |
| Waits and errors | 32, 171, 172, 185, 254, 318, 330, 346 |
