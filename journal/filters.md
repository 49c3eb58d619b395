# Filters behind a load balancer

The cursors have since moved to the sequencers: see bugs [23](bug-23-filters-skip-events.md) and [24](bug-24-filters-repeat-and-vanish.md).

**The problem.** A filter lived on the gateway that made it. Behind a load balancer, viem's `watchContractEvent` heard 38 of 60
events and reported no error: when a poll gets "filter not found", it installs a new filter, and misses what came in between.

| Option | Why not |
|---|---|
| Refuse filters, so that clients fall back on `eth_getLogs` | viem and ethers 6 do, but web3.py, web3j and alloy have no fallback |
| Put the query and the cursor in the ID | A client never takes a new ID, so the cursor could not move. And alloy reads an ID as a number of 256 bits |
| Name the gateway in the ID, and forward polls to it | Every restart of a gateway would lose its filters, and viem would again miss events in silence |
| Keep filters in the sequencers' state | Every poll would be a write to the log that all transactions wait for |
| **Copies on three gateways, chosen by the ID** | Chosen |

A poll takes up to three more round trips between gateways: one reads the copies, one moves the cursor at the first keeper, and one
moves it at the others. We first meant to move all at once. But a second poll could then read the new cursor from one keeper and overtake
the first poll at another, and neither would deliver the events in between.

There is no quorum, because a network of two gateways must work with one. The price is that a cursor may be old after several
failures, so events may repeat. None can be skipped, since a cursor only ever comes from a poll that was answered.

viem also takes every error with code -32000 to mean that its filter is gone, and that was the code of a poll that had merely timed out. Those
now have -32603, on which it reports the error and polls again.

## The header's bloom

The same issue asked that a watcher which tests a header's bloom should miss nothing, or get an error. A header is
[fixed before its block's transactions are known](blocks.md#the-header), so its bloom can't be exact. Nor can a gateway tell such
a watcher from any other reader of headers, to give it an error.

| Bloom | Who is misled |
|---|---|
| Exact in the JSON, but not part of the hash | go-ethereum's client computes the hash itself, and sees a reorganisation at every block |
| All ones | Ponder and Subsquid stop at the first block without a log |
| All ones, and an invented log in each block | Everybody who asks for all logs gets ten a second that no contract emitted, and `eth_getLogs` passes its limit on 83 idle minutes |
| Zero | Watchers that test it |

Only the third would end the silence without stopping a tool, and it does so by making logs untrue. We kept zero, and
[Differences](../docs/differences.md) now begins with the warning.
