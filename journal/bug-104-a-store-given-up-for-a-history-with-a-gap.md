# Bug 104: a damaged archive host gave up its store although history had a gap

## How it showed
The tester of the operator's tools lost one old segment, and gave it up with `droppedBeforeBlock`. The group's archive host still had all old state, until a bit flipped in code that nobody called.
It then set its store aside, rebuilt from history, and stopped at the gap for good.

## Cause
History counted as whole if its first page could be replayed. That page ends at the first gap, without an error. The same check guards a group's last ordinary store.

## Fix
A history node must claim all from the genesis up to where the log takes over (`historyIsWhole`, in `host/damage.go`). A claim passes over what the operator has dropped, so it now says whether anything has been. If so, history is not whole.

## Tests
`TestAuditADamagedArchiveHostIsKeptWhileHistoryHasAGap`, in `lab/audit/ops`, with two controls. `TestTheLastStoreIsNotGivenUpForAHistoryWithAGap`, in `internal/host`.

## Cost
`SealedReply` has a new field. Once any history has been dropped, a damaged host waits for a replica's copy, even if the dropped blocks are all still there.

## Attempts that failed
[The review of bug 1](bug-01-copies-spread-damage.md#review) had found the same cause, and had the host look for `droppedBeforeBlock` in its own cluster file. But only history nodes are restarted for that setting, so a host may not know of it. The test now keeps it from the host.
