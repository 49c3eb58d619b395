# Bug 63: one client took a gateway to gigabytes

## How it showed

Within the default limits, and in seconds: with batches of a thousand elements that are no calls; with `eth_simulateV1` of a million empty calls; and with calls that return megabytes and then wait for a key.

## Cause

`heldBytes` counted a request's text and a finished reply. It counted nothing in between: neither what the text becomes when it is decoded, nor what a call keeps while it waits.

## Fix

**Decoding** (`jsonrpc/weight.go`). A batch is charged for each element before it is taken apart, and only its reads that run have goroutines. Every read and subscription is charged for each JSON value before it is decoded,
whatever its method. One with more values than `requestBytes` / 32 is too large. Both get -32005.

**Waiting** (`share/hold.go`). Each method was read for what it keeps across a wait:

| What | Now |
|---|---|
| A run's output, logs and accesses, in any call, estimate, simulation or trace | Kept only if the client has memory to spare. Otherwise dropped, and the run is repeated after the wait |
| Its guessed keys | Counted before the wait for the client's debt, and dropped after it |
| The EVM's memory in a run that fetches as it goes | Counted by what its gas can buy. Without room, the run starts again instead |
| The empty blocks of a simulation, an estimate's revert data, the state of a sealed transaction | Reserved in the reply. Sealed code goes through the shared cache |
| A large receipt that waits for its turn to be encoded | Counted. Without room the send gets "unknown", and says that it is saved |
| A tracer | Not kept beyond its run: see [bug 71](bug-71-traces-wait-for-others.md) |

**Replies.** With all that, one reproducer still reached 6 GB. go-ethereum's server sets a timer for a request's deadline, which refers to its copies of the reply, and the runtime keeps
a stopped timer for long while thousands of others are pending. So the server is no longer told the deadline, and `jsonrpc` words the time-out itself. Large outputs also take turns to be encoded.

## Tests

`internal/gateway/jsonrpc/weight_test.go` measures the live heap of waiting requests, and `internal/gateway/dryrun/waiting_test.go` counts the results that are still reachable.
The six reproducers are in `lab/audit/reads` and `lab/audit/security`.

## Cost

One more pass over each read's text, and two over a batch's. A client that is short of memory has large runs made twice. Fewer large batches and calls fit in a client's share at once. None of this was measured.
