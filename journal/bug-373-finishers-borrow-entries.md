# Bug 373: hosts slept off a debt, and finishers waited for them

## The problem
[On 400 groups](runs-with-the-short-path.md#the-fifth-run), `peak` filled the lane's machine, and the network then fell to a few hundred tx/s for 20 to 120 s with most cores idle.
Hosts logged *stuck at position …: the first needs an input from another group*. The stablecoin's host had recomputed 17,000 entries.

## The cause
We had guessed at the finisher. It did send work to hosts too readily, but the long standstill was in the hosts.

1. **A finisher that lacked an input asked hosts for the whole outcome.** It lacked one if the leader had forgotten the writer, if the log had voided the writer along with its sender's previous attempt, or if the writer's outcome had come from a host's disk. Adopters asked hosts too.
2. **A host that is asked about an unsettled entry recomputes its unsettled writers.** A relay sends 512 of those at once.
3. **[Bug 365's budget](hosts-without-settlements.md) let the host do that on credit.** With 1,200 hosts it pays off 25 a second, so one page costs up to 20 s.
4. **Its only fetcher slept for that time,** and did not even fetch settled entries, which are free. An entry that the log has voided has no inputs in its settlement, so it needs such a fetch. The host stood still there, and gave no fresh witnesses.

With 24 hosts the same debt lasts 0.4 s. So no test on one machine had shown it.

**To reproduce it** we built nodes with the budgets of 1,200 hosts, let each host reach only two other groups at once and one more in ten seconds, and stalled the workers of the lane's finisher while the lane stayed alive.
On 40 groups at 6,000 tx/s of `peak`, with the lane killed after 1.5 s of that, the rate then stayed between 31 and 813 tx/s for nine seconds. Hosts had debts of up to 20 s, and logged the same words.

## The roofline
A backlog of 12,000 entries is about 0.4 s of runs on one core, and 24 pages from a relay. Through hosts it takes at least a round trip for each link, which is 24 s for one chain at 2 ms.

## The mends
- **A finisher *borrows* an entry whose outputs it can't get from the leader** (`finish/borrow.go`). It takes the entry from a relay, with its unsettled writers, runs them in its own graph, and settles them. Adopters do the same.
  That needs no host, so it also works while a group is down. The rule for a final outcome is unchanged. Only heavy entries, and a finisher's own entries that use new code, still go to hosts.
- **That replaces three mechanisms:** the hedged requests to hosts, the asking for 64 links ahead, and the notes by which finishers told each other of whole chains that waited for hosts.
- **The leader tells an input through the log's own voids.** A void entry leaves each key as it found it, so the answer is its witness or its writer's output. Otherwise each such void would have had another node borrow a live lane's whole backlog.
- **A host never runs up a debt.** It pays before it recomputes, asks a relay for no more than it can pay for, and looks again after 100 ms at what it had to put off. Settled entries never wait.

## Each change's own gain
The same network at 4,500 tx/s for 16 s, on five cores of a very busy machine. One run each, with every receipt checked. Each cell has the p99 in seconds, the entries that hosts recomputed, and their longest debt.

| | Finisher stalled for 3.5 s | Stalled for 1.5 s, and then killed |
|---|---|---|
| Before | 6.8; 11,816; 11 s | 20.4*; 14,888; 15 s |
| Only the hosts' mend, without the limit on pages | 4.7; 13,108; none | 3.7; 25,616; none |
| Only the finisher's and the leader's | 5.9; 5,167; 4 s | 2.2; 3,663; 2 s |
| Both | 9.6*; 16,274; none | **1.9; 1,189;** none |

\* The machine did not carry the load even before the fault. Two later runs of the stall, with other changes to the lane as well, had a p99 of 3.5 and 4.4 s.

So either mend ends the standstill. Only borrowing ends a dead lane's backlog within a second.
With the pool's group also paused for 8 s from the moment of the kill, at 4,000 tx/s, the worst p99 of the transactions that did not touch it was 2.7 s, which includes the stall.
With the leader killed amid a stall of 2 s, no wait was over 2.3 s, in two runs.

**On separate machines,** with 400 groups and 55,000 tx/s of `peak` offered, no wait was over 7.8 s, and every receipt was right. Killing the lane in an overload brought no collapse either.
That build also had far fewer voids, and its lane borrowed nothing during the overload. So that run shows that the collapse is gone, and the table shows why.

## What it costs
- Several finishers may each run and settle the same backlog. The log takes the first settlement, and hosts check only that. See [the review](#review).
- A live node is given 500 ms before others borrow its entries. It does not learn of their settlements, and runs those entries too.
- A reader waits for those 500 ms too if its writer is behind a heavy entry whose hosts are slow. It waited for 100 ms, as a reader of the heavy entry itself still does.

## What failed
- **[A feed that keeps what is owed](patches/feed-keeps-what-is-owed.patch)** closed only one of the ways to the hosts. It is not needed, since relays have every settlement.
- **[Borrowing a late writer at once](patches/borrow-late-light-writers.patch),** if it is light and its own writers are settled, was to keep a gateway's short stall from holding up the pool's chain.
  With a gateway stopped for 100 ms in each 500, at 3,500 tx/s, the lane's mean time from position to outcome was 3.4 and 2.5 ms without it, and 3.2 and 2.1 with it. That is within the noise.
  On separate machines that time was only 1 to 3 ms at 20,000 tx/s and 2 to 7 at 30,000, against 15 to 50 for ordering. So other nodes' settlements do not decide `peak`'s waits.
- **Stopping the whole lane** did not reproduce the bug: the sequencers name another lane before a backlog forms.

## Tests that changed
In `attempt/finish`, four tests pinned that *hosts* are asked for an overdue input. They now pin the same receipts, within the same times, through a relay:
`TestAWriterThatIsNeverSettledIsBorrowed`, `TestALateSettlementEndsAChainThoughNoRelayOrHostAnswers`, `TestASettlementMayRaceTheRunOfTheBorrowedEntry` and `TestManyReadersOfAnOverdueWriterBorrowItOnce`.
- `TestAChainThatHostsHaveOnDiskDoesNotTakeARoundTripForEachLink` allowed 1,100 questions to hosts. `TestAnOutcomeFromAHostsDiskSendsNoOtherAttemptToTheHosts` allows none for the chain.
- `TestASettlementWithoutValuesTellsOnlyTheVerdict` now has a committed entry, since a void one tells more.
- The bug's marked test demanded that the feed keep a late settlement. `TestAnOutputThatTheLeaderDoesNotKnowComesFromARelay` demands the input in one step, from wherever.
- `TestAHostOfALargeNetworkKeepsWithinItsShare` counts recomputations, where it timed the debt.

`borrow_test.go`, `TestAHostWithoutRecomputationsLeftStillTakesEntriesThatHaveTheirInputs` and two planted bugs are new. The simulation's hosts have no budgets, so it can't show the collapse.

## Review
A second developer found no way to a wrong receipt. Voids, version 1's entries, delegations, new code, a relay's spared copies and the quotas' charges were only read. `lost-zone` passed on real processes, with 46 borrowed entries and no wait over 0.7 s.

- **A borrower's settlement hid the finisher's, so nothing checked the receipt that the client got.** Each sequencer's feed now compares every settlement with the log's (`feed/conflicts.go`), logs the node, and raises `WeftSettlementDiffers`.
  That went again once [every settlement rested on two runs](two-runs.md). It stopped no node, since only hosts know which is right, and it misses a settlement that comes after the feed has forgotten the entry. It costs a look-up for each settlement, which was not measured.
- **A test's timing had been loosened from 200 to 600 ms.** 500 ms is within L2, but a live finisher that reached no host would have cost each reader of its heavy entries that long.
  A finisher again tells the leader which entries it has asked hosts for, and `TestAWaitForASettlementAllowsForItsWritersHostsButNotForLong` has its first timing. The chains behind those entries are not marked, or others would borrow a live lane's whole backlog after 100 ms.
- **The signature checks that an offer brings** are kept by precompile and the SHA-256 of the whole input, and only lanes take them. But if a gateway's result is wrong, hosts blame the lane that used it. That was read, and not run.

With both mends, `lanes` and `outage` passed with 1,264 borrowed entries, and no sequencer logged a conflict. The longest waits were 0.32 s for L2 and 1.53 s for L3.
