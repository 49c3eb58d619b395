# Bug 37: a group whose disks hung stopped others, and nobody suspected it

## How it showed
Reads from one group's disks hung while it loaded a contract's code. Its witnesses still came from memory. Another group waited for one of its outcomes for as long as that lasted, and so did plain calls that touched only that other group.

## Cause
As in [bug 36](bug-36-a-group-that-answers-only-pings.md), only a suspicion ended a wait for an outcome. This group passed every check that leads to one.

## Fix
That of bug 36: the wait has a deadline, whatever the group's pings and witnesses say.
And a host whose store has not moved for ten seconds, while entries wait, is no longer ready, and says so (`host/engine/ready.go`).

## Tests
`TestAGroupWhoseDisksHangHoldsUpNobodyElse`, in `lab/cases/disks`, and `TestAnOutcomeThatIsOverdueIsFoundElsewhere`, in `internal/gateway/submit`. `TestAHostThatStandsStillSaysSo`, in `internal/host`.

## Cost
See bug 36.

## Review
`weft-lab chaos` now draws hanging disks and partial cuts for every role, and demands the others' progress while they last. Of twelve runs with four such faults each, ten passed. The other two met a leader that reached no gateway,
which is bug 82. With that mended, those two and twelve more runs passed.
