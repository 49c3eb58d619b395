# Bug 162: a history node whose store had lost only its label waited for an operator

## How it showed
A tester of the core deleted 208 files of five roles, one at a time. Every node recovered but this one. It called its store empty, answered for nothing, and held all pruning back.

## Cause
The label is an empty object that names the store's log. A store that was in use and has none was taken for a lost mount.

## Fix
The names of segments and indexes say their log too. If some are of the node's log, and no recovery has ended that log in this store, the node puts the label back and lists the store anew (`holdsLog`, in `history/label.go`).
A store with no such object still counts as away, since a lost mount looks the same.

## Tests
`TestAStoreThatHasLostOnlyItsLabelIsUsedAgain` fails without the fix.

## Cost
None.

## Review
