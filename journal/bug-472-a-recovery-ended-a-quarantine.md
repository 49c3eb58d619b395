# Bug 472: a recovery let a node out of quarantine

**Fixed.** A tester of the operator's tools found it, by flipping a bit in a running node's memory.

## How it showed
After a recovery onto the same machines, the faulty gateway served again, though nobody had cleared it.

## Cause
A backup kept the roster's nodes, and not its quarantines.

## Fix
It keeps those in the file `quarantines`. A recovery takes newer ones from the survivors' labels, seeds the sequencers with them, and names the nodes that stay stopped.
A cleared node's position is cut back to the recovery's end, or objections to the positions that are given out again would be ignored.

## Test
`TestARecoveryPassesAWrongSettlementAndKeepsItsNodeInQuarantine` fails without the fix.

## Cost
A node must be cleared even if the recovery puts it on another machine, since the cause may be the release.

## On other machines
A tester of recoveries replaced a gateway, had the new one put in quarantine, and recovered with `--machines`. That named all nodes afresh, so the quarantine ended without a word.
Nodes now keep their names. `TestNodesThatArePlacedAgainKeepTheirNames` fails without that.
