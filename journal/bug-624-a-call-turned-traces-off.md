# Bug 624: one call turned compiled traces off, and paged the operator

**Found** by a model that tested execution. A wallet called itself with its own authorization, and with an override that gave it a contract's code. That took no key.

**Cause.** The authorization reads the sender's code. A sender that is a contract has its nonce in a key, which the interpreter raised, and the compiled run did not. The check found that difference, and rightly trusts nothing after one.
But the wider cause is that overrides let any client run any code on any state, through the traces that transactions use. So every corner of the compiler was a switch that anybody could reach.

| Option | |
|---|---|
| Mend only that difference | Done: such a call goes to the interpreter. It leaves the next corner open |
| A second cache for calls | Up to 96 MB more, and each contract is compiled twice. One client could still turn it off for all calls |
| **A call with overrides never runs compiled** | Chosen. Nor can a client fill the cache with code that it has not deployed |

A difference in any other run is on deployed code and true state. That is a bug which a receipt could meet, so it still turns traces off, and pages.

**Cost.** Calls with overrides, and those of a simulation after its first, take the interpreter's time, which is about three times as long for a swap.

**Tests.** `go test ./internal/evm ./internal/gateway/ethapi -run 'RunsTheSameBothWays|NeverMeetsCompiled'`.
