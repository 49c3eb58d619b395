# Bug 204: a host in the wrong group was ready, if a relay shared its damaged file

## How it showed
A tester of the fix of [bug 189](bug-189-a-host-that-mistakes-its-own-group.md) flipped one bit of a host's group in the cluster file, on real processes. One of three sequencers was restarted on that file, and then the host, on an empty disk.
The host said that it was ready. No answer was wrong, since nobody calls it for that group. But an operator who replaces disks in turn, and waits only for `/readyz`, would go on to the group's next.

## Cause
One relay's word for the host's group was enough. The nodes of a machine share a cluster file, so that word could come from the same damaged bytes.

## Fix
A host's certificate now names its group, as it does its role. It is made once, when the host is added, and its signature shows any damage. A host whose cluster file says otherwise is not ready, and blames that file (`certs.CheckGroup`).
On an empty disk it does not ask for the log's name, so it writes no label and copies no state. Mend the file, and it starts on the same folder.

This needs no other node, so it holds even if all of them have the damaged file. A certificate that was *made* from a damaged file is still caught by any relay that knows better, as in bug 189.

## Tests
`TestAHostInTheWrongGroupIsNotReadyThoughItsRelayAgrees`, in `lab/cases/hosts`, has real processes. `TestAHostInTheWrongGroupSaysSoThoughEveryNodeAgrees` is in `internal/platform/node`.
Bug 189's test now makes the host's certificate from the damaged file too, so that it still depends on the relay's refusal.

## Cost
Format: one more attribute in a host's certificate. An older certificate has none, and is not checked.
An operator who changes a host's group by hand, before the network's first start, must delete its certificate and run `weft certs`. The host says so.

## What else was considered
- To count any node's refusal would let one damaged relay keep an honest host down.
- To ask the leader, or most of the relays, would keep a host on an empty disk from starting while those are away. And the leader may have the same file.
- To let a label's groups win over the file's would make a wrong one, once saved, outlast the mending of the file.
- A checksum in the file would be made anew by each command that saves it, and operators edit the file by hand.

## Review
A tester made hosts' certificates in each way that there is, on real processes: `weft init`, `node add` of a new group and of an archive host, `node replace` under a name that suggests another group and under the same name,
`weft certs` for an emptied one, `weft dev` for a deleted one, and `weft recover` with and without `--machines`, each followed by another `node add`. Every host was ready, and outside `weft dev` each certificate was read, and named the right group.
A name can't be given to another group, even after its removal. The test in `platform/node` fails without the check. The damaged file itself was left to the tests.
