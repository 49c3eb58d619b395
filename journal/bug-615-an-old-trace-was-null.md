# Bug 615: an old transaction's trace was `null`

**Found** by a model that tested clients. A call ran out of gas at an `SLOAD`. Once the hosts had pruned its state, `erc7562Tracer` gave `"result": null`, and its block's traces had an element with neither result nor error.

**Cause.** An old transaction runs on the inputs that history has, which are its entry's claims. That tracer reads the slot or code of an opcode that has failed, which no entry claims. So the run was aborted.
An aborted run usually means "fetch more, and run again". But the view had refused nothing, so `dryrun.View.Do` returned that run as the last, and the trace was empty. The lists of frames would have ended early in the same way.

| Option | |
|---|---|
| Count this tracer among those that need the hosts, like `prestateTracer` | Every old trace of its kind would fail, though nearly all need only the claims |
| Make the aborted run an error | Right, but an archive host could have answered |
| **Ask the hosts for whatever history lacks** | Chosen. An archive host gives the trace, and any other the error for pruned state |

Besides, `Do` now never returns an aborted run: that is an error, for every method. In a block's traces only that transaction gets the error.

**Cost.** None for a run that stays within its claims.

**Test.** `go test ./internal/history -run AnOldTraceThatNeeds`.
