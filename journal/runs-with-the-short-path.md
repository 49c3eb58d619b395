# Separate machines, with the lane's short path

## The first question
[The last runs](first-run-of-the-new-path.md) stopped at about 33,000 tx/s of `peak`, with the lane's loop full. Most transactions now pass that loop by. One machine runs out of cores long before 100,000 tx/s, so it can't say which stage is next.
The layout is the same 27 machines with 8 cores.

## The first run
`peak` with 60,000 contracts, offered at 50,000 and then 100,000 tx/s, was carried at 37,000 and 41,500. All 1.9 million receipts were right. The median machine lost 6% of its time.
**No loop and no machine was full.** The lane's loop was 61% busy, a pool's 41%, the busiest host's 30% and the rules 18%. But each gateway had about 13,000 transactions waiting for the window of the stablecoin's group, and 90,000 behind their nonces. 2.9% of attempts were void.

`steady` at 70,000 followed on the same network. It fell to a few transactions a second within five seconds, and stayed there for the 150 s that we watched. A gateway said that no sequencer led. We gave the machines back before we had seen that, and had no logs of it.

## The second question
What stops the network in that state? One machine can't offer such a load.

## The second run: a collapse that lasts
The same build and load on a new network did the same: 38,000, 22,000 and 4,000 receipts in seconds 2 to 4, and about 15 after a minute.

1. The lane's finisher fell behind, with 19,000 attempts placed and not finished. So settlements came late.
2. Within ten seconds, one gateway had given up waiting for 7,800 settlements and asked the hosts. It had also adopted 6,150 attempts, although no node had died.
3. Without settlements, hosts ask each other for inputs. The two hosts that we looked at each had over 200 connections being opened. They also recomputed other groups' entries, as they do when those are down.
4. So the hosts' machines had no core to spare, and the lane's chain waited for entries that had been left to the hosts.

Each step was meant for a dead node, and had only been tried with few groups. With 1,200 hosts the fallback costs far more than the work that it replaces.

## The third question
Each of those four steps now has a bound, and the group's window is mended. Is the collapse gone, and what is the ceiling then? Three more gateways are added, since six would be full before 100,000 tx/s.

## The third run
232 cores, and one run of each load, one after another. All 2.6 million receipts were right. The median machine lost 5 to 8% of its time, and the worst, a gateway's, 48 to 65%.

| | `steady`, 70,000 offered | `peak`, 50,000 and then 85,000 | `peak`, 30,000 |
|---|---|---|---|
| Contracts | 6,000 | 60,000 | 6,000 |
| Carried, tx/s | **64,695** | 36,267; 47,810 | 29,849 |
| p50; p99, ms | 141; 6,213 | seconds | 35; 295 |
| µs: gateways, lane, sequencers, relays, hosts, history | 386, 62, 94, 59, 498, 29 | 531, 141, 127, 69, 590, 43 | 491, 111, 116, 65, 516, 50 |
| The lane's busiest loop | 75% | 43% | 60%, undivided |
| Void | 0.01% | 1.28% | 0.31% |

The collapse did not come back. `peak` again stopped with no loop half full, and its last ten seconds drained at 1,000 to 3,000 tx/s. So one protocol's chain was probably slow, and held up its senders' other transactions. The report could not say which, so it now gives each part's own waits.
There was also one stall of about 1.5 s for all.

## The fourth question
Which of `peak`'s parts is the slow one on real links? And what do `hot-pool` and `market` carry there? The layout is the same.

## The fourth run
One run each, on 232 cores. The median machine lost 5% of its time, and the worst 32 to 40%. All 2 million receipts were right.

| | Offered | Carried | p50; p99, ms |
|---|---|---|---|
| `hot-pool`, 6,000 contracts, 8 s each, 1,075 µs over all roles | 50,000 | 50,016 | 34; 131 |
| | 80,000 | **79,650** | 88; 1,139 |
| `peak`, 60,000 contracts, 8 and 10 s | 40,000 | 39,507 | 82; 2,592 |
| | 65,000 | 37,197 | seconds |

**`peak` then fell to a few hundred a second for over a minute,** and its backlog was gone only 125 s after the load. A run of `market` could not begin.

