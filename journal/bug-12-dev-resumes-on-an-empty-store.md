# Bug 12: `weft dev` resumed on a new, empty history store

## How it showed
A dev network that began with two history nodes was resumed with one. Its cluster file was silently pointed at an empty folder, and every old receipt became an error.

## Cause
The default of a shared folder for a lone node was applied at every start. Two more ways led to the same loss. A change of any count, even of gateways, renamed the history nodes to `history-0` and so on,
which dropped a node that `weft node replace` had put in. And with fewer nodes, the one that stayed might lack what the others had.

## Fix
Only a new network gets that default. A resumed one keeps its history nodes, whatever their names. If it is to have fewer, the first is given the objects that only the others have (`devnet/history.go`).
The others' folders are left as they are.

## Tests
`TestAuditDevResumesWithItsHistory`, `TestAResumedNetworkKeepsItsHistorysStores`.

## Cost
A resume with fewer history nodes first copies what is missing. Not measured.
