# Bug 436: one bad sector in a survivor failed the whole recovery

**Fixed.** A tester of libraries found it.

## How it showed
`weft recover --log` failed with "input/output error" on a sequencer's folder whose Raft segment could not be read, though its archive had every transaction.

## Cause
A survivor is copied before it is read, and any error of the copy ended the command.

## Fix
The copy has zeros for each page that can't be read twice, as in [bug 435](bug-435-a-bad-sector-kept-a-node-down.md). The recovery then passes over the damaged part, as it does for wrong bytes.

## Test
`TestABadSectorInASurvivorStopsNoRecovery` fails without the fix.
