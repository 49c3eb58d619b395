# Bug 517: waits in the check of the promises that were never traced

**It is open, and has no test,** since none of these fails at will. No answer was wrong. They may be [bug 302](bug-302-waits-on-too-few-cores.md), but so [bug 503](bug-503-a-lane-without-hosts-stays-named.md) was thought to be.

| Run | Broken | What is known |
|---|---|---|
| `restore`, seed 7301 | L2: 1.00 and 1.16 s | Two sends that began together, while a group was being restored |
| `disks`, seed 7301 | L2: 1.1 s. P5: 5.0 s. L1: 5.6 s | Three single sends, while calls of all kinds were slow |
| `restore` and `sleepers`, seed 4401 | R6, E6 and L5: up to 5.3 s | Both passed twice since. Their backlogs [last longer than in the first release](checks-of-version-3.md#backlogs) |
| `links` and `ranges`, seed 4402 | L1: 5.5 s. L5: 7.9 s, and L6 | Both passed with that seed, and with 7301 |
| The other failures of seeds 4402, 211 and 83, and of `promises.sh loopback` | Waits | See [the older failures](chance-failures.md#older-failures) |
| `TestALoneEntry`, `TestRandomFaultsBesideTheAbuser`, and four tests in the CI of `cc634f9c` | Waits | They ran on crowded cores, and no record was kept |

To trace the next, keep its record, and sample `/proc/stat` for its cores. Counting the lane's returned offers by their reason would show why a backlog wastes work.

## A marked test that was left out

It killed all gateways for 25 s under load, as `standstill` does. Of eight runs on four crowded cores, three passed and three broke only L5.
In two, the backlog was still there 45 s after the load had stopped, which also broke S4 and E5. In such a run the judge can't tell a transaction that still waits from one that is lost.
So a narrow mark could fail CI by chance, and a broad one would hide a loss.
