# Bug 415: a node took another group's or another network's store for its own

## How it showed
Found by a tester of an operator's slips. A host was given only the `state` of another group's host, or of another network's. It was ready, and gave wrong receipts that stayed. Another network's `relay` stopped the log.

## Cause
Only the label of the whole folder said whose the data was.

## Fix
`state`, `relay` and `raft` each have *owner marks*: empty files whose names give the role, genesis, group and log (`platform/node/owner.go`). A node that finds a mark which differs exits, and changes nothing.
They are names, and not a key in the database, so that a store which was laid over another shows both owners, and so that the check needs no open database. Earlier releases ignore them.

A host's snapshot carries all marks but the log's, since a recovery uses it for the next log. A restore marks what it has checked. A host also refuses a store whose proof names a log that is neither its own nor one that its own stems from.

## Tests
`TestAnotherGroupsStoreIsRefused` and `TestAnotherNetworksStoreIsRefused` fail without the fix. The tester's cases on real processes were run once more, and passed.

## Cost
Up to four empty files for each store. An archive host's store that this release has marked, and that the second release then keeps through a recovery, is refused after the next upgrade until its file `owner-log-…` is deleted.

## Attempts that failed
At first a host compared an older log's store with the last block that the roster gives for that log. That refused an honest recovery (`TestARecoveryKeepsWhatHistoryHadNotSealed`): the roster has the end of what was *sealed*, and a recovery may keep more.

## Stores without marks
A store that no node of this release has opened has no marks, and a snapshot has none of its log. A host's then shows its log by its proof, and its group by its results (`TestAnEarlierReleasesStoreShowsItsGroupByItsResults`). Two wrong copies still passed at first:
- **Another group's, with all its results pruned.** The host now looks at its first keys. If none is its own, and no move explains that, it refuses the store (`TestAnEarlierReleasesStoreWithoutResultsShowsItsGroupByItsKeys`).
- **One from beyond a recovery's end.** The host asks for the block of the store's last position. It refuses the store if the log lacks that position, or has made it after the store's proof (`TestAStoreFromBeyondARecoverysEndIsRefused`). An honest store may be beyond the end by empty blocks, but by no position.

Both tests fail without that.

## The third fix: archives, and no store on trust
- **A host waited 10 s for the log's word, and then took the store.** It now waits until it has that word. Only a store without marks that has no key of its own, or is of an earlier log, needs it.
- **Half of the check against a recovery's end had never worked.** Hosts may not ask for blocks, and the refusal passed for silence. The wait showed that: replicas hung after a recovery. The host now asks for the entry.
- **That check would then refuse an honest copy after two recoveries,** if the snapshot's host had heard of more positions than both logs have made. It is left out for a copy that the host has just taken from a replica.
- **An earlier release's archive of another log** passed for proof that the log had gone back, and stopped the log. Tenures are random, so the relay now compares those before it shows the archive to anybody (`relay/owner.go`).
  The proof in its own folder nearly always decides that, so an upgrade waits for nobody. Otherwise it asks the sequencers for the tenure with which the log began, or went on after its last recovery.
  A later batch would not do: that also differs when the log has really gone back, and the archive must then be heard. A relay waits for an answer. A sequencer asks once, for up to 2 s, since all of them may be asking.

`TestAHostWaitsForTheLogsWordOnAnotherGroupsStore`, `TestALostLogsStoreIsRefusedThoughTheNewLogHasPassedIt`, `TestAnOldSnapshotServesAllReplicasAfterTwoRecoveries`, `TestAnEarlierReleasesArchiveOfAnotherLogIsRefused` and `TestASequencerRefusesAnEarlierReleasesArchiveOfAnotherLog` fail without that.

## What is left
- Another group's store passes if it has no keys, or if its first key was ever moved. `TestAnEarlierReleasesEmptyStoreOfAnotherGroupIsRefused` is expected to fail.
  One fix is left to try: ask history whether the group has an entry between the store's last result and its position, as a restore does.
- A lost log's store passes if history has dropped its last position, since nothing else has that entry.
- A sequencer that hears no other takes any archive. An archive from before a recovery passes if it has pruned the recovery's end, or if the recovery kept unconfirmed blocks, unless the folder's proof gives it away.
