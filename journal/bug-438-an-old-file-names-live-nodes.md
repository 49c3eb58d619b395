# Bug 438: a node never found the network, though its file named live nodes

**Fixed.** A tester of disks and a tester of the operator's work both found it.

## How it showed
The sequencers and the history node had been replaced. A host with an empty disk and its first file waited for ever, beside a gateway and another group's host that its file named.

## Cause
A node sought a newer list only at relays, history nodes and its own group's hosts.

## Fix
At every fourth turn it also asks any other node, on a connection that it closes again. In an outage all nodes seek, so each would otherwise end with a connection to every host. It costs a node that is not ready a handshake in two seconds, or four if it has nobody else to ask.
A gateway or lane still has no say in who is a member. Its list only shows the way to a sequencer, whose certificate must have that role, and whose list is then taken.

`TestANodeFindsTheNewListThroughAnyNodeThatIsLeft` fails without the fix. `TestAGatewayCannotPassItselfOffAsTheNewSequencer` guards the role.
The first try took any newer list from such a node. The host of `TestAHostThatIsCutOffRefusesARemovedGateway` then heard of the removal, and that test failed. Now only a list with a new sequencer is taken.
