# Bug 532: a header's `gasUsed` is zero, and `cumulativeGasUsed` is no sum

**It is open, by decision.** The manual had it among the differences from Ethereum. But a tool that adds up gas gets a false number and no error, so it belongs among the known issues.

## How it shows
A block with one transfer has receipts that add up to 43,254 gas. Its header says 0, and its last receipt's `cumulativeGasUsed` is that transaction's own gas. go-ethereum's three numbers agree.

## Cause
A receipt names its block's hash, and is given before the block ends. So [a header is fixed when its block begins](blocks.md#the-header), and can say nothing of what the block holds.
A true `cumulativeGasUsed` needs the outcome of every earlier entry of the block.

## Options
None was built or timed.

| Option | Why not |
|---|---|
| Make the header after its block has run | Each receipt would wait for its block's end, and for unrelated entries. One that waits for a group that is down would hold up everybody, against P5 |
| Give the true sum as `gasUsed`, outside the hash | go-ethereum's client computes the hash from the header's fields, and would see a reorganisation at every block |
| Give the true running sum only in receipts that are read later | A receipt would change, against P1 |
| **Give the sum in a field of its own, `totalGasUsed`** | Kept. Only a reader of the whole block waits for all its entries |

## Tests
`TestAHeaderAndItsLastReceiptHaveTheBlocksGas` is marked. `TestABlocksTotalOfGasIsTheSumOfItsReceipts` shows what is kept, and the check of the promises compares that total with the receipts of each block that it reads.
