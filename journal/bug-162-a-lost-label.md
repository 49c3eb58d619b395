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
A tester deleted the label of a shared store under two running nodes, together with its merged indexes and with eight segments damaged, and again while both were killed. The label came back, and no receipt that was asked for was wrong or null. The test fails without the fix.
That a node of an ended log puts no label back was only read. It rests on the directory `ended`, whose objects are empty as the label is, so a tool that drops empty files would take both.
