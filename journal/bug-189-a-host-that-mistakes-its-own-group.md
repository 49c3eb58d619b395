# Bug 189: a host that mistook its own group was ready, with another group's state

## How it showed
A tester of the fix of [bug 142](bug-142-a-damaged-cluster-file.md) started `host-2-0` on an empty disk, with one flipped bit that put it in group 3. It filled its store with that group's state, logged nothing, and its `/readyz` said that it was ready.
Nobody could call it, so no answer was wrong, and `weft status` reported it. But an operator who replaces disks in turn waits only for `/readyz`, and would have gone on to the group's next.

## Cause
A connection's terms have only the server's group. So all of the host's own calls ran.

## Fix
A host that does not know its log yet lists itself when it asks for the list of nodes. A node that has it in another group refuses (`checkGroups`, in `platform/roster/roster.go`).
So it never learns the log's name, its role does not start, and `/readyz` blames its cluster file. Once a host has a label, that vouches for its group.

This does not help if the relay that it asks was started on the same damaged file, and has heard of no newer list. The host's certificate does: [bug 204](bug-204-a-relay-shares-a-hosts-damaged-file.md).

## Test
`TestAHostThatMistakesItsOwnGroupSaysSo`, in `internal/platform/node`. On real processes the host said so too, and copied its own group once the file was mended.

## Cost
Protocol: a field of that question which was always empty is now used. A node that does not look at it answers as before.

## Review
Another tester found two ways round it on real processes: `weft restore` gave the host a label with the wrong group ([bug 203](bug-203-a-restore-into-the-wrong-group.md)), and a sequencer on the same damaged file vouched for it ([bug 204](bug-204-a-relay-shares-a-hosts-damaged-file.md)).
No honest host was refused: one of an added group, a restored one, or two on empty disks after a recovery. The test was only read, and run with the fix.
