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
On real processes another tester ran `weft backup --every` with a file from before a group was added and a contract moved to it. It was not refused. A bit of the chain id was then flipped in that file: the backup logged an error, and kept the right settings.
`weft recover` refused a flipped chain id, number of groups or genesis in the backup's own copy, and `weft restore` a flipped chain id in the machine's. The recovered network had every count right, and could be backed up to the old folder and to a new one.
`weft move` and `weft node remove` did the right thing with a wrong number of groups. That `weft node` then passes the damaged file on to the machines' folders, whose nodes refuse to start with it, was only read: [bug 218](bug-218-a-change-of-nodes-spreads-a-damaged-file.md).

`weft verify` had the same fault: [bug 205](bug-205-verify-with-damaged-settings.md). And nothing vouches for the list of nodes in the backup's own copy. With one host's group flipped there, the recovered network answered rightly,
but had one replica of one group and three of the next: [bug 227](bug-227-a-flipped-group-in-a-backup.md). The test was only read, and run with the fix.