**We had guessed that `entry-point` was the slow part,** from one machine with long round trips. It was the quickest: its own p99 was 0.3 s, against 70 s for `nft-drops` and 56 for `vaults`.
During the load the sequencers turned down 99,000 of the lane's attempts. Later, the gateway that we looked at sent 26,000 offers to its own standby lane, although the named lane was alive. With several lanes at work, 8.7% of attempts were void.

## The same build on one machine
`470fde3b` against `2f9ae74d`, in three alternating runs on 32 cores, with [the earlier method](the-front-door.md#the-whole-saturated). Every receipt was right. The machine lost up to 12% of its time in the release's runs, and up to 8% in the others.

| | Release | Now |
|---|---|---|
| `hot-pool`, tx/s | 16,662; 19,920; 20,987 | 32,315; 19,423; 33,502 |
| Its µs in the last runs: gateways, lane, sequencers, hosts, history | 300, 95, 206, 506, 42 | 282, 95, 104, 216, 38 |
| `market`, tx/s | 14,011; 10,567; 16,729 | 25,786; 20,973; 23,548 |
| Its voids | 0.05–0.08% | **1.2–3.0%** |
| `hot-pool` at 2,000 tx/s: p50; p99, ms | 13.3–14.4; 28–43 | 11.7–12.7; 26–32 |

So the work that doubled the rate on separate machines gave one machine about a tenth, and `market` nothing. There the cores run out first. Twice the release's rate needs about 600 µs, and `hot-pool` takes 735.

## The fifth question
The lane's workers no longer cancel each other on a busy key, and gateways no longer pass by a lane that works. Is `peak`'s collapse gone, and what does `market` carry?

## The fifth run
`37cf92ad`, with the same `peak` on a new network. **It collapsed again,** in the seventh second of 40,000 tx/s, and came back after 33 s. We ended the run before its check, and did not run `market`.
The lane's machine was nearly full at first, and its finisher fell behind. During the collapse that machine was 95% idle, with 12,000 attempts unfinished, and asked hosts for one to three outcomes a second. The gateway that we watched did not pass the lane by.

The feed forgot an entry after 2.5 s, settled or not. So a finisher that was further behind had to get every input from another node through the hosts, one after another.

## The sixth question
Does the collapse go if the feed keeps what a live finisher still owes?

## The sixth run, and bug 373
With [that patch](patches/feed-keeps-what-is-owed.patch), the same load was carried at 23,000 to 49,000 tx/s for 21 s, with the lane's machine 80 to 90% busy. **The last 130,000 transactions then drained at a few hundred a second.** We ended the run there, unchecked.
One run can't show that the patch helped, so it is not applied.

In that tail the lane had about 1,500 attempts unfinished. It asked hosts for about 20 outcomes a second, none of them after a time-out. One gateway had adopted 2,400 attempts.
So some inputs were unknown although nobody was late. Our guess is that outcomes without outputs spread: the log voids a sender's later attempts without any, hosts have none on their disks, and each attempt that follows such an outcome needs hosts too.

## Before and after the short path, on one machine
`065f3f14` against `e3be930c`, saturated, in three alternating runs on 32 cores, with up to 8% stolen. Every receipt was right.

| | Before | After |
|---|---|---|
| `hot-pool`, tx/s | 24,052; 29,204; 31,796 | 29,710; 34,309; 37,206 |
| `peak`, tx/s | 21,134; 26,107; 25,662 | 23,032; 24,115; 25,023 |
| Its voids | 0.16–0.38% | **2.9–3.6%** |
| Its lane, µs | 135–151 | 168–179 |

So `peak` gained nothing here, and its lane got dearer. The voids show on one full machine, so they can be studied without a cluster.

## What to do next
1. Let a finisher always get an input in one step, so that no chain goes through the hosts link by link. Reproduce the collapse in the simulation first, with the hosts' budgets of 400 groups.
2. `peak` fills the lane's eight cores at 40,000 to 55,000 tx/s. 100,000 needs several lane nodes, or far less work for each offer.
3. The lane's voids and refused attempts under a backlog: 2 to 6% and 4 to 16% of its offers in that run.
