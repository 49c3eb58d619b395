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
`TestDevResumesWithItsHistory`, `TestAResumedNetworkKeepsItsHistorysStores`.

## Cost
A resume with fewer history nodes first copies what is missing. Not measured.

## Review
A reviewer resumed one network with more and fewer gateways and history nodes, and after `weft node add` and `replace`. That held, and `weft status` passed each time.

A resume with another `--history-store` still began on an empty store, and advised giving the old blocks up. Now every store that the network leaves is first copied into the one that it keeps,
unless they hold different networks. If that fails, nothing is changed. `TestDevTakesItsHistoryToAnotherStore`; copying to or from a bucket was not tried.
The flags and subcommands of `weft dev`, and its `status --json`, are as they were.

A second reader went through the copying to a new store, and found nothing: it only adds, and the cluster file changes only after it, so an interrupted copy is taken up again.
