# Bug 621: a streamed trace ignored `onlyTopCall`

**Found** by a model that tested clients. A transaction made a call, and reverted with a reason of 2.2 MB. Its trace with `onlyTopCall` had the whole tree.

**Cause.** A trace that is too large for go-ethereum's tracer is written by `calltrace.Writer`, which knew only `withLog`. The option had been taken to make every trace small.

**Fix.** The writer takes both options, in one type that the bound on small traces shares. It costs nothing.

**Test.** `go test ./internal/gateway/ethapi/traces -run WrittenInParts` now compares 300 random runs with go-ethereum's under that option too.
