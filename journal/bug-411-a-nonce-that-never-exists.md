# Bug 411: an opening transaction's state diff showed a nonce that never exists

A tester of reads traced a block's transaction 0 with `prestateTracer` in `diffMode`. The system address had the nonce 1 afterwards, though the state keeps it at 0.
go-ethereum's `ApplyMessage` raises the sender's nonce, and the tracer reads it at the end.

`Machine.apply` now puts that nonce back. `TestAStateDiffHasTheNonceThatTheStateHas`, in `internal/gateway`, fails without that. The diffs of old blocks' opening transactions change too: they are now empty.
