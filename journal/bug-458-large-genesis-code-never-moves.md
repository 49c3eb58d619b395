# Bug 458: a move of the genesis's large contracts never ends

**Open.** A tester of limits found it.

## How it showed
A genesis had 80 contracts of 170,000 bytes. A move of their range stayed at 0 keys, and the leader logged that a request was over the limit of 5 MiB. With 150,000 bytes it ended.

## Cause
The mover cuts a page at 32 codes, whatever their size. The sequencer refuses the page, and the mover builds it again. Only the genesis can have such codes.

## What might fix it
No fix has been tried. Pages could be cut by bytes too, with a bound on one code of the genesis.

`TestARangeWithLargeCodesOfTheGenesisMoves` is expected to fail.
