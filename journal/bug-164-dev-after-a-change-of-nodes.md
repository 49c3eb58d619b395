# Bug 164: after `weft node add`, the same `weft dev` command left the network unable to start

## How it showed
A tester of the operator's tools ran `weft dev --gateways 2`, added a gateway, stopped the network, and gave the same command again. Every node refused the cluster file, and so it was with any later command. No data was lost.

## Cause
`weft dev` laid the nodes out again from its flags, and left the file's version. Since [bug 112](bug-112-two-lists-with-one-version.md), nodes refuse another list under a version that the log has given.
After a sequencer or a host had been added, it refused the same command itself, and advised deleting the folder.

## Fix
Once `weft node` has made a change, the list is the log's, and `weft dev` leaves it as it is (`reshape`, in `ops/devnet`). If its flags ask for other numbers, it says so.

## Tests
`TestAResumeKeepsTheNodesOnceTheLogHasChangedThem` fails without the fix. The tester's script was run again, and the network was ready each time.

## Cost
From then on, only `weft node` changes the numbers of a dev network's nodes.

## Review
A tester added and removed a gateway, and added a host and a group, and stopped or killed `weft dev` after each. It was ready each time: with the first flags, with other numbers and another port, and with none. The test fails without the fix.
`weft dev` knows of a change only from its cluster file. With a file from before the first change put back by hand, the same flags worked. But with more gateways it waited for ones that the log does not list, and so did the next start.
That was [bug 223](bug-223-weft-dev-on-an-old-cluster-file.md), since fixed.
