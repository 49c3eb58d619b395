# Bug 142: one flipped bit in a node's cluster file gave wrong answers

## How it showed
A developer of the hosts went through every file that a host or a relay reads, to see which of the documented wrong answers need no node that computes wrongly. All that hold data have checksums, but `cluster.json` has none. Two lesser files are [bug 159](bug-159-a-damaged-file-of-options.md).
With real processes, and one flipped bit in that file:

- A host started on an empty disk with the chain id 31336. It copied a replica, said that it was ready, and stored what `CHAINID` gave it. `eth_getStorageAt` returned that. As a witness it would have stayed in the log.
- A gateway with a whole disk took a host of group 2 for one of group 3. It asked that host for group 3's events, and `eth_getLogs` left them out, with no error.

A sequencer on an empty disk with another number of groups [forked the log](../docs/upgrades.md#a-fork). By reading, a leader that mistook a host's group would have moved a range without its state.

## Cause
Each machine has its own copy of the file, which operators may edit. A folder's label ties it to the chain id, the genesis and the number of groups, but an empty folder has no label. Nodes never compared those settings, nor which group a host has.

## Fix
The first frame of each connection now has the `rpc.Terms`: a digest of those three settings, and the server's group if it is a host. If the two ends differ, no call runs. Callers treat the other as a node that is down, and log why.
A node with other settings never learns the log's name, so its role does not start and its folder stays empty. `/readyz` says that its *cluster file may be damaged or another network's*.

The operator's tools check only a host's group, so that `weft status` can still ask such a node what is wrong. But `weft backup` and `weft verify` check all (bugs [188](bug-188-a-backup-with-damaged-settings.md) and [205](bug-205-verify-with-damaged-settings.md)).

The rest of the file decides no answer. A wrong name, role or address fails on the certificates, and a wrong limit or retention costs time or old state. The list's version is [bug 112](bug-112-two-lists-with-one-version.md) and [bug 202](bug-202-a-flipped-version.md).

## Tests
`TestNoCallRunsBetweenNodesWhoseClusterFilesDiffer` and `TestANodeWithAnotherChainIDSaysSo`, in `internal/platform/node`. With real processes, in `lab/cases/hosts`:
`TestAHostWithAnotherChainIDGivesNoAnswer` and `TestAGatewayThatMistakesAHostsGroupMissesNoEvent`, which are the two cases above.

`TestASequencerThatDerivesAnotherLogStops` gave a sequencer a file with another number of groups, in place of a changed rule. Nobody talks to such a node now. So the number changes once the node has started, and the test demands the same as before.

## Cost
Protocol: twelve more bytes on each connection, and one more code of error. A node whose file differs is down until that is mended.

## Review
On real processes a tester added a group, a relay and a host, and moved a contract to the new group. A gateway and a host then started on empty disks with the cluster file from before, a backup ran with that file, and all nodes restarted. Nobody was refused, and `weft verify` found no mismatch.
A network that was recovered from a backup worked too. Upgrades were only read: a first frame without terms is taken to say nothing.

Two cases were left: [a backup with a damaged file](bug-188-a-backup-with-damaged-settings.md), and [a host that mistakes its own group](bug-189-a-host-that-mistakes-its-own-group.md).

`TestASequencerThatDerivesAnotherLogStops` is as strict as it was. The sequencer still derives its log with another number of groups, and every demand is unchanged. The tests in `internal/platform/node` fail if the digests are not compared.
