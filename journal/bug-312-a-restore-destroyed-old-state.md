# Bug 312: a restore destroyed an archive host's old state

## How it showed
A tester dropped history's start, so that an archive host had the only copy of old state. The group's other host was lost, and both were restored from a backup.
`weft restore` moved the archive's whole store to `state.aside` without a word, and a second run deleted it. A read that had been answered was "pruned" for good.

## Cause
A restore kept the store that it found only if that was further than the backup. It never asked how far back it went, and it made room by deleting the store that was aside.
It also took any failure to read the store, even too many open files, to mean that it was not further.

## Fix
- An archive host's store that reaches further back than the backup's stays as it is, and the command says so. The host takes the rest from history when it starts.
  If that store is damaged, or history does not lead on from it, the restore refuses, and the operator may move it away.
- A restore deletes no store. If `state.aside` is taken, it uses `state.aside-2`, and so on.
- A failure that is the machine's, and not the store's, fails the restore.

## Tests
`TestARestoreDestroysNoOldState`, in `ops/backup`, restores an archive host and an ordinary one twice, and both its checks fail without the fix. The tester's case on real processes now ends with the old read answered.
The two refusals and the machine's failure have no test.

## Cost
Each repeated restore of a host leaves one more store on its disk, for the operator to delete. A host that later rebuilds itself still replaces `state.aside`.

## Review
A reviewer repeated the case on real processes, and again with the archive as the group's only restored host, 25 s behind under load. The old read was answered, and 1,239 transactions were checked by sample with no wrong answer.
An ordinary host's restore still succeeded in 25 cases where files of its store were missing, empty or overwritten. If the network's history had dropped what the archive needed, the restore wrongly reported success: that is [bug 319](bug-319-a-kept-archive-could-not-go-on.md).
