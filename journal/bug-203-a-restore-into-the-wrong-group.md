# Bug 203: a restore gave a host another group's state, and the host was ready

## How it showed
A tester of the fix of [bug 189](bug-189-a-host-that-mistakes-its-own-group.md) ran `weft restore` for `host-2-0`, on real processes, with one flipped bit that put it in group 3. Started on that file, the host said that it was ready.
Nobody could call it, so no answer was wrong. But its group had a replica less than the operator thought.

## Cause
A host has its group checked only until it has a label, and a restore writes one from the same file.

## Fix
`weft restore` refuses a host that the backup's own `cluster.json` has in another group (`checkGroup`, in `ops/restore/node.go`). That list came from the leader, or from `weft recover`.

It checks nothing if that copy can't be read, or is older than the host.

## Test
`TestNoHostIsRestoredWithAnotherGroupsState`, in `lab/cases/hosts`, has real processes.

## Cost
If it is the backup's copy that is damaged there, the restore is refused until that is mended. The error names both groups.

## Review
A tester looked for an honest restore that is now refused, on real processes, and found none. These went through: a host that is newer than the backup, one of an added group after a move,
a backup whose `cluster.json` was cut short or missing, and a whole machine after `weft recover`. The restored hosts were not started, but for the test's own.
A name can't come back in another group, since `weft node add` refuses that of a removed node. The test fails without the fix.
