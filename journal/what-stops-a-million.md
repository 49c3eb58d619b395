# What would stop 250,000 and a million tx/s

This is arithmetic on the costs of `peak` in [the last runs](final-runs.md), near 50,000 tx/s. None of it has been run.

| Stage | For each transaction | At 250,000 | At a million | Does it divide? |
|---|---|---|---|---|
| The lane's process | 80 to 110 µs | 20 to 28 cores in one machine | 80 to 110 | No. [A second node for predictions](the-lanes-waste.md#several-lane-nodes-on-paper) would take under half |
| The finisher's loop | about 10 µs | 2.5 cores, and it has one | | No: it ends near 100,000 |
| The pool's chain | a fifth of the load, at 14 µs with replays | 70% of a core | 2.8 cores, and it has one | Never: it ends near 350,000 |
| The EntryPoint's chain | a fortieth of the load; its stage has made 3,200 to 4,500 a second | 6,250 a second | | Never: it ends near 150,000 unless its runs are replayed |
| The sequencers' rules | 4 to 6 µs | 1 to 1.5 cores, and they have one | 4 to 6 | Only if they are sharded by key |
| The leader's link | about 1,100 bytes out | 275 MB a second | 1.1 GB | Only if bodies bypass the leader |
| The stablecoin's group | over 60% of all entries | 150,000 entries a second in one host | 600,000 | Only if one contract's slots may span groups |
| Gateways, and the other hosts | about 400 and 450 µs | 210 cores | 850 | Yes. But each gateway reads every update |
| History | 500 bytes | 11 TB a day | 43 | Its store does |

So on machines with eight cores the lane ends first, near 70,000. On larger machines its finisher's loop, the EntryPoint and the rules follow, all before 250,000.
A million of `peak` is out of reach with this EVM on any machines, since 200,000 swaps a second on one pool leave 5 µs for each.

## With forerunners: what would stop 250,000
The same arithmetic, on [the last runs](the-targets-runs.md#the-last-runs) of `peak`. None of it has been run.

| Stage | Measured | It ends near | What would lift it |
|---|---|---|---|
| A lane's loop | 79% busy at 75,000 | 80,000 to 95,000 | A sender's chain that crosses seats without a trip to the log |
| History's run loop | 85% at 75,000, and 60% at 45,000 | 90,000 or more, since it gathers | Blocks on several nodes |
| The stablecoin's group | follows 91,000 to 125,000 by itself | 125,000 | One contract's slots in several groups |
| The rules | 7 µs | 140,000 | Shards by key |
| A block | holds 14,200 | 142,000 | Shorter or larger blocks |
| A forerunner | follows about 170,000 on eight cores | 170,000 | More cores, up to the pool's chain at 350,000 |
| The leader | sends 3,400 bytes, and writes 1,600 | 250,000 needs 6.8 Gbit/s and 400 MB a second | Bodies that bypass it |
| All roles | 1,550 µs | 250,000 keeps 390 cores busy | Machines. But each gateway reads every update |

So six single points end before 250,000, and two of them before 100,000.
