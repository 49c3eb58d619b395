# Bug 91: one block with many logs stops Ponder and Subsquid (partly open)

## How it showed
The tester of clients and connectors sent a batch of transactions with 3,200 logs each, as a stranger without a key. With 32 of them, Ponder was told to "ask for a shorter range" of a single block, and indexed nothing more.
With 128, a block's receipts were "response too large", and Subsquid exited. No answer was wrong.

## Cause
Nothing bounds what a block holds, but replies are bounded, and a block is the least that these tools ask for.

## Fix
The bounds of `eth_getLogs`, 50,000 logs and 24 MiB, no longer hold for a single block. Only `replyBytes` does, as for its receipts. That has room for about 130,000 of the smallest logs, and an operator can raise it. Before, no setting helped.

## What is left
A larger block still fits in no reply. These ways were worked through, and the second was built: see below.

| Way | Why not |
|---|---|
| Bound a block's gas | One gas can make a byte of JSON, so the bound would be about 50 million. That is a few thousand swaps a second |
| Bound a block's predicted logs, and put off what has no room | An attempt must then claim its logs' size, and be void beyond that, or a contract could hide them. That changes the rules, the entry and both oracles, and the room must be shared fairly. Subsquid asks for several blocks in one batch, so the bound must be far below `replyBytes` |
| End a full block early | Any client could then multiply blocks, and gateways could not foresee numbers |
| Stream a block's reply | The tools hold a reply in one string, and Ponder gives up after 10 s, so a larger block would stop them still |

## An attempt that failed: a claim of logs
A developer of the gateway built it. [The patch](patches/log-claims.patch) applies to `835debf`, and leaves out generated and golden files.

An attempt claims a quarter more bytes of logs than its prediction made, and is void beyond that. The sequencers add up each block's claims. They turn down an attempt of over 64 KiB once others like it have 4 MiB in the block,
and a smaller one once those have 32 MiB. Its gateway tries again in the next block. On real processes one client sent a burst, while another sent transactions with 200 logs, one after another.

| | Without | With |
|---|---|---|
| 256 transactions of 2,500 logs: the largest block's receipts | 17 MB | 3 MB |
| Ten blocks' receipts in one batch, as Subsquid asks for them | too large | 29 MB at most |
| The other client's longest wait | 0.1 s | **1.1 and 1.9 s** |
| The burst's sends that ended in an error, such as "unknown" | none | **19 and 13** |
| 40 transactions of 39,000 logs: the largest block's receipts | not run | 15 MB |
| Ten blocks' receipts in one batch | not run | **too large** |

So each block fitted, which is what Ponder needs. It was not kept, for two reasons.

- **It does not save Subsquid.** One transaction may have the gas for 40,000 logs, and must fit in a block. So ten blocks can pass `replyBytes` whatever a block's bound is. A bound across blocks would have to hold all clients together to
  about 50 MB of JSON a second, which is well below what 25,000 swaps make.
- **It lets one client hold up others' transactions,** which today it can't. The sequencers don't know clients, so the room goes to whoever comes first in a block. A flood that goes on can keep out another's large transaction for any time,
  even one that is saved and must run. To share the room fairly, the sequencers would need a queue by client, and the lane a way to wait for it. That trades indexers that stop, which an operator can mend by a setting, for transactions that do.

## Tests
In `lab/cases/reads`, `TestOneBlocksLogsAreNotBoundAsARangesAre` shows the fix.

## Cost
One `eth_getLogs` may take all of `replyBytes`, which is charged as before. No format or message changed.

## Review
A tester who had not written the fix read which ranges count as one block, by number, hash, tag and position. No longer range escapes the bounds, and `replyBytes` holds for those that do. Nothing was found.

A second developer looked at streaming, and did not build it. In its place `replyBytes` was raised to 4 GiB, which gives a client the same reply. A block of 156,000 logs then had 59 MB, and Node.js had parsed it after 1.1 to 1.6 s.
At that rate Ponder's 10 s, and Node's longest string of 512 MiB, are both reached at 1 to 1.4 million logs, which 36 transactions can make. So streaming would raise the bound about eightfold, as the setting does, and not remove it.
No block that large came about in that trial, on four cores with one gateway.

A block's full transactions have the same limit, at 32 MiB of calldata: see [bug 237](bug-237-a-block-with-much-calldata.md). Reverts' reasons no longer bring it about: see [bug 280](bug-280-long-revert-reasons.md).

## A bound on each block's bytes
The sequencers have since learnt who pays, and bound the number of a block's logs ([bug 322](bug-322-log-indices.md)). Under rules 3 they bound its bytes in the same way, to 59 MiB of JSON.
An attempt counts for its receipt, its signed bytes, and its logs or a short revert reason. One payer gets four fifths of what the others leave, and the last 8 MiB are for ordinary transactions.

So that no contract can hide its logs, an attempt claims their bytes too, with an eighth to spare, and is void beyond that. The claim lies in the unused upper half of `LogClaim`, so no message has changed, and it is sent only once the log is under rules 3.
An attempt with large logs that is under way at that very switch is void once. Long revert reasons are now also left out of a block's receipts if its logs need the room.

`TestNoBlocksLogsPassAReply` (`gateway/txpool`), `TestAPayerThatFillsABlockWithBytesLeavesRoomForOthers`, `TestAnEntryIsVoidBeyondTheBytesOfLogsThatItClaims` and `TestLongRevertReasonsMakeWayForABlocksLogs` fail without these changes.
`TestEveryBlockFitsInAReply` waited for a block that was too large, and could now only skip. It sends the same burst and a heavier one, and reads every block that they land in.

By arithmetic this caps the network at about 150,000 tx/s, or 100,000 with five logs each, and one client at 150 MB of calldata a second.

## Later: streamed
Over HTTP, a block's transactions, receipts, logs and traces are now [streamed](standard-methods.md#streaming) if they fit in no reply. That serves blocks of earlier rules, and several full blocks in one batch.
`TestEveryBlockFitsInAReply` reads over a WebSocket, so that it still tests the bound. The tools' own bounds, above, remain, and are listed with [bug 245](bug-245-a-trace-stops-indexers.md).

**Still open** on a WebSocket, which streams nothing: `TestTheReceiptsOfSeveralBlocksFitInAReplyOnAWebSocket` is expected to fail.

## On the short path
The lane compared two claims of logs as numbers, and had every call with long logs predicted. It now compares the count and the bytes, so such calls may take the short path.
`TestCallsWhoseLogsFollowAHotValueStayOffTheShortPath` fails with the comparison as numbers. `TestNoBlocksLogsPassAReplyOnTheShortPath` has that path meet a full block.
