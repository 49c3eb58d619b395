# Bug 265: `eth_createAccessList` listed precompiles, and missed what its own list made the call touch

## How it showed
A tester reported it, and two tests showed it. A precompile is warm anyway, so listing it wastes 2,400 gas. A contract that goes by the gas that is left may touch other slots once there is a list.

## Cause
The list was made from everything that one run touched.

## Fix
Precompiles are left out. As in go-ethereum, the call is repeated until a run with the list adds nothing to it. Unlike there, that ends after 16 runs, with the list of the last run and the gas that it used.

## Tests
`TestAnAccessListHasNoPrecompile` and `TestAnAccessListCoversTheRunThatUsesIt` fail without the fix.

## Cost
Up to 16 runs instead of two, for such contracts only.

## Review
On a real network, a tester got an empty list for a call of a precompile, and a prompt answer for code that reads another slot in every run. Both tests fail with the old code. The lists were not compared with go-ethereum's.
