# Bug 307: `prestateTracer` crashed on a creation from a contract

## How it showed
A tester compared traces with go-ethereum's. `debug_traceCall` of a creation, from a contract, at a position where that contract had another nonce, gave "method handler crashed" on every try. No log had the panic.

## Cause
The tracer works out the new address from the message's nonce, which is true. It then fetches the sender's code, and from there on the EVM takes the nonce from the state, where it is still a guess.
With a wrong guess the creation ran at an address that the tracer had not looked up. Its panic ended the call before the guess could be corrected.

## Fix
The sender's true nonce overrides the state for a creation too, as it did for other calls (`fetch`, in `ethapi/trace.go`). A panic in a traced run is now logged.

## Test
`TestAPrestateOfACreationByAContractAtAnEarlierPosition`, in `internal/gateway`, fails without the fix.

## Cost
One more lookup of a nonce for such a trace.

## Review
A reviewer ran the tester's script again, which passes, and the fuzzer: 250 traced calls were go-ethereum's.
