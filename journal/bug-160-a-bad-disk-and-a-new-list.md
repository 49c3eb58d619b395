# Bug 160: a change of the list of nodes stopped a node whose disk was full or hung

## How it showed
A tester of the core's promises suspected it from the code, and a tester of the operator's tools and a developer of the hosts each showed it on real processes. The commit of the fix calls it bug 165. A gateway, which stores nothing that it needs, served well with such a disk until another node was removed.
With a full disk it then exited. With one that hung it finished no more transactions, for as long as the disk hung, and its `/readyz` still said that it was ready.

## Cause
A node saved each new list in its folder's label before it used it, under the lock that guards the list, and stopped if that failed. The leader takes nothing from a gateway or lane whose list is old. Hosts, relays and history nodes had the same code.

## Fix
A node waits a quarter of a second for its label. Then it goes by the new list all the same, and tries to save that every second (`remember`, in `platform/ownership/label.go`). If it crashes first, it comes back with an old list, as from an old disk.

It still waits for the disk where the label must come first: for the log's name, for a change of its own quarantine, and always in a sequencer.
A gateway that waits there is no longer ready, since its question to the leader now has a deadline of its own.

## Tests
`TestABadDiskKeepsOnlyASequencerFromANewList` and `TestAGatewayThatWaitsForItsDiskIsNotReady`, in `internal/platform/node`, and with real processes `TestAGatewayWithABadDiskFollowsTheListOfNodes`, in `lab/cases/disks`.

## Cost
A node with such a disk may confirm a change that it has not saved. If it restarts then, it has the old list, and takes a replaced certificate of the operator's, until it has heard from a relay.

## Review
A tester hung the syncs of a gateway, a lane, a relay, a host and a history node at once, on real processes, and then removed a gateway and replaced the operator's certificate. All five refused the old certificate, and transactions went on. So they did with a full disk at the gateway and the lane, whose labels were right within 2 s of having room.

The cost above is real. The five were killed and started on the old cluster file while the sequencer was paused. None was ready, but each had the old list and took the old certificate, though the command had named none of them as unconfirmed. Within 3 s of the sequencer's return all refused it again.
That a removed gateway can put nothing in the log meanwhile was only read: the leader checks that ([bug 22](bug-22-an-old-list-of-nodes.md)).
