# Bug 223: `weft dev` was never ready on a cluster file from before a change of nodes

## How it showed
A tester of the fix of [bug 164](bug-164-dev-after-a-change-of-nodes.md) put such a file back, and ran `weft dev --gateways 4`. It waited for gateways that the log does not list, and so did the next start. No data was lost.
A developer of the hosts showed that it also starts a node that has been removed, and not its heir. A `weft node` that is killed before it has saved the file leaves the same.

## Cause
`weft dev` knew of changes only from its cluster file, though each node's folder has the newest list that it has heard of.

## Fix
Before it resumes a network, `weft dev` takes the newest list in the labels of its sequencers' folders, if that is newer than the file's (`catchUp`, in `ops/devnet`). It does not if the folders belong to different logs.

## Tests
`TestADevNetworkResumesFromAnOldClusterFile`, in `lab/cases/operator`, has real processes, and fails without the fix.

## Cost
None.

## Review
A tester replaced a host and two of three sequencers, moved a gateway and added a group. Then `weft dev` was resumed on each of three older files, twice with another `--port`, and once with a certificate and the removed sequencers' folders deleted.
It was ready each time, with the newest list. The first two then took another node and a checked load. The test was not run without the fix.
