# Bug 204: a host in the wrong group is ready, if a relay shares its damaged file

**Open.**

## How it shows
A tester of the fix of [bug 189](bug-189-a-host-that-mistakes-its-own-group.md) flipped one bit of a host's group in the cluster file, on real processes. One of three sequencers was restarted on that file, and then the host, on an empty disk.
The host said that it was ready. No answer was wrong, since nobody calls it for that group. But an operator who replaces disks in turn, and waits only for `/readyz`, would go on to the group's next.

## Cause
One relay's word for the host's group is enough. The nodes of a machine share a cluster file, and a node's own file wins over its label's list of the same version. Lists are compared by their names alone.

## What was considered
No fix was tried.
- To count any node's refusal would let one damaged relay keep an honest host down.
- To ask the leader, or most of the relays, would keep a host on an empty disk from starting while those are away. And the leader may have the same file.
- A checksum in the file would end this, but operators edit the file by hand.

## Test
`TestAHostInTheWrongGroupIsNotReadyThoughItsRelayAgrees`, in `lab/cases/hosts`, has real processes, and is expected to fail.
