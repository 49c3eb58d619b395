# Bug 360: a number in the console's search found a stranger's transaction

A user typed a receipt's `blockNumber`, 98, and got somebody else's transaction in block 20. The console had no page for a block, and took every number for a position in the log.
Nothing on the page said so.

A number now finds a block, as in every explorer, and `position 98` finds the position. `TestTheDemoInABrowser` searches for both.
