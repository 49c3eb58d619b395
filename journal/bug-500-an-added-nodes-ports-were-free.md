# Bug 500: an added node's ports were free until it started

## How it showed
A hunt for tests that fail by chance saw `TestAReplacementThatWasInterruptedMayBeRepeated` fail once: the new gateway exited with "address already in use".
It would meet a user who runs several dev networks on one machine, and interrupts a `weft node add`.

## Cause
The command reserved the ports, and let go of them before it asked the launcher to start the node and reserve them again. Another network could take them in between, which after an interruption is long.

## Fix
Nothing is handed over any more. The launcher chooses the ports itself (`Control.Reserve`).

## Test
`TestAnAddedNodesPortsAreReservedBeforeItStarts` fails without the fix.

## Cost
`weft node add` needs a `weft dev` of this release, unless it is given the addresses.
