# Bug 374: racing authorizations drained slowly

**Fixed.** It cost only time.

## How it showed
[The check of the promises](check-with-the-short-path.md#the-whole-check-again-with-delegations) broke its bounds on waits in four scenarios. After a fault, wallets that race their sponsors for a nonce waited for up to 13 s, while other clients took 30 ms.

## The cause
We read the lanes' counts each second. In the slow stretches the lane held about 115 times a second, with 300 to 400 jobs waiting, and 40 attempts a second were turned down.

The sequencers turn down the loser of each race, and each early authorization. That spoils the attempts behind it, so after more than ten a second the lane distrusts the client, and runs its calls one at a time.
But a third of those calls were turned down too. So the distrust lasted as long as the backlog. A gateway with such late transactions also waits longer for a missing nonce, which broke S5.

## Options
| Option | |
|---|---|
| Don't count a lost race against its client | A client could then spoil everybody's chain for nothing. Not built |
| Have gateways ask for the authorities' nonces | The answer is old by the time a job leaves a long queue. Built only for early authorizations, which nothing else can tell |
| Reserve an authority's nonce when an offer arrives, as for a sender's | An offer that never runs could keep the authority from ever sending. Not built |
| **Check as a run joins the chain** | [Built](../internal/lane/serial/authorities.go). The lane knows its own attempts, and the log's from the updates |

Only a race within one round trip, against an attempt outside that loop, is still lost at the sequencers. So the longer the queue, the fewer are turned down. In a whole run of `history` those wallets lost five a second.

These are the longest waits of 300 pairs that come at once, in `TestABacklogOfRacingAuthorizationsIsSoonGone`:

| A sponsor's rival | Before | After |
|---|---|---|
| The wallet's own call | 1,671 ms | 402 |
| That call, outside the lane | 2,134 | 421 |
| Another sponsor | 4,031 | 701 |
| An early authorization, which only the gateway's question mends | 4,427 | 259 |

## A second cause
With that mend alone, `history` had hardly any holds, and still failed: the lane had 1,878 unfinished attempts for seconds. Its finisher took a delegation's pointer for new code, which the log may lack, and so asked hosts for each entry that read one.
The hosts were behind, and the whole chain waited each time. A pointer now comes from its writer's outcome, like any other value.
We thought it rare that another node had finished that writer. But `history` failed in the same way again, with 13 such entries a second. The finisher now borrows that writer. With hosts that take a second, a scripted chain of 20 calls took 5.5 s, and takes under 0.2.

## On real processes
Seed 4801, on four cores of a busy machine. Each figure is one run's longest wait without an excuse. The bounds are 5 s, and 10 s for a gap in the nonces.

| Scenario | Before | A gap | Without the borrowing | With all, and the cheaper disk below | A gap, in those two |
|---|---|---|---|---|---|
| `standstill` | 10.4; 8.9 | 12.8; 12.2 | 3.0 | | 5.1 |
| `sleepers` | 7.3 | 10.6 | 1.9 | | 5.0 |
| `lost-zone` | 6.7; passed | | **5.7**; 1.0; 1.2 | | 5.0 |
| `history` | 7.4; 6.2 | 10.7 | 4.9; **7.2**; **5.8**; **7.4** | 3.3 | 6.0 |

In the runs with 5.7 and 5.8, no core was idle even before the backlog came. Fifteen nodes were being profiled in the run with 7.2. Without the borrowing, `history` passed with seeds 4802 and 4803, at 2.4 and 4.2.

**The test's own disk took many of the cores.** Each sync copied the whole file in memory, so six sequencers took up to two cores with no load at all. [It now copies less often](../lab/fault/backlog.go), and loses the same bytes with the power. A second developer has read that.
In one pair of runs of `lost-zone`, sequencers took 0.93 cores on average in place of 1.43. The last figure of `lost-zone` and the 7.4 of `history` already had that disk.

We had guessed that `standstill` failed for its 18,000 sends in 4 s. It had the same cause as the others.

**`history` is still near its bounds on four cores.** Its calm load took 80 to 90% of them with the old disk, and a group returns with 25 s of backlog, each transaction at all three gateways. No core is then idle for 6 to 12 s.
The returned group's hosts got a sixth of a core each. A third of that went to the backlog's 16 heavy calls, for which the chain of a hot key waits, and a sixth to the outcomes of copies. That is bug 302.

## What we tried for that, and left out
On the scripted network, 40 chains of 20 nonces waited at three gateways for a group.

| Change | Runs in the outage | Runs after it | Gone in |
|---|---|---|---|
| None | 128,000 | 2,665 | 976 ms |
| A copy that waits for its original at the lane holds up no later nonce | 128,000 | 2,892 | 886 |
| A parked job that is run again wakes no later nonce | 18,000 | 4,139 | 1,311 |

## Bug 375: a sequencer's "pruned" was remembered
A sequencer keeps two minutes of the log. If it answered for the relays, and history then had the block, the gateway asked only history for all earlier outcomes, events and traces.

**By our reading that gave no wrong answer.** The mark was set only once history had given that block, and each failure of history is an error, never null or an empty list.
But reads within the retention then failed while history was away, although hosts had them. Such a block now counts only if it is beyond the retention (`TestHostsGiveWhatTheyRetainAlthoughARelayHasPrunedIt`).
