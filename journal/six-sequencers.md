# Six sequencers

**This is not in the product:** the merge [left it out](the-faster-design.md).

## The problem
Five sequencers in three zones are two, two and one. If a zone with two is lost and a third sequencer reboots, the log stops until a person acts ([bug 49](bug-49-a-majority-waits-for-a-dead-sequencer.md)).
No rule can mend that: the rebooted one and the lost two were a quorum, and its disk may be an old copy.

Of six, three have then kept running, and every quorum of four includes one of them. But [the survey](consensus.md) also demanded a sitting leader, and three of six can't elect one.
And six cost the leader five copies of each record: about 2,200 bytes a transaction, against a budget of 1,500.

## A survey without a leader
| Option | |
|---|---|
| Just drop the demand for a leader | Unsafe. A leader in the lost zone may hold the earlier life's acknowledgement, and get its fourth after the three have reported |
| Ask in two rounds, as when all are heard | No better (reasoned): that leader may come back at any later time |
| Seven sequencers | A zone then has three, and the same wait returns |
| Count how many disks may be old, so that any five of six may restart together | Not built. It trusts disks, and does not help in this case, where only four are up |
| **A fence** (`consensus/fence.go`) | Chosen |

The node hears three *witnesses*, takes their highest term plus one, has them move to that term, and hears them again. That is the first phase of Paxos, without a candidate.

1. Every leader was elected by a quorum, and every candidate is within one term of a quorum. A witness is in each. So the earlier life acknowledged records only below the fence, and voted at most in the fence's term, in which this life abstains.
2. A record that is committed below the fence, now or later, was acknowledged by a witness before that witness moved. So the second answers cover it, and the node votes for no log that lacks it.
3. A witness need not sync the term before it answers. If it restarts it surveys too, and either adopts a term above that leader's, or hears this node, whose answers give the fence as its term.
4. A witness must have recovered, have the same voters, and have no change of voters under way. If other voters had been committed, a witness would have that change.

**What the first design missed,** found on paper. Three of five can commit a sixth voter and, in the same step, a record after it. The other three are then half of six, and know nothing of that record.
So the voters must be *established*: they have committed a record that was made after the change was applied. The leader says so in its heartbeats, and each witness must have heard that in its present life.
A mark in the log was rejected, since a snapshot would hide it.

The rule applies only to even numbers of voters, so three and five behave as before. It costs two fields on the wire. A node that reaches three peers and not a healthy leader deposes that leader, once in its life.

### In the simulation
Each run of consensus now fails as soon as a fence's claim is false, whether or not a record is then lost. `TestRandomFaultsOfSix` cuts zones, repeats old messages, changes voters, and reboots nodes on old disks. It passed with 600 seeds, in which 4,080 lives ended their surveys by a fence.
After a lost zone, each of the other four rebooted in turn, with whole, old and empty disks. The log went on within 0.58 simulated seconds of each start, of which 0.3 are the survey's wait for all.

| Taken out | Of 30 random runs, fail | A scripted test fails |
|---|---|---|
| The witnesses' move to the fence | 5 | yes |
| Only the wait for their second answers | 2 | no |
| The third witness | 3 | yes |
| The "plus one" | 0 | yes |
| That the voters are established; the same; not changing | 0 each | yes, each |
| The fence in the node's own answers | 0 | yes |

The tests of the last three conditions check only that the rule is applied. They show no loss without it, so those rest on the argument.
On real processes, the scenario `zone-reboots` of the promises passes.

### What still waits
Two reboots at once beside a lost zone; a restart of all while one is down; and a second reboot before the first has caught up and heard a leader. And the log stands still while only three run.
By reasoning, it also waits if the floor is a record that was never committed, and its only holder loses it between the fence and the election.

## Followers pass records on
The leader sends each append to two *carriers*, one in each other zone, with the list of those that it is for (`consensus/routes.go`). Heartbeats and acknowledgements go directly. To Raft that is only a network that may lose messages.

A follower gets its records directly for 3 s once it is *late*: it lacks what another follower had 50 ms ago, or what the leader had 250 ms ago. So a failed carrier costs about 50 ms, and two cost 250 (simulated).

| Rule for going directly | Why not (reasoned) |
|---|---|
| No acknowledgement for 50 ms | A carrier on a narrow link keeps acknowledging, and the quorum would go at its pace |
| 50 ms behind the leader | An overload would then multiply the leader's bytes by 2.5, and so feed itself |
| Use carriers only under heavy load | It saves a hop at low load, but no fault test would reach the code |

Appends without records, and hand-overs, take the same way as the records. Otherwise they would overtake them, and be refused. With three followers or fewer there are no carriers.
The cost is one more hop, inside a zone, for the fourth member of a quorum; and the leader's neighbour gets its records from another zone.

## Losing the leader's zone
A quiet machine with 32 cores ran six sequencers, 8 groups, three gateways and a lane, with `--rtt 2ms` and `hot-pool` at 15,000 tx/s. The leader, another sequencer, the lane, a gateway and a third of the hosts were *paused* for 6 s, and the load went to the other two gateways.
There were three alternating runs each. "After" also has that day's other changes, among them compressed records, so the carriers' own gain is known only from the simulation: two copies in place of five.

| | Before (`bdec8897`) | After (`7c1fbf4e`) |
|---|---|---|
| The longest wait | 684 and 725 ms; the third run was overloaded throughout, with 2,475 | 806 to 878 ms |
| p99 in the second second | 42 and 45 ms; 1,699 | 34 to 37 ms |
| p99 in the two seconds after the zone's return | 277 and 335, then 109; over 1,100 | 196 to 351, then 55 to 195 |
| Bytes that the busiest sequencer sent for each transaction, with its relay's | 4,850 to 5,870 | 1,480 to 1,630 |
| Then 80,000 tx/s offered for 10 s: hand-overs and elections | 0 | 0 |

