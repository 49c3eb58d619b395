# Bug 622: one batch of traces took gigabytes

**Found** by a model that tested execution. One request of 195 KB, without a key, asked 1,000 times for a trace that had to be streamed. The gateway passed 2,000 MiB after a third of them.

**Cause.** A batch's streams all wait until the reply begins, and each counts as 4 KB and its arguments. But this one had already run the transaction to measure its trace, and its closure kept that run's writer, with 4 MB of logs as JSON.
The streams of `trace_transaction` and `ots_traceTransaction` kept the signed transaction, which can have 128 KB.

| Option | |
|---|---|
| Keep only the length and the list of failed calls | That list and the signed bytes are still 300 KB a call |
| Count those too | The later calls of a large batch would fail for no need, and the next stream could forget to |
| **A stream keeps only its arguments until its first part** | Chosen. It looks the transaction up then, and is dropped after its last part. So a request has one stream that holds anything |

That also lets the stream be offered first. Before, a trace whose receipt found no room in a nearly full batch got "response too large".

| Live heap while the client reads nothing | Before | Now |
|---|---|---|
| 12 traces with 3 MB of logs | 48 MB | under 16 |
| 700 lists of frames, of a transaction of 45 KB | 43 MB | under 16 |

What is left is mostly the buffer of the test's connection, which at first was taken for a leak.

**Cost.** One more look-up for a trace that is streamed.

**Tests.** `go test ./internal/gateway/ethapi -run 'StreamsOfABatch|NoRoomForItsReceipt'`.
