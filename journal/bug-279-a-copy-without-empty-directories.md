# Bug 279: a copy of a backup without its empty directories was refused

## How it showed
A tester copied a backup as some tools do, with every file but no empty directory. `weft restore` and `weft recover` then said that its history's "folder is away". Nothing was lost.

## Cause
A store in a folder was told from a lost mount by its directory `unfinished`, which is usually empty.

## Fix
A folder that has a label is not away either (`platform/objects/folder.go`). The next write makes that directory again. That also covers the copy of a survivor's store, and a backup that is mounted only to be read.

## Test
`TestACopyOfABackupNeedsNoEmptyDirectory` fails without the fix.

## Cost
None.

## Review
Another tester ran the first case again, and recovered and restored from a backup and a survivor that both lacked every empty directory. All receipts were right. A running history node made `unfinished` again.
No lost mount was taken for a store. With an empty folder in its store's place, a history node said that it was away and wrote nothing, also after a restart, and went on once it was back.
A recovery and a restore refused a backup whose history was empty, had only directories, or was a dangling link, or whose `segments` was one. A recovery refused an empty folder for `--history`. The test fails without the fix.
