# Bug 239: a call with `"from": null` was refused

## How it showed
A tester of clients gave each field of a call as null, here and to go-ethereum. `from` was refused with -32602, and so were the block overrides `feeRecipient`, `prevRandao` and `beaconRoot`.

## Cause
Those four fields were no pointers, so their own decoders got the null.

## Fix
They are pointers, and null is the same as absent.

## Tests
`TestANullFieldOfACallIsAnAbsentOne`, in `internal/gateway`, fails without the fix.

## Cost
None.

## Review
A tester sent `"from": null` to a real gateway, which took it. The test fails if `prevRandao` is no pointer. The other two fields were only read.
