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

So a value that was computed from the number, such as its decimal digits, could still tell of the open block, and so could a trace. The fourth release's manual said so.

## The rest of it
A model that listed the known bugs counted that as a wrong answer. On the fake clock, four answers at `latest` told of a block that then took another send, in 3 of 3 tries each: the number plus a constant, `debug_traceCall`, a revert of `eth_estimateGas`, and the blocks of `eth_simulateV1`.

The first option above is now taken, and the search of the output is gone. A slow run does keep track if it is given a budget, so a call in an open block gets one without a limit. Traces and simulations always go to the block's end.
`pending` stays as it is: it asks for the open block, as on Ethereum.

**Cost.** While the open block has a transaction, a call that reads `NUMBER`, `BLOCKHASH` or `PREVRANDAO` and returns anything waits for that block's end, and runs twice. So do the views that accrue interest by blocks. Traces and simulations at `latest` wait as long, and run once.
A slow call in an open block also pays for the meter. None of that was timed. A client that needs no whole block can ask for `pending`, which never waits.

## Test
`TestNoAnswerNamesABlockThatStillTakesTransactions` has the three calls. Each failed before the fix.
`TestNoCallAtLatestTellsOfABlockThatStillTakesTransactions`, in `internal/ops/roles`, has the other four.
