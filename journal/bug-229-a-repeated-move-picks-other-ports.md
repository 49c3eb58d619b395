# Bug 229: `weft node replace NAME NAME --machine M` could not be run again

## How it showed
A tester of the operator's tools interrupted the command while it waited for the node, started the node at its new addresses, and ran the command again. That moved the node to yet other ports.
The healthy node stopped, clients were refused, and the command waited for ever. No data was lost.

## Cause
When it chose addresses for a node that keeps its name, the command ignored those that the node had, and counted them as taken.

## Fix
A node that is on the named machine already keeps each address that the command does not give (`locate`, in `ops/membership`). The leader then finds the change in effect.

## Tests
`TestARepeatedMoveKeepsTheAddressesThatItChose` fails without the fix. The tester's script was run again.

## Cost
To give a node other ports on the same machine, name them, with `--addr`, `--ops` and `--rpc`.

## Review
A tester ran the first script again, and repeated a host's move to another machine twice more, on real processes. The addresses stayed, and the node was ready throughout. The test fails without the fix.
