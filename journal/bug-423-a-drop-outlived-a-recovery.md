# Bug 423: a recovered network gave up its new blocks

## How it showed
A tester of recoveries dropped history, and recovered to an earlier block. A new segment was then damaged. The node stayed ready, the relays pruned over it, and half of the new receipts were lost.

## Cause
The recovery copied `history.droppedBeforeBlock`, which now named blocks of the new log. `history.vouchedBeforeBlock` had the same mistake.

## Fix
A recovery lowers both to the new log's first block, in the new cluster file and in the backup's, and says so of the first. The note that `weft history drop` leaves names its log, so a lineage judges it as it does a segment.

A history node also checks the setting as it starts, for a slip or for a network that an earlier release has recovered. If it lies beyond the log's end, the node gives up only what its store lacks already, and logs an error.
Once the log has passed such a setting, a node that starts can't tell it from a drop.

## Tests
`TestARecoveryGivesUpAndVouchesForNoBlockOfTheNewLog` and `TestNoSettingGivesUpBlocksThatTheLogDoesNotHaveYet` fail without the fix. The tester's case passes.

## The second fix: a recovery may end before its ledger
Later the tester's case stopped at `weft recover --until-gap`. The backup's ledger had passed the damaged segment, and the operator was told to delete it by hand.

With `--until-gap`, a recovery now makes the ledger again from the genesis, and reports the old one's position as what the lost log had reached. It renames that ledger for the old log, so the new log passes it over, and a repeated recovery with more survivors still finds it.
Without the flag it refuses, since that ledger may be the only sign of a loss.

`TestARecoveryMayEndBeforeItsLedger` fails without the fix.

A second reader saw that the first form of this fix, after a drop, laid a surviving sequencer's nonces over the ledger that it had given up. A sender whose first transaction was lost then kept its nonce.
`TestALedgerBeyondTheEndAddsNoNonceToASurvivors` shows that.
