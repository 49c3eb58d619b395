# Bug 31: a group that was down for longer than the retention never came back

## How it showed
All hosts of a group were killed, kept their disks, and started again after the retention. If the group had taken part in a swap on a busy pool,
they logged "an input can be neither asked for nor recomputed" for ever. Meanwhile every relay kept that pool's whole log.

## Cause
Relays spared a stopped group's entries, but not their settlements, which state the inputs. Instead they walked back through the writers
until witnesses gave every input, and assumed that this takes ten seconds at most. With two keys whose witnesses are of different positions it never ends.
So the walk reached the pruned part of the log, or else the entry that was spared before.

## Fix
- A spared entry keeps its settlement (`logstore/spare.go`). If that states the inputs, the walk ends there, and the entry is not changed.
- Some settlements state none: the sequencers' own voids, those from a host's disk, and those of entries that took code from a writer. From those the walk goes on as before, to the next that does.
- If a host still needs an entry that is pruned, it first looks up the settlements of the tasks that wait, and then asks history for that entry's outcome. See [bug 32](bug-32-a-recomputation-that-cannot-finish.md).

### Without history
Since [bug 291](bug-291-dropped-history-had-a-groups-input.md), relays do this in every network.

A chain in which *every* settlement lacks its inputs may reach what was pruned before the group stopped. A client can make one, by calling a contract that its previous transaction created.
History covers that. Without history the host said what it lacked, and stayed down for good.

There the relays now keep this true at every pruning (`logstore/chains.go`): **each entry in the archive has its inputs in its witnesses or its settlement, or else its writers are in the archive too.**
- They spare every such chain that leads out of the era that goes, since they can't know which group will stop.
- A chain that is still needed at the next pruning is cut. The relay runs its old part once, writes the results into the entries that stay as witnesses, and keeps the code that those took. So a chain keeps about one more era of itself, however long it lasts.
  A run counts only if it agrees with the entry's settlement. If not, that part of the chain is spared whole.
- A host may hold an entry that has been cut since it fetched it. If it then lacks an input, it drops its recomputations and fetches them again (`Graph.Retry`), once a second at most: `TestManyFailuresForOneInputBringOneMoreTry`.

This covers all three kinds of settlement without inputs. A chain whose start was pruned while the network still had history is not covered once its last history node has been removed.

Three other ways were not taken.
- To spare every such chain from its start: one client could have the relays keep the whole log.
- To have other groups keep their outcomes while a stopped group needs one: their disks would grow for as long as it is away.
- To have a settlement bring the code that its entry took from a writer: that changes the sequencers' rules, may add 48 MiB to a settlement, and does nothing for the other two kinds.

## Tests
`TestAGroupRestartsAfterTheRetention` and `TestADeadGroupDoesNotKeepAPoolsWholeLog`, at the default retention, and `TestSparedEntriesKeepTheirSettlements`, in `internal/relay/logstore`.
`TestAGroupReturnsAfterTheRetention`, in `lab/cases/hosts`, has real processes.

Without history: `TestAGroupReturnsAtTheEndOfALongChainOfCreations` has real transactions, a real relay and a real host in one process, and `TestAHostThatLacksAnInputIsNotReadyUntilItGetsIt` has a chain that is cut under the host.
`TestWithoutHistoryEveryEntryThatStaysCanBeRun` checks the rule above after each pruning of a random log. `TestAChainOfCreationsIsSparedForAGroupThatStops`, which first showed it, now prunes as a relay without history does.
For such a chain through a gateway, see the review. On real processes without history, under `weft-lab review load`, each of three groups was down for 22 s of a retention of 8 s, and came back. That checker can't judge such a network, since it needs every old receipt.

It was also shown once at the default retention of ten minutes, on six groups. After 190 s of `hot-pool` at 500 tx/s the pool's group was killed. It was started 13 minutes later, with history stopped,
when another group's host had pruned all of the load. Within six seconds the host that was watched had run its last 1,152 entries, and recomputed none. `weft verify` found no mismatch.

## Cost
The archive has one more table, with a settlement for each spared entry. Far fewer entries are spared. Speed was not measured.

Only without history: each pruning reads ten more seconds of the log, and a relay, also one in a sequencer, runs on one core the entries of chains that have lasted for over an eighth of the retention.
If clients keep up more such chains than one core can run, pruning falls behind and the relays' disks grow.

## Review
A reviewer killed one group and paused another under `hot-pool` at 200 tx/s, for 80 s of a retention of 40 s. Meanwhile every sequencer's disk was replaced, so that all that was spared came from copies,
and then all were killed, so that none remembered where the groups stood. With history stopped, both groups were ready 2 s after their return, though one was killed again as it began. `weft verify` found no mismatch.

`weft-lab chaos` now draws such outages (`long-outage`), and judges the others' progress again and again while they last. Eight runs with two each passed.

Another reviewer read the later changes, and ran the chaos test of a long outage three times. The group came back each time.

A tester made the chain through a gateway and a lane, on real processes with a retention of 8 s, a round trip of 20 ms, and the history node removed. 24 clients called a factory whose each child's code is a hash of the previous child's: some 3,500 links in a minute.
Along the way three groups were killed and one was paused, each just after it had taken a value from the chain. The relays cut the chain one entry before each group's own. All four were back within 3 s, and every receipt and stored value matched the tester's own sums.
A second run also gave each sequencer an empty disk in turn, and killed the leader five times, with the same result. A build that prunes as before had none of the four back within 15 s. Chains with void attempts or moves in them were only read.

With history the chain is not cut, and a group that returns recomputes all of it that was spared, at about two round trips a link: 18 s for 426 links here, and 66 s for 1,542. Its values are right, but meanwhile it said that *its disk may hang*: [bug 206](bug-206-a-long-chain-is-blamed-on-the-disk.md).

`TestAChainOfCreationsIsSparedForAGroupThatStops` is as strict as it was: it has the same log and the same demand, and fails if chains that leave an era are not spared.
It calls `PruneAlone` itself, with entries that can't be run. That a relay chooses that way, and cuts rightly, is shown by `TestAGroupReturnsAtTheEndOfALongChainOfCreations`, which fails if it does not.
