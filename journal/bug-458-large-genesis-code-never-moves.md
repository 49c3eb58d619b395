# Bug 458: a move of the genesis's large contracts never ended

A tester of limits found it.

## How it showed
A genesis had 80 contracts of 170,000 bytes. A move of their range stayed at 0 keys, and the leader logged that a request was over the limit of 5 MiB. With 150,000 bytes it ended.

## Cause
The mover cuts a page at 32 codes, whatever their size. The sequencer refuses the page, and the mover builds it again. Only the genesis can have such codes.

## Fix
A page now also ends at 1 MiB of code, unless it has only one. A code of over 4 MiB fits in no page, so a move of its range is refused at once, and names that contract.

## Test
`TestARangeWithLargeCodesOfTheGenesisMoves` was marked, and now passes. It also reads each code from the new group.

## Cost
The mover fetches up to 32 codes, and throws away those beyond the cut.
