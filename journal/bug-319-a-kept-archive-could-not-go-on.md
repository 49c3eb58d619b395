# Bug 319: a restore left an archive host a store that could not catch up

**Fixed** by [the second fix](#the-second-fix). The fix of bug 312 caused it.

## How it showed
The reviewer of [bug 312](bug-312-a-restore-destroyed-old-state.md) stopped an archive host, took a backup later, and then dropped history up to beyond where that host had stopped. The group's other host was lost.
`weft restore` left the archive its store, said that it would take the rest from history, and exited with status 0, twice. The host could not go on, and the group stayed down. Nothing was lost. The program from before that fix brought the group back, without its old state.

## Cause
The fix of bug 312 asked whether the backup's copy of history leads on from the store. But the host reads the history nodes', which may have dropped what the backup still has.

## Fix
Segments that the cluster file gives up no longer count. The restore then refuses, changes nothing, and says to move the store away and run it again. It goes by `droppedBeforeBlock`, so it needs a current cluster file, and does not see segments that the history nodes have merely lost.
To replay the backup's history into the archive's own store would keep both the old state and the group. That was not built.

## Tests
`TestARestoreRefusesAnArchiveThatOnlyTheBackupLeadsOnFrom`, in `ops/backup`, fails without the fix. On real processes the case is now refused, and once the store is moved away the group comes back.
`TestARestoreThatKeepsAnArchiveBringsItsGroupBack` has a history node that has lost its disk, and is expected to fail. It passes if the host is restored as an ordinary one.

## Cost
It also refuses if the segments are given up but not yet deleted. That host needs no restore: start it.

## The second fix
The first fix guessed what the history nodes have from the cluster file, and a guess can be wrong. Now **the restore replays the backup's history into the archive's own store,** with the code that replays onto a snapshot.
The host keeps its old state and needs no history node to get as far as the backup, so the guess and its refusal are deleted. The store is first checked against history's side of the log, as a snapshot is.
A restore that is killed leaves a whole store at an earlier position, and can be repeated.

The same false success had a second form, for any host: the backup ends, the relays have pruned what follows, and history has lost it. No replay helps there.
So a restore now asks the running network what its host will ask: a relay, then the replicas, then history (`onward.go`). If none leads on, it fills the folder, says that the group will stay down, and fails.
If no relay answers, as after a recovery, or the host's certificate is not beside the cluster file, there is nobody to ask.

`TestARestoreThatKeepsAnArchiveBringsItsGroupBack` no longer accepts a refusal, and passes. `TestARestoreSaysIfNothingLeadsOnFromTheBackup` takes the place of the refusal's test.
`TestARestoredArchiveKeepsItsPastAndNeedsNoHistoryNode` has real processes.

## Review of the second fix
On real processes, an archive host was 40,000 positions behind the backup. Its restore was killed twice, once in the middle of the replay into its own store, and then repeated four times.
The host came back with its state from the genesis on, and `weft verify` found no mismatch on three hosts. The test fails without the replay. The questions to the running network (`onward.go`) were only read.
