# Bug 484: a drop deleted a damaged segment of which no index had been made

## How it showed
A tester of `weft history drop` found it by reading. In a test the drop succeeded, and left ten blocks without an index or headers. Every unknown hash would then have been an error for good, though a backup or another node had a good copy.

## Cause
No index can be made of a damaged segment, so the drop took it for worthless.

## Fix
The drop keeps it, and fails with its name. The operator puts a good copy there, or deletes it.

## Test and cost
`TestADropKeepsADamagedSegmentThatHasNoIndex` fails without the fix. To drop a segment that is damaged everywhere takes one step by hand.
