# Bug 293: `BLOCKHASH` was zero in a call whose block number was overridden to an earlier one

## How it showed
A tester saw a zero from `BLOCKHASH` in `eth_call`, with `number` overridden to over 256 blocks back. go-ethereum's `GetHashFn` walks back from the call's own block as far as it is asked, and so gives the true hash.

## Cause
The override changed the number, but the call kept its own block's ancestry, which has only the 257 hashes before that block.

## Fix
With an earlier number, `simulateAt` takes that block's ancestry. That serves `eth_call`, `eth_estimateGas` and `debug_traceCall`.
With a later number, blocks after the call's own still have the hash zero, as in go-ethereum.

## Tests
`TestBlockhashFollowsAnOverriddenNumber`, in `internal/gateway`, compares calls and traces with the hashes that are served, on real processes. It fails without the fix.

## Cost
Such a call looks up one more block, and fails if that is pruned and history can't give it, even if it never uses `BLOCKHASH`.

## Review
A tester made 46 calls on real processes with a retention of 4 s, with numbers from 0 to the head, at both edges of `BLOCKHASH`'s reach. Each gave the served hash, or zero where it should. The test fails without the fix. A dropped block was not tried.
