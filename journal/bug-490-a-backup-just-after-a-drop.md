# Bug 490: a backup failed as "too far behind" just after a drop

## How it showed
A tester of the operator's tools set `history.droppedBeforeBlock` at history's end. `weft backup` then failed until the next segment, for up to a minute.

## Cause
The backup waited to reach history's last block, and asked history to seal that. It was sealed already, in a segment that the backup does not copy since it is dropped.

## Fix
The backup asks history to seal the first block that is kept.

## Test and cost
`TestABackupCanBeginJustAfterAllOfHistoryIsDropped` fails without the fix, which costs nothing.
