# Bug 344: a range from the block after the latest was refused on a busy network

## How it showed
The review of [bug 325](bug-325-an-impossible-range-of-logs.md) had viem and ethers ask for the logs from `eth_blockNumber` + 1, or from a receipt's block + 1, to `latest`.
Beside about 60 transactions a second, 592 of 655 such calls got -32602. `470fde3b` gave `[]`. No release had this bug.

## Cause
Bug 325 let a range begin at the open block, which follows the latest block only while it has no entry. Once it has one, it *is* the latest, and the next block has not begun.
So the same program worked on a quiet network and failed on a busy network. The test missed that, since it first read the receipt's block, which waits for that block's end.

## Options
| Option | Verdict |
|---|---|
| Leave it, since go-ethereum refuses that range too | Programs that worked with `470fde3b` would fail only under load, and nobody gains |
| Answer `[]` at once, as `470fde3b` did | Not built. A quiet network waits for that block and gives its logs, so there would be two rules |
| **Wait until the block has begun, and then search as on a quiet network** | Chosen. The call takes up to two blocks' time, 200 ms |

Two blocks after the latest is still beyond the head.

## Test
`TestARangeMayBeginAtTheBlockAfterTheLatest` fails without the fix. With it, none of 179 such calls of viem and ethers failed, nor any of 149 of `ethclient`.