So no wait was over a second, and p99 was back within two, and nothing was tuned for that. Of the wait, 300 to 420 ms are the election's time-out. Why the longest wait grew was not found. The zone's return misses its target of 150 ms.
With links that are really cut, in one run of the scenario `lost-zone` at 230 tx/s on four cores, the longest wait was 573 ms, and all were under 70 ms half a second later. As the zone caught up on the same four cores, waits reached 2.5 s, and once the leader changed.

## The vouching is deleted
A restarted process could prove its disk whole, by a memo in `/dev/shm` and its peers' counts of its lives. That proof was broken five times (bugs 117, 132, 133, 139 and 297), and assumed that no machine's memory is ever put back.
Six sequencers get all that it gave them from the fence, which trusts no disk. The memo stays, but only as evidence *against* a disk: `weft node give-up` still refuses a disk that is known to be old. So no layout is less safe.

| Sequencers | Now waits, where it went on | Until |
|---|---|---|
| 3 | One is down, and another's process restarts. Or the leader dies before a restarted one has caught up | the missing one returns, or is given up |
| 5 | Two are down, and a third's process restarts; or one is down, and two restart at once | the same |
| 6 | Nothing new, except just after a change of voters | |

**Tests that pinned the deleted rule,** for a reviewer to check. Every test that demands a wait is unchanged.

| Test | Now |
|---|---|
| `TestRestartedProcessesGoOnWhileAMinorityIsDead` | `TestRestartedNodesGoOnWhileHalfKeepRunning`: the same for even numbers, and one restart fewer for odd. So is the end of the random runs with memos |
| `TestARestartedProcessGoesOnAfterItHasBeenAway`, `TestAnIntactNodeDoesNotWaitForTheHolderOfItsFloor`, `TestAMemoNamesNoVouchersAmidAChangeOfVoters`, and the simulation's check of false proofs | Deleted with the rule |
| `TestARestartedLeaderNeverLeadsItsTermAgain`, `TestSequencersRestartInTurnWhileOneIsDead`, `TestASequencerRestartsBesideADeadOneThoughOtherNodesHaveChanged` | The same, on four sequencers in place of three |
| `TestAMajorityWithIntactDisksCarriesOn` | Has cases of four and six. Its case of three is marked as bug 49, and stands for those of five |
| `TestAKillAmidReplacingRecords`, and its twin in the simulation | A whole disk goes on after `give-up`, which must not take it for old |
| The scenario `three-sequencers` | Allows the wait. `zone-reboots` demands that six go on |

## Review
### The conditions that rested on argument
`fence_voters_test.go` adds scripted tests, and random runs in which a change among four to seven voters reaches only some nodes, and a node that helped then restarts on an old or empty disk.
The check of a fence's claim was off for this table, so each failure is a committed record that was replaced.

| Taken out | Of 30 random runs, lose a record | A scripted test loses one |
|---|---|---|
| No change is under way | 4 | yes |
| The voters are established | 10 | yes |
| Only that the leader waits for a record made after the change | 5 | yes |
| Only that its heartbeats wait for the same | 4 | yes |
| The voters are the same | 0 | yes, on a disk that the test builds |

No test had noticed the third or the fourth. With all in place, 600 seeds pass. Three earlier failures were the new test's own: it gave a node one leader's record with another leader's commit.
One fault was found: a witness that answered and was then given up still counted, though the floor left its log out. No loss was shown from that, and it no longer counts.

### On real processes
One, three and five sequencers were restarted in turn, by SIGTERM and by kills, and then with all other nodes. Five became six, two were killed at once, and the other four rebooted 40 times, each as soon as the last was ready, 8 times on an empty disk.
Each was ready 0.6 to 0.7 s later, but for one after 2 s, and nothing was lost. One client sent calls between the steps. The routes were only read, and no rolling upgrade was tried, since no two releases can yet run together.
`TestTheFirstReleasesBackupRecoversAlone` passed 12 times of 12, and `TestStatusFailsWhileNoTransactionGetsThrough` 8 of 8, so their single failures are unexplained.

### A follower with nothing to write seemed quick
`TestALargeTransactionIsSavedOverSlowLinks` stood still for a minute in 2 of 25 runs on a busy machine. With syncs of 200 ms on all three disks such a standstill came readily, and the logs showed why.
While a large record is on a narrow link only the leader writes, so it seems far slower and hands over. The record is then sent again, behind its own copies.

| With slow syncs | Saved within 30 s |
|---|---|
| As it was | 0 of 2 |
| The first guess: wait longer before sending a record to a follower again. Not kept | 2 of 4 |
| No hand-over for slowness | 3 of 3, in 10 s |
| **The heir must first have saved all that was proposed when it began to seem quicker** | 6 of 6, in 10 s |

That costs a hand-over one round trip. A starved leader was still replaced after 1.0 s, and one with slow syncs after 0.8.

### Scenarios
`zone-reboots` demanded progress only after the reboot on a whole disk. It now does so after the old and the empty disk too, as the promise says. It passed once, and so did `three-sequencers`.
`lost-zone` passed once with the seed that had failed, on later code and a calmer machine. In the failed run the lead changed five times in four seconds as the first zone returned, three times for slowness. The hosts that lagged later were not traced.

### Left open
On an overloaded machine, a hand-over for slowness once failed `TestASequencerThatCanSaveNoSnapshotTakesOnlySoManyRecords`, which expects its leader to stay.
By reading, a sequencer may be ready a heartbeat before it can be a witness. A restart of the next in that moment, beside a lost zone, would wait. The 40 reboots did not meet that.
