# Bug 550: some calls still named the open block

**Fixed.** It was a hole in the fix of [bug 534](bug-534-the-newest-block-was-open.md).

## How it showed
Under load, a reader learnt the newest block in 14 ways, and the record was searched for a later send that ran in that block. Three kinds of `eth_call` at `latest` had one.

| The call | Answers whose block took a later send |
|---|---|
| Packs the number into fewer than 32 bytes | 17 of 31 |
| Returns it in a revert's data, as quoters and some multicalls do | 20 of 31 |
| Has a block override that leaves the number alone | 28 of 33 |

## Cause and fix
A call ran again at the block's end only if it succeeded, had no block override, and returned the number as a whole word.
It now does if it has read its block, and its output or revert contains the number's significant bytes, unless the caller has set the number. A chance match costs only a wait of up to 100 ms. It is likelier in a network's first 256 blocks, where the number is one byte.

| Option | Why not |
|---|---|
| Wait in every call that reads its block | A slow run keeps no track of that, and every view that accrues interest by blocks would wait |
| Run again with another number, and wait if the output differs | Those views would wait too, and every such call would run twice |

So a value that is computed from the number, such as its decimal digits, can still tell of the open block. docs/differences.md says so.

## Test
`TestNoAnswerNamesABlockThatStillTakesTransactions` has the three calls. Each failed before the fix.
