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
The six reproducers are in `lab/cases/reads` and `lab/cases/clients`.

## Cost

One more pass over each read's text, and two over a batch's. A client that is short of memory has large runs made twice. Fewer large batches and calls fit in a client's share at once. None of this was measured.

## Review

A tester who had not written the fix attacked a network from `weft init` on four busy cores. The reproducers allow 3,000 MiB.

| One client sends | The gateway's peak |
|---|---|
| Estimates and calls that revert with up to 760 KB of control characters, which JSON makes six times as long | 1.7 GB |
| Method names, or ids, of 4 MB | 1.7 and 1.9 GB |
| Filters with 100,000 addresses | 0.8 GB |
| 3,500 transactions behind nonce gaps, each with an access list of 5,600 addresses | **4.1 GB.** Now 1.6 |
| 99,000 waits, in batches, for one transaction whose receipt has 120 KB. The limit on calls was raised for this | **6 GB,** where the test killed it. Now 1.1 |

- **Access lists.** The pool counted a transaction's encoding, but kept it decoded, and twice: 200 that counted as 24 MiB kept 175. Now it counts what the list can become (`Tx.Bytes`), and decodes it only at its client's turn for a core.
  `TestAWaitingTransactionIsCountedAsItIsDecoded`, in `txpool`. The cost is that such a transaction takes up to five times as much of `waiting`.
- **Waits.** One step's answers were a list of callbacks, which kept every batch's replies until the last was given. Now each is dropped as it is given, and a batch lets go of its replies.
  `TestASendsCallbackKeepsNoAnswerOnceItsBatchHasEnded`, in `jsonrpc`.
- Peaks varied from run to run by gigabytes. That was [bug 97](bug-97-a-stale-collector-percentage.md).

The changes to existing tests only took marks off, or added to the tests. The reproducers were run again: the one with waiting calls peaks at 1.9 to 2.2 GB.
The twelve older attacks of hostile clients, from large runs and bombs of code to held connections, still pass.

A second tester read the later changes. A shared request buffer is used again only after its text has been copied, and a transaction whose access list was skipped is neither run nor shown before its full check.
The flood of large transactions also held up other clients, which is [bug 123](bug-123-many-large-requests.md).

`TestWhatRequestsKeepWhileTheyWaitIsWithinTheLimit` had come to accept any -32005 on a batch's last call. Now every early reply must say that there is no room.
Under the race detector it also measured 8 to 16 MiB against its limit of 16, and failed twice. Since bug 98 a read set its timer before it could be turned away, and thousands of stopped timers stayed in memory.
Now only a read that runs has one. The test also collects twice, before and after, since pools and dead stacks outlast one collection.
