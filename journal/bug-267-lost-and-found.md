# Bug 267: a recovery took a disk's `lost+found` for a node

## How it showed
A tester of the fix of [bug 226](bug-226-an-empty-mount-point.md) gave the real `weft recover --log` a machine's folder with an empty `nodes/lost+found`, as when `nodes` is the root of a disk.
It was refused, and told to mount a disk there. Without that directory it passed. Nothing was lost.

## Cause
That fix refuses every empty directory in `nodes`.

## Fix
That name is passed over (`nodesOf`, in `ops/recovery/survivors.go`).

## Tests
`TestADisksLostAndFoundIsNotTakenForANode` fails without the fix. The first case now passes.

## Cost
None.

## Review
The tester who showed it wrote this fix. A second tester gave the real `weft recover --log` twelve machines' folders with an empty `nodes/lost+found`. All passed, and kept every receipt.
That the test fails without the fix was only read.
