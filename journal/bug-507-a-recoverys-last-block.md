# Bug 507: a recovery vouched for a block that it had cut short

**Fixed.** A developer found it, by running the first cases of all fixed bugs again.

## How it showed
Every disk was lost under load. `weft recover` named "the end of block 731", and the manual said that every block up to there is the same, and that indexers must be set back for later ones.
But block 731 had had one more transaction, under the same hash. An indexer that was set back to it would have kept events that no longer exist.

## Cause
Since [bug 107](bug-107-what-no-disk-has.md), a recovery keeps unsealed batches, which end anywhere in a block. So does a survivor's log. The recovery knew which block was the last whole one, but named the next.

## Fix
The command names the last block that is known to be whole, as the one to set indexers back to, and says that the last may have had more.

| Option | |
|---|---|
| End at the last whole block | It would give up saved transactions that the recovery has |
| Give the short block another hash | Its kept receipts name the old one, and contracts may have read its `PREVRANDAO` |
| Call whole what has not been sealed under the new log's name | This was the first fix, and a tester broke it: a repeated recovery finds the short block under the first try's name. Now the last block never counts as whole |

## Test
`TestARecoveryDoesNotCallABlockWholeWhoseEndItLacks` fails if the last block counts as whole.
