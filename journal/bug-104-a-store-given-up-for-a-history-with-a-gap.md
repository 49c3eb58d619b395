# Bug 104: a damaged archive host gave up its store although history had a gap

## How it showed
The tester of the operator's tools lost one old segment, and gave it up with `droppedBeforeBlock`. The group's archive host still had all old state, until a bit flipped in code that nobody called.
It then set its store aside, rebuilt from history, and stopped at the gap for good.

## Cause
History counted as whole if its first page could be replayed. That page ends at the first gap, without an error. The same check guards a group's last ordinary store.

## Fix
A history node must claim all from the genesis up to where the log takes over (`historyIsWhole`, in `host/damage.go`). A claim passes over what the operator has dropped, so it now says whether anything has been. If so, history is not whole.

## Tests
`TestADamagedArchiveHostIsKeptWhileHistoryHasAGap`, in `lab/cases/operator`, with two controls. `TestTheLastStoreIsNotGivenUpForAHistoryWithAGap`, in `internal/host`.

## Cost
`SealedReply` has a new field. Once any history has been dropped, a damaged host waits for a replica's copy, even if the dropped blocks are all still there.

## Attempts that failed
[The review of bug 1](bug-01-copies-spread-damage.md#review) had found the same cause, and had the host look for `droppedBeforeBlock` in its own cluster file. But only history nodes are restarted for that setting, so a host may not know of it. The test now keeps it from the host.

## Review
A tester broke it with real processes, by damage in history that no scrub had found yet. History claimed to be whole, and its first page could be replayed. So the archive host gave up its store, and stopped at that segment for good.
A host now has history read all its segments through first, as a relay does before it prunes. The case `UnnoticedRot` of the test above fails without that.
It costs one reading of history before a rebuild from it, and a store that a read has broken stays closed meanwhile. Hosts may now call `ReadThrough`.

The same tester found [bug 124](bug-124-a-store-given-up-for-read-errors.md). Read, and found sound: replicas whose stores all break at once can't count on each other, since each closes its store before it asks; a host that is stopped while it asks keeps its store.

The changed tests are as strict as before. `TestTheLastStoreOfAGroupOutlivesAReadOfItsDamage` has the same steps, some now in a function. `TestAnArchiveHostIsBuiltFromHistoryButNeverAcrossAGap` only waits for more pruning.
In `lab/checker`, `NoGroup` excuses nobody, and `Gateways` is empty for every older fault. The chaos tests of hanging disks, partial cuts and a long outage passed nine runs of nine, on cores that other tests were using too.

A second tester ran the test, which showed [bug 136](bug-136-damage-among-a-last-stores-keys.md). Its three older cases were as strict as before: they have the same faults and demands, and only wait for one more segment to be sealed.

One doubt is from reading. History claims all before a damaged segment, but a page of `Replay` that reaches into that segment fails as a whole. If the log still has the rest, a host might give up its store and then stop a page short.
Four tries on real processes, with rot in the newest segment or the one before, did not show it: the host kept its store. It was real, and is [bug 140](bug-140-a-replay-stops-a-page-short.md).
