# Bug 680: a call waited with megabytes of logs that nothing counted

**Found** by a model that read each method for what it keeps while it waits, after [bug 623](bug-623-estimates-held-memory.md).

**Cause.** An `eth_call` with over 32 KB of output waits until its client has paid for earlier large replies. It counted that output, but kept its whole result meanwhile, with up to 6 MB of logs.
A client can run up seconds of such debt with other calls, also with those whose replies find no room.

**Fix.** Calls and failed estimates share one function that keeps only the output, and counts it. That costs nothing.

**Test.** `go test ./internal/gateway/ethapi -run WaitsToBeEncoded`.
