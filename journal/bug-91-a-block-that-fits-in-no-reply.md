# Bug 91: one block with many logs stops Ponder and Subsquid (partly open)

## How it showed
The tester of clients and connectors sent a batch of transactions with 3,200 logs each, as a stranger without a key. With 32 of them, Ponder was told to "ask for a shorter range" of a single block, and indexed nothing more.
With 128, a block's receipts were "response too large", and Subsquid exited. No answer was wrong.

## Cause
Nothing bounds what a block holds, but replies are bounded, and a block is the least that these tools ask for.

## Fix
The bounds of `eth_getLogs`, 50,000 logs and 24 MiB, no longer hold for a single block. Only `replyBytes` does, as for its receipts. That has room for about 130,000 of the smallest logs, and an operator can raise it. Before, no setting helped.

## What is left
A larger block still fits in no reply. These ways were worked through, and not built.

| Way | Why not yet |
|---|---|
| Bound a block's gas | One gas can make a byte of JSON, so the bound would be about 50 million. That is a few thousand swaps a second |
| Bound a block's predicted logs, and put off what has no room | It is the likely fix. An attempt must then claim its logs' size, and be void beyond that, or a contract could hide them. That changes the rules, the entry and both oracles, and the room must be shared fairly. Subsquid asks for several blocks in one batch, so the bound must be far below `replyBytes` |
| End a full block early | Any client could then multiply blocks, and gateways could not foresee numbers |
| Stream a block's reply | The tools hold a reply in one string, and Ponder gives up after 10 s, so a larger block would stop them still |

## Tests
In `lab/cases/reads`, `TestOneBlocksLogsAreNotBoundAsARangesAre` shows the fix, and `TestEveryBlockFitsInAReply` is expected to fail.

## Cost
One `eth_getLogs` may take all of `replyBytes`, which is charged as before. No format or message changed.

## Review
A tester who had not written the fix read which ranges count as one block, by number, hash, tag and position. No longer range escapes the bounds, and `replyBytes` holds for those that do. Nothing was found.
