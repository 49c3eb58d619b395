# Bug 460: any listener on an old port stopped a recovery

## How it showed
Two slow tests failed by chance, with "history-0 still runs", though their networks had stopped. A reviewer of the second release traced that.
It would also meet an operator who recovers on machines that have since been given to another network, because `weft init` gives every network the same first port.

## Cause
Two faults met.
- `weft recover` only opened a TCP connection to each old address. Whoever took it passed for the old node.
- A test's network gave up its block of ports when it stopped. Each network that started then had about one chance in 128 of taking that block, in the same order.

## Fix
**The check begins a TLS handshake** (`node.CheckStopped`). A node names its network as its application protocol, by a digest of the chain ID, groups, genesis and instance. The check names the backup's, so another network's node ends the handshake.
A recovery is refused only if a Weft certificate comes back, or if the listener says nothing, as a paused node does.

We first thought of keeping the authority's certificate in the backup. But that needs a new file, says nothing of a recovered network until its first backup, and would pass a running network whose certificates were all made anew.

**A test's process keeps the ports of its stopped networks** (`node.KeepReleasedPorts`), and gives them only to a network that asks for them by address. An earlier design reserved them again after `Stop`. That leaves a gap, and covers only networks that stop through that method.

## Tests
`TestOnlyWhatMayBeANodeOfTheNetworkCountsAsRunning` and `TestAStoppedNetworkKeepsItsPortsUntilItResumes`. Each fails with its half of the fix taken out.

## Cost, and what is left
A paused node is now named after 2 s, not at once. Three kinds of stranger still stop a recovery, because nothing tells them from the old node: a listener that never speaks, a node of an earlier release, and a node of a network with the same chain ID and genesis. The message names the address.
