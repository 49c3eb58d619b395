# Bug 470: `weft verify` passed the settlement that had put a gateway in quarantine

**Fixed.** A tester of the operator's tools found it, by flipping a bit in a running node's memory.

## How it showed
A gateway settled a receipt with a wrong topic. `weft verify` said "0 mismatches".

## Cause
It compared a settlement's verdict, gas and inputs, but neither of its checksums, nor its outputs.

## Fix
It compares them all, and names the node. The outputs and new code come from the replay, and the receipt from a host that agrees with the replay. It used to take the first host's, and so blamed the log if that host was wrong.

## Test
Three new cases of `TestNetwork`, in `internal/ops/verify`, fail without the fix.

## Cost
One more read of each written key. Settlements that the relays have pruned still can't be compared, since history keeps none.
