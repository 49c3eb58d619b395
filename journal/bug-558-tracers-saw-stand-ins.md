# Bug 558: tracers saw stand-ins for the state

**Fixed** before any release had it.

## How it showed
After a sponsored authorization with nonce 5, a script's `db.getNonce` gave 5, where the account has 6. `db.exists` was true of every address, also of a deployment that had failed.

## Cause
Tracers asked the same view as the EVM. To save reads, that makes up whatever no contract can tell: every account exists, and a signer's nonce is raised only if it is zero or has been read.
That was enough for go-ethereum's own tracers, which ask at known moments. A script asks for anything at any time.

## Options
| Option | |
|---|---|
| Write the true nonce under any tracer | It would read a key that the entry never claimed. `callTracer` of an old transaction runs on what history kept, which is only the claims |
| **A view of their own for tracers** | `observedWorld` works the true answers out when it is asked, so a run reads no more than before unless its tracer does. The rule that depended on what a tracer had read is gone |

## Test
`TestAScriptSeesTheStateThatGoEthereumShows` runs one script on both, for seven transactions. It reads six accounts at the end, and in a second run at every step too.
