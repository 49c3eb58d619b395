# Bug 325: an impossible range of logs got an empty list

`eth_getLogs` from a future block to `latest` gave `[]`, and so did a range from `latest` back to an earlier block. A poller that trusts such an answer moves on past blocks that it has not read.
A range that ended in the future got "header not found". The specification has -32602 for all of these, and now so does Weft, also where an end is a position.

**No gateway is behind another.** Each search begins with a head that a quorum has confirmed after the call came. So a block that any gateway has named is never beyond it.

**The open block counts as existing.** While it has no entry, `eth_blockNumber` gives the block before it. A poller that has read up to `latest` then asks from the open block on.
To refuse that would fail such pollers whenever the network is quiet. Instead the search waits for that block's end, 100 ms at most, and answers for it. It is then the latest block, so the answer is true.

Tests: `TestAnImpossibleRangeOfLogsIsAnError` and `TestABlockThatOneGatewayHasNamedIsNotBeyondTheHeadOfAnother`.

## Review
viem, ethers and `ethclient` ran behind a proxy that gave each request to the next of two gateways. The watchers of viem and ethers, by filter and by ranges, never met -32602, and each got all 1,371 events.
ethers with `polling: true` gave 2,826, since it starts a search for each new block at once, all from the same block. The manual now says so.
But a range from the latest block + 1 mostly failed under load: that is [bug 344](bug-344-the-block-after-the-latest.md).
The test fails if a range that runs backwards is let through.

## What is open: watchers that miss or repeat events
ethers 5 asks every 4 s for the last ten blocks, which are one second here. ethers 6 with `polling: true` asks for ranges that overlap. Each answer is right for the range that was asked, and to give any other would be wrong for every other client.
So only slower blocks would help. `TestAWatcherThatLooksBackTenBlocksMissesNothing` shows the first, and is expected to fail.

viem misses events if its filter was deleted, after five idle minutes and for want of room. It is told "filter not found", and installs another without reading the gap.
To delete idle filters only for a client that holds fewer was worked through, and not built. Closed browser tabs leave one filter each, and those would then shut out for good any client that needs two.

## Narrowed: idle filters have a room of their own
Any client that reached its own share had every idle filter in the network deleted, though half of the room was free.
Under rules 3 such a sweep only takes them out of the count. They stay in a second room, a quarter as large, and count again at their next poll. That room keeps those that were used last, and one client gets half of it at most.
So no client is shut out, and no single client can have another's filter deleted. `TestAGreedyClientGetsNoOtherClientsIdleFilterDeleted`, in `sequencer/order`, fails without it. The sequencers keep up to 8 MiB more.

## Why the rest has no fix
- **viem.** Clients may abandon any number of filters, and an abandoned one looks like one whose client sleeps. So some must go. An error in place of "filter not found" would only have viem poll for ever, and miss all later events too.
- **ethers 5** asks for the ten blocks up to the number that it was last told. It misses nothing only if that number rises by at most ten in 4 s, while the chain grows by 40. A gateway that said so would fall behind without end, and could not tell this client from any other.
- **ethers 6** gives its listener whatever each search returns. To leave events out of the second of two overlapping searches is a wrong answer for a client that repeats a search because it lost the first reply.
