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

A chain in which *every* settlement lacks its inputs is still followed to its end, and may reach what is pruned. A client can make one, by calling a contract that its previous transaction created.
History covers that.

## Still open without history
There the host says what it lacks, and stays down: `TestAChainOfCreationsIsSparedForAGroupThatStops`, which is expected to fail. The chain must have lasted for about the retention.
Three ways out were thought through, and none was built.
- Relays could spare every such chain from its start. They can't know which group will stop, so one client could have them keep the whole log.
- Other groups could keep their outcomes while a stopped group needs one. Their disks would then grow for as long as it is away.
- A settlement could bring the code that its entry took from a writer, and then state its inputs like any other. That is the way to mend it, and it changes the sequencers' rules.

## Tests
`TestAGroupRestartsAfterTheRetention` and `TestADeadGroupDoesNotKeepAPoolsWholeLog`, at the default retention, and `TestSparedEntriesKeepTheirSettlements`, in `internal/relay/logstore`.
`TestAGroupReturnsAfterTheRetention`, in `lab/cases/hosts`, has real processes.

It was also shown once at the default retention of ten minutes, on six groups. After 190 s of `hot-pool` at 500 tx/s the pool's group was killed. It was started 13 minutes later, with history stopped,
when another group's host had pruned all of the load. Within six seconds the host that was watched had run its last 1,152 entries, and recomputed none. `weft verify` found no mismatch.

## Cost
The archive has one more table, with a settlement for each spared entry. Far fewer entries are spared. Speed was not measured.

## Review
A reviewer killed one group and paused another under `hot-pool` at 200 tx/s, for 80 s of a retention of 40 s. Meanwhile every sequencer's disk was replaced, so that all that was spared came from copies,
and then all were killed, so that none remembered where the groups stood. With history stopped, both groups were ready 2 s after their return, though one was killed again as it began. `weft verify` found no mismatch.

`weft-lab chaos` now draws such outages (`long-outage`), and judges the others' progress again and again while they last. Eight runs with two each passed.

Another reviewer read the later changes, and ran the chaos test of a long outage three times. The group came back each time.
