# Bug 245: one cheap transaction stops indexers of call traces (still open)

## How it showed
A tester of clients had Ponder and Subsquid index call traces. Another account made 90 calls with the same 100 kB of input, for 62,388 gas. Subsquid exited, and Ponder got no further than that block. No answer was wrong.

## Cause
A trace of over 16 MiB is an error, and both tools need a result for each of a block's transactions. Memory costs gas only once, so a trace can be far larger than its transaction's gas suggests.

## Why it is open
These ways were worked through by a developer of the gateway. The first was later built: see below.

| Way | Why not |
|---|---|
| Give only the top call, or cut long inputs, with the error beside it | An indexer that goes on takes that for the whole trace. Whoever wants to hide a call from it then only has to pad the transaction. That trades a stop for a wrong answer |
| A higher limit, or a setting | A call costs about 120 gas, so one transaction has the gas for some 100,000 calls of a megabyte each. The tools hold a reply in one string, of 512 MiB at most |
| Charge gas for a call's input, or fail such a transaction | Contracts would then not run as on Ethereum |

## An attempt that failed: every call, with its data cut
A developer built it. [The patch](patches/cut-traces.patch) applies to `78847ffe`, and has no tests. If a call trace of a block's transaction is too large, it is made again with inputs and outputs cut to 64 KiB, and then to 4 KiB, 256 and 4 bytes, until it fits.
Every call stays, memory is bounded as before, and the entry says what it lacks, in `cutBytes`. Real Ponder and Subsquid then indexed the calls of a token's `transfer`. Each transaction made one such call, after some padding.

| The padding | Gas | The trace | Ponder | Subsquid |
|---|---|---|---|---|
| 90 calls of 100 kB, as in the first case | 100,000 | cut to 64 KiB | right | right |
| 25,000 calls of 256 bytes | 3.6 million | cut to 4 bytes | **goes on without the transfer** | **goes on, and gives its handler a call without arguments** |
| 60,000 empty calls | 8.6 million | too large | exits | exits |

So it mends the first case, and was not kept, for two reasons.

- **It turns a stop into a wrong index.** Neither tool heeds the field that says what is lacking, and a client that pads its own transaction can hide a transfer.
  To stop at a longer cut only moves that to a call with longer arguments, or one whose ABI offsets point beyond the cut. To say it in a call's `error` would say that the call had failed.
- **It does not end the stop.** The calls alone, without any data, can pass any bound on a trace or on a block's traces, since nothing bounds a block ([bug 91](bug-91-a-block-that-fits-in-no-reply.md)).

A whole trace can have gigabytes, which these tools can't hold. So a reply that they take must lack something, and they would index it as whole. What is left is to change what contracts may do, or the tools.

## Tests
`TestEveryTransactionOfABlockHasACallTrace`, in `internal/gateway`, is expected to fail.

## Cost
None: nothing changed.

## Review
A later developer of the gateway checked the argument, and built nothing. The marked test's trace has 1 GB as JSON, and Node.js holds no string of over 512 MiB. So for these tools every possible reply either lacks something or can't be read.
A higher bound, or a stream, only raises the price of such a transaction, to under 3M gas. What is left is to fail the transaction, by a bound on the bytes that its calls pass, which Ethereum does not have.

## Later: streamed up to 512 MiB
Over HTTP, a saved transaction's `callTracer` trace is now [streamed](standard-methods.md#streaming), whole. That covers the sizes of all three paddings above. The test's trace has a gigabyte, which these tools could not hold, so it is still expected to fail. It now asks over HTTP.
