# Bug 277: a node started on the folder of another of its role, and overwrote it

## How it showed
A tester swapped the folders of two sequencers, and of two hosts of one group, on real processes. Each node was ready, and wrote to the other's folder, though K7 promises that it is refused and kept. No answer was wrong: the survey takes such a folder for an old disk.

## Cause
A folder's label had its node's role and group, but not its name.

## Fix
The label has the name, and a node refuses the folder of another that its cluster file lists. That of a removed node is still taken, since it may hold a last copy.
The restore of a host goes by its group, and so neither checks nor writes a name. The first form of the fix overlooked that, and the tests of backups failed.

## Test
`TestAReplicasFolderIsRefusedWhileThatIsOnTheList` fails without the fix.

## Cost
One more field of the label. A label without it is taken as before, and gets it when it is next saved. A replica can no longer be started on a copy of another's folder: on an empty one it copies by itself.

## Review
With real processes, a tester swapped the folders of two hosts. The one that was started refused, and both ran once they had their own again. Nothing was refused wrongly in a replacement under a new name or the same,
in restarts of `weft dev`, or in a backup, a recovery and the restore of a whole machine.
