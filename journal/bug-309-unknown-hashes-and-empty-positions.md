# Bug 309: an unknown hash as `fromBlock`, and an empty position, got an answer

## How it showed
A tester gave `eth_getLogs` a hash that is no block's as `fromBlock`, and got an empty list. A filter with it was granted, and never gave an event. And `{"position": ""}`, as from an unset variable, read the genesis.

## Cause
An unknown hash became a number that no block will have, which in a range means a block that is yet to come. go-ethereum's parser of numbers takes an empty string for 0.

## Fix
An unknown hash at either end of a range is "header not found", for logs, filters and subscriptions alike (`resolveKnown`). An empty position is an invalid argument, in `weft_digests` too.

## Test
`TestARangeWithAnUnknownHashAndAnEmptyPositionAreRefused`, in `internal/gateway`, fails without the fix.

## Cost
None.

## Review
A reviewer ran the tester's script again. Each bad argument gets an error, and the controls their answers.
