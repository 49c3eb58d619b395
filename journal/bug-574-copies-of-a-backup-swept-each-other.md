# Bug 574: two copies of a backup's folder deleted each other's uploads

**Fixed.** It lost backups. The manual only said never to do it.

## Cause
A backup deletes the layers that none of its snapshots needs, in directories whose random name is in its folder. A copy of the folder has the same name, and other snapshots. So each round of one deleted what the other had uploaded.
The folder's lock does not help, since each copy has its own.

## Options
None but the last was built.

| Option | Why not |
|---|---|
| A lock or lease in the store | The copies need not run at the same time. And a folder that is mounted from afar has no conditional write |
| Delete only what this folder has uploaded | The copy has inherited that list |
| Each run lists its layers in the store, until they expire | A backup that rests for longer than that loses its last snapshot |
| Go by the machine's name, or the folder's inode | A container has a new name at each run, and a cloned disk the same inode |
| Refuse the copy that comes second | That may be the original, whose backups would then end until somebody looks. And the first would go on deleting what both had inherited |
| **Turns, and the folder's path** | Chosen |

## Fix
Before each round of uploads, and between each sweep's listing and its deletions, the backup takes a *turn*. It saves a random number in its folder, stores an object of that name, lists them, and deletes its own earlier ones.
A number that it does not know is another copy's. It then begins new directories, and leaves its own number behind, so the other does the same at its next turn. From then on nobody deletes anything of the old.

To the store, a copy that runs first looks like the original. So the folder also notes its path, and under another it takes no turn, and only leaves its number.

That left a copy at the same path of another machine, which ran first. So the folder now also notes the inode of its log's mark, which is written once. Unlike the machine's name, that is the same in every container; unlike a time of change, it outlasts `chown` and hard links. To sweep only after two turns would merely have let the copy delete one round later. A file system whose inodes change at each mount pays a whole upload for each.

Groups that finish together share a turn. One costs three calls of the store, and two small synced files.

## What stays
- A clone of the whole disk, at the same path, differs in nothing. If it runs before the original does, it *is* the backup until the original's next round. It deletes by its own `--keep` meanwhile, as the original would. A copy that never runs is good for only that long too.
- A copy, or a move of the folder, costs a whole upload, and the old directories stay until the operator deletes them.

## Tests
`TestCopiesOfAFolderDeleteNoneOfEachOthersLayers`, in a folder and a bucket, `TestACopyAtTheSamePathThatRunsFirstDeletesNoLayers`, and `TestOnceTwoCopiesHaveTakenTurnsNeitherMaySweep`.
On real processes, a folder and its copy ran two rounds at the same time. The copy began new directories at once. The original failed its first round, and did so in its second. `weft verify --group` then passed on both.
