# Serving JSON-RPC

**The problem.** At 25,000 sends a second, every 40 µs that a gateway spends on one is a core. The signature's share can't be
avoided. go-ethereum's `rpc` package also runs a batch's calls one after another, so a batch with its nonces out of order would
wait for itself, and it has no place to bound calls in flight.

**Measured** on one core of a shared AMD EPYC machine, for a swap's sizes:

| | go-ethereum's | Ours | Command |
|---|---|---|---|
| A call on a WebSocket, 256 in flight, the client included (median of 3) | 47.6 µs, 61 allocations | 26.9 µs, 10 | `go test ./internal/gateway/jsonrpc -bench Send -cpu 1` |
| A receipt with five logs, bloom included (one run; our caches warm) | 120 µs, 104 | 4.5 µs, 6 | `go test ./internal/gateway/ethapi -bench Receipt -cpu 1` |

**Chosen.** A front that splits requests into calls and applies the limits. It runs the two sends itself and hands every other
call to the `rpc` package, which parses arguments and words errors as clients expect. Receipts are written by hand, and a test
holds them equal to go-ethereum's. Replies that are ready during one write leave in the next.

In a profile of a gateway at 3,000 tx/s of `steady`, on a very busy machine, the front and the receipt took 12% of its CPU,
checking transactions 15% and dry runs 22%. So we stopped there.

**Subscriptions and filters are cursors.** Each is a position, and moves only when all the events up to a later one have been read
from some host. A host's death then needs no handling at all. The price is up to 50 ms of delay. Pushing from hosts would be
sooner, but would need the same cursor to recover.

**Free gas.** Calls that guess their way through state may use half of the cores. With 100 clients looping 50-million-gas
calls, 200 tx/s had a p99 of 56 ms and no failure (one run, on the same busy machine; we did not measure it without the bound).

**What we got wrong**

- We expected the dispatch to be the main cost. Writing the receipt by hand saved five times as much.
- "Unknown methods get -32601, and tools cope" is false on chain 31337: Ignition dies without `hardhat_metadata`.
- The first bounds counted requests only. A client that never read could have piled up replies, so those have a budget too, and
  its socket is no longer read.
- A nonce gap sent to another gateway than the sender's own came back as unknown, not refused: the hand-over timed out a second
  before the gap did.
- `forge script` hung twice in our comparison, on anvil's side: with automine it left most of the 100 transactions unmined.
  We added timed blocks and thought it cured. It was [not](a-hang-of-forge-script.md).

**A cost that stays.** A client that fetches the latest block before each send waits for that block's end, so it makes about ten
transactions a second. Serving the block before would be quicker, but tools pin their reads to it and would miss their own writes.
