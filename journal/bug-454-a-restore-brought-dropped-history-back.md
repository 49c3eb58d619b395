# Bug 454: a restore brought dropped history back, and filled the disk

## How it showed
A tester of recoveries dropped history from the nodes' own stores, recovered, and restored a history node on a disk with several times the room that it had used. The restore failed for lack of room.

## Cause
The backup keeps its copies of dropped segments, and the restore copied every object.

## Fix
A restore copies the kept segments and the indexes, and makes any index that the dropped ones still lack (`copyKept`).
Archive hosts can be built again only from the genesis. So if there are any, and the backup has no gap, it then adds the dropped segments, and takes them away again if they don't all fit.

## Test
`TestARestoreBringsDroppedSegmentsBackOnlyForArchiveHostsAndIfTheyFit` fails without the fix. The tester's case needs a small file system, and was not run again.
