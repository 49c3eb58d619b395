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
| The latest block, its receipts and its logs; `newHeads` | They waited already |
| Block filters | I took them to wait too, and [they did not](bug-551-a-block-filter-gave-the-open-block.md) |
| An `eth_call` at `latest` that returns `block.number`, as Multicall's `aggregate` does | It runs again at the block's end, so that its other results are of that block too. Only a call that has read its block, and whose output has that number ([in any width](bug-550-calls-that-named-the-open-block.md)), pays for this |
| A receipt's or an event's block | Unchanged, and it may be open. A receipt that waited for its block would take 50 ms longer on average |

| Option | Why not |
|---|---|
| Name the last block that has ended, without waiting | It is below a receipt's block. A client that counts confirmations, or reads its own write at that number, is then wrong |
| End the block early when somebody asks | Any client could then set the pace of blocks, which contracts count |
| Run again every call that reads its block | A slow run keeps no track of that, so every heavy call would run twice |

## What a send now takes
The median of 20 sends and their waits for the receipt, in milliseconds, in three alternating runs of each build. The network had two groups and round trips of 2 ms, on three cores of a very busy machine, so every figure is high. "Busy" means one other sender, every 20 ms.

| Client | Idle, before | Idle, now | Busy, before | Busy, now |
|---|---|---|---|---|
| ethers 6.17, on its defaults | 132, 136, 130 | 135, 137, 130 | 169, 177, 169 | **290, 257, 252** |
| The same with `staticNetwork`, `batchMaxCount: 1` and zero fees | 45, 49, 42 | 50, 41, 48 | 52, 48, 42 | **92, 105, 92** |
| ethers 5 | 69, 76, 64 | 81, 64, 74 | 138, 113, 116 | 126, 107, 117 |
| viem | 29, 32, 27 | 34, 27, 29 | 26, 26, 25 | 30, 23, 25 |
| `eth_blockNumber` alone | 8, 8, 8 | 11, 8, 8 | 7, 7, 7 | 60, 47, 27 |

ethers 6 asks for the number beside each send, and waits for both. On its defaults that costs more than half a block, probably because it has just waited for the block before to end, so that the next has only begun.
On an idle network its slowest tenth is slower too, 191 to 209 ms against 142 to 164. By reading, its own transaction then gets into the open block before the number is asked for.

## Tests
`TestNoAnswerNamesABlockThatStillTakesTransactions` and `TestTheBlockNumberNeedsNoGroup`, in `internal/gateway`. The judge's promise B7 has a lie and a planted bug.
