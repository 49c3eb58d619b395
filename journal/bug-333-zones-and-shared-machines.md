# Bug 333: false zones, and replicas on one machine

`weft node replace --machine` gave the new node the old node's zone. The list showed three zones while two replicas shared a machine, and killing that machine took both.
`weft node add` took three replicas on one machine, and status called that healthy.

- A node's zone is now that of the other nodes on its machine, and a `--zone` that contradicts them is refused. A new machine without `--zone` is listed in no zone, and the command says so.
  To demand `--zone` there would be simpler, but the released manual's own examples leave it out.
- `add` and `replace` refuse a second sequencer, history node or host of one group on a machine, as `weft init` always has. `--share-machine` overrides that, since during an outage a copy beside another is better than none.
- Status names every such machine, however it came about. A network that has only one machine is exempt.

One function, `cluster.Crowds`, serves the commands and status. Two different names of one machine, such as a name and its address, can't be told apart from the list.

Tests: `TestANodeGetsItsMachinesZoneAndNoReplicaBesideIt` and `TestReplicasOnOneMachineAreAProblem`.

## Review, and bug 340
On a network from `weft init` with three machines, each way of putting a second replica on a machine was refused: by `--machine`, by `--addr`, by another form of the address, and by `replace`.

**The manual's command to correct a zone did not work (bug 340).** `weft node replace NAME NAME --zone Z` asked for a machine. By the code, with a machine it would have treated the node as leaving, which the leader refuses for a sequencer, and for the only history node.
A node that differs only in its zone is now changed in place, and goes on running. That was tried on three sequencers, a host, a gateway and the only history node. `weft node add` also took the zone `A` beside `a`, which `weft init` refuses.
