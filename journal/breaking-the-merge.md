# Trying to break the merged tree

A tester who wrote none of [the merge](the-merge.md) followed the manual on real processes, where the two lines meet.
**No saved transaction was lost, no answer was wrong, and no node crashed.** Two messages and one page misled, and are mended. Four runs broke bounds on waits.

Networks came from `weft init` and ran under `weft up`, on loopback. They had four cores of a busy machine, often for two networks at once, and mostly 100 to 400 tx/s. So this says nothing about faults that need the full rate.
`promises -load` recorded and judged the clients. A script also compared blocks, receipts, logs, look-ups by hash and call traces from before and after each step. Each case ran once.

## The one stop

| From | Case | Replayed | Old answers compared |
|---|---|---|---|
| `48af630c` | All are killed under load, with a group paused. Then seven disks are wiped, and the continued backup recovers the network | 6,587 | 458, then 803 |
| `48af630c` | One machine at a time, by mistake | 13,420 | 739 |
| `d9dab741` | The new binary is killed nine times, 0.4 to 2.3 s after its start. Then the way back | 16,724 | 723, twice |
| `48af630c` | Three of five machines are frozen while two convert, and then go on with the old binary | 6,457 | |
| `48af630c` | Two of five stay off, and one returns on the old binary | 10,503 | |
| `d9dab741` | No upgrade: the new binary recovers the killed folders, with no backup | 4,103 | |
| both | Moves, an archive host, a team, and on the third release a drop. Then the upgrade, a removed group, and a recovery with no backup | | 839 and 809, twice each |
| `d9dab741` | One sequencer, a young log, and another group's store | | 420, twice |

In the first three, a filter from before the stop gave exactly the events of `eth_getLogs` across it: 13,082 in all.
The last asked `anonymous`, `lone-sequencer` and `time` where the manual says so, and refused the store.

**A large archive.** With 500,336 transactions, each archive had 338 MiB, and about 410 MiB just afterwards. Three sequencers converted on four cores. They were killed twice meanwhile, after about 2 s each, and all nodes were ready 8.8 s after the third start.
That is up to 10 s of converting, so the manual now allows 20 s for a million, and not 15. The network passed `weft verify`.

## Recoveries

Five sequencers on nine machines carried clients that race authorizations (EIP-7702). A group was paused, three sequencers lost their disks, and the rest were killed.

| The disaster came | Given to `weft recover` | Replayed |
|---|---|---|
| just after a split | survivors, and no backup | 9,144 |
| around the healing of a machine, with an archive host | a backup and survivors | 8,764 |
| after healing | survivors, and no backup | 9,147 |
| while a group was being removed | a backup, a shared store and the leader's machine | 8,979 |
| after a split and a removal, with an archive host | a backup and the leader's machine | 8,537 |

Old checkpoints differed only in their signer and signature. An imported network with a first block of 5,000,001 went through ten reboots of sequencers' machines, each as soon as the last was ready, and asked no question. It then kept its state through a split, two removals, `weft restart`, and a recovery on other machines.

One recovery had no backup and no store of history. It named the gap, and the history nodes waited for a drop, as the manual says.

The new scenario `no-backup` recovers twice under load. It fails P1 if every sequencer and relay is wiped while history is down, as it should.

## Resends and cancellations

Gateways with two shards got plain sends for a hot pool, with up to two copies at other gateways. The leader, the lane and gateways were paused and killed. In three runs, no acknowledgement came out of order, and no "already known" or refusal was false.

A cancellation that waited behind a gap at the same gateway won 726 races of 754, when the gap was filled 0.4 s later. Five of the losses were in calm moments.
By reading, a call of busy state goes ahead to the lane, which keeps it for `earlyFor`, also 0.4 s. That is the manual's "already on its way". But an offer that goes unanswered counts as on its way for good, since `isReplaced` wants `unsent`.
A run with 1.5 s was meant to tell these apart. It lost 62 of 656 on starved cores, and so shows nothing.

## Found

| What | Now |
|---|---|
| A converting sequencer said "reading the table of nonces", and a relay "starting". At the full rate that would last for many minutes | Both say how far they are: `TestANodeSaysHowFarItHasConvertedItsArchive` |
| With nodes of both releases up, `weft status` said that "no node can go back", though one that has converted nothing can | It points to the steps |
| A recovery ends all filters, and the manual said only that they outlive every restart | The manual says so. To keep them would be wrong, since block numbers may be used again |
| If a recovery finds no copy of one group's part of the import, the network runs, but `weft backup` and `weft verify` fail until that file is put back | Left. The command warns of it, and the operator's folder has the file |

## Waits that were too long

| Run | Broken | What is known |
|---|---|---|
| `no-backup`, seed 2, beside two other networks | S4, L5 | The last 1,800 or so reads took over 45 s together, and none over 3.9 s. It passed alone |
| `no-backup`, seed 3, and the third run of resends, side by side | S5, L5, L6; L5 | The judge itself lacked cores for over 79 s in each. Seed 3 passed alone |
| `random`, seed 9104, with `-rounds 4 -workload hot-pool -rate 300` | P5, in 2 of 16,381 checks | Two copies waited 5.05 and 5.12 s, where 5 are allowed, while the backlog of a 28 s outage drained at up to 3,200 answers a second. See below |

### The two copies
**They waited their turn in the backlog, on cores that were full.** The record shows no stall, and nothing was changed. Times are seconds into the run.

- Neither touched the group that was down. Each had come during the outage, behind a nonce that did. So the judge counts from that nonce's receipt, at 79.1, until the next fault began, at 84.2.
- Such nonces are one flow, served in their order of arrival, so that they do not crowd out new transactions. Of 220 at that gateway whose turn came at about 79.2, those that waited 2, 3, 4 and 5 s had come at a median of 55, 59, 63 and 67. These two had come at 60 and 65.
- The originals got their receipts 4.5 and 4.9 s after their turn, within the bound. The copies were at the other gateway, and got theirs 1.3 and 2.1 s later, after the next fault had begun. Only that took them over the bound.
- The log took 7,000 entries in those five seconds, and never stood still.

Calls that need no host and join no backlog were 17 to 37 times slower meanwhile, so the cores were the limit:

| Median, ms | During the outage, 60 to 78 | During the drain, 79 to 84.2 |
|---|---|---|
| `weft_position` | 6.4 | 174 |
| `eth_getTransactionReceipt` | 12.7 | 466 |
| `eth_getLogs` | 43 | 718 |

The judge excuses only times in which it was itself kept from running, and counted 0.5 s of those. The record has no figures of CPU, so the table is the only evidence. It also can't show why the copies trailed their originals.

## Not tried

A bucket, systemd, a loss of power during the conversion, bug 552, and a store that really has to ask `store-owner`, `store-side` or `unaudited`.
