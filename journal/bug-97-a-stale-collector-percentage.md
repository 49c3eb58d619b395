# Bug 97: a jump of the live heap multiplied a node's garbage

## How it showed

A tester of the fix of [bug 63](bug-63-a-gateways-memory.md) flooded a gateway with large transactions, on busy cores. No more than 1.2 GB were live, but the process reached anything from 2.2 to 5.3 GB.

## Cause

A node lets garbage grow to a fixed number of bytes by setting the collector's percentage after each collection: 850%, say, while 90 MB are live.
The runtime applies that to whatever is live after the next one, until the node's cleanup function has run again. On busy cores that took seconds, in which the heap's goal was 4.7 GB.

## Fix

Every role now sets a memory limit too (`paceCollector`, in `platform/process/runtime.go`). Sequencers and hosts had one. For the others it is twice what is live and twice their allowance of garbage, which only such a jump reaches.

## Tests

`TestAJumpOfTheLiveHeapDoesNotMultiplyTheGarbage` in `internal/platform/node` holds the cleanup up. Without the fix, 256 MiB may grow to 11 GB. On real processes the same flood now peaks at 1.4 to 1.6 GB, in three runs.

## Cost

A node whose live heap grows past that limit between two collections collects without a pause until the limit has been raised.

## Review

A tester who had not written the fix looked for honest work that the limit could slow, by reading. Every role has an allowance, so none gets a limit of only twice what is live.
The limit is at least one allowance above the heap's usual goal, which leaves room for stacks and the runtime's own memory. `GOGC` and `GOMEMLIMIT` still replace it. Nothing was found.
