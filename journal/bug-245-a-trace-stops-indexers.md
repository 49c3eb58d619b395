# Bug 245: one cheap transaction stops indexers of call traces (still open)

## How it showed
A tester of clients had Ponder and Subsquid index call traces. Another account made 90 calls with the same 100 kB of input, for 62,388 gas. Subsquid exited, and Ponder got no further than that block. No answer was wrong.

## Cause
A trace of over 16 MiB is an error, and both tools need a result for each of a block's transactions. Memory costs gas only once, so a trace can be far larger than its transaction's gas suggests.

## Why it is open
These ways were worked through by a developer of the gateway, and not built.

| Way | Why not |
|---|---|
| Give only the top call, or cut long inputs, with the error beside it | An indexer that goes on takes that for the whole trace. Whoever wants to hide a call from it then only has to pad the transaction. That trades a stop for a wrong answer |
| A higher limit, or a setting | A call costs about 120 gas, so one transaction has the gas for some 100,000 calls of a megabyte each. The tools hold a reply in one string, of 512 MiB at most |
| Charge gas for a call's input, or fail such a transaction | Contracts would then not run as on Ethereum |

## Tests
`TestEveryTransactionOfABlockHasACallTrace`, in `internal/gateway`, is expected to fail.

## Cost
None: nothing changed.

## Review
