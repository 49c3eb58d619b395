# Bug 188: a backup believed a damaged cluster file, and the recovered network answered wrongly

## How it showed
A tester of the fix of [bug 142](bug-142-a-damaged-cluster-file.md) flipped one bit in the operator's copy of `cluster.json`, on real processes, and began a backup with it. `weft backup`, `recover` and `restore` all succeeded, and every node was healthy.
But with two groups in place of three, five of eight contracts read 0 where they held 1. With a bit of the chain id, the network had another. Only `weft verify` noticed.

## Cause
The operator's tools did not compare their settings with the nodes'. A new backup records those of its own file, and a recovery has nothing else to go by.

## Fix
`weft backup` states its settings when it connects, as a node does (`peers.NewStrict`). If they differ, nobody answers it. After 30 s it fails, says why, and has not tied the folder to those settings.
A backup that was begun rightly refused any other settings already.

## Test
`TestNoBackupIsBegunWithAnotherNumberOfGroups`, in `lab/cases/hosts`, has real processes.

## Cost
None. A folder that was begun with wrong settings before this fix can no longer be kept up: begin another.

## Review
