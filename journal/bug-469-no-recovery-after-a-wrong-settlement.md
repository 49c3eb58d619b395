# Bug 469: after one wrong settlement, a recovery failed or lost all later receipts

**Fixed.** A tester of the operator's tools found it, by flipping a bit in a running node's memory.

## How it showed
A gateway gave one wrong receipt, and was put in quarantine. `weft recover` then failed at that position, with every node's folder or from a new backup, and even once the block was dropped.
Leaving the survivors out lost 422 of 507 right receipts.

## Cause
A recovery compares its own run of each entry with the settlement, and stopped at a difference. It had no way to learn which was wrong.

## Fix
It keeps its own result if something else speaks against the settlement too: its node was in quarantine for that position, the operator has dropped that block, or the operator gives `--recompute`. It lists those positions.
Later entries may have been settled on the wrong result's outputs. So whatever depends on it runs on the recovery's own results (`history/overrule.go`).

| Option | |
|---|---|
| Leave a gap, as the writer does for a dropped block | No snapshot from before the gap could be restored |
| Always keep the recovery's result | A faulty machine or release would change right receipts |

## Tests
`TestARecoveryPassesAWrongSettlementAndKeepsItsNodeInQuarantine` fails without the fix. `TestASalvageOverrulesAFaultyNodeAndWhatWasBuiltOnIt` has the dependent entry, and the refusal where nobody is known to be faulty.

## Cost
A block with a wrong settlement runs twice. If neither the backup nor a survivor has heard of the quarantine, the recovery asks for the flag.

## Snapshots from after the fault
A tester let a wrong value spread to a group, and made a backup. The recovery corrected the receipts, and then published that group's waiting snapshot, which had the wrong values.
It now sets aside each waiting snapshot from the first entry on that it doubts, so the restore begins from the one before. `TestARecoveryPassesAWrongSettlementAndKeepsItsNodeInQuarantine` fails without that.
