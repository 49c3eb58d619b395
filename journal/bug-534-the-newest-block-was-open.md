# Bug 534: `eth_blockNumber` named a block that still took transactions

## How it showed
A client noted `eth_blockNumber`, sent a transaction, and searched for its event from the next block, as is usual on Ethereum. Beside one other sender it missed 40 events of 40. It now misses none.
[Bug 272](bug-272-the-open-block-was-not-announced.md) had seen this, and only the manual was changed.

## Cause
The open block counts as the latest once it has an entry, so that no receipt is ahead of the number.

## Fix
An answer that names the newest block waits until that has ended (`Chain.AwaitEnd`). It does not wait if the open block is empty, since it then names the one before. It asks a relay and no host, so a group that is down does not matter. All callers at a gateway share one question.

| Answer | Now |
|---|---|
| `eth_blockNumber`, `eth_feeHistory` | They wait |
| The latest block, its receipts and its logs; `newHeads` and block filters | They waited already |
| An `eth_call` at `latest` that returns `block.number`, as Multicall's `aggregate` does | It runs again at the block's end, so that its other results are of that block too. Only a call that has read its block, and whose output has that number as a word, pays for this |
| A receipt's or an event's block | Unchanged, and it may be open. A receipt that waited for its block would take 50 ms longer on average |

| Option | Why not |
|---|---|
| Name the last block that has ended, without waiting | It is below a receipt's block. A client that counts confirmations, or reads its own write at that number, is then wrong |
| End the block early when somebody asks | Any client could then set the pace of blocks, which contracts count |
| Run again every call that reads its block | A slow run keeps no track of that, so every heavy call would run twice |

## Tests
`TestNoAnswerNamesABlockThatStillTakesTransactions` and `TestTheBlockNumberNeedsNoGroup`, in `internal/gateway`. The judge's promise B7 has a lie and a planted bug.
