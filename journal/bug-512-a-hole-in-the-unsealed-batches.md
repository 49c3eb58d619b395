# Bug 512: a recovery ended silently at a missing object of unsealed batches

## How it showed
A tester found it by reading, and a test of the check confirmed it. It was not shown on real processes.

## Cause
A recovery looked beyond its end only if an object of `unsealed` was damaged. One that is missing gives no error, so the saved transactions after it were given up without `--until-gap`.

## Fix
A recovery that ends at a hole in a store's unsealed batches is refused if entries follow the hole. If their start is missing instead, as in a backup whose segments trail, it goes on and says how far the old log had reached.

## Test and cost
`TestARecoveryDoesNotEndAtAHoleInTheUnsealedBatches` fails without the fix, which costs nothing.
