# Bug 242: `weft up` could not stop a removed node once its machine had the new file

## How it showed
A tester of the operator's tools replaced a node, and gave its machine the new files. `weft up status` no longer listed the old process, and `weft up kill` found no such node. It still held its ports, which the next new node was given, so that one could not start. No data was lost.

## Cause
A removed node does not exit, and the launcher looked for nodes only in the present cluster file.

## Fix
While a process that the launcher started is running, it is there for every action but a start, whatever the file says (`nodes`, in `ops/launch`). That covers a node that has moved to another machine too.
A removed node's ports are still given out again, so `weft node` now says to stop it.

## Tests
`TestANodeThatTheFileNoLongerHasCanBeStopped`, in `ops/devnet`, fails without the fix. The tester's script was run again.

## Cost
None.

## Review
A tester ran the script again: the removed node was stopped, and the next one started on its ports. The test fails without the fix. A node that has moved to another machine was only read.
