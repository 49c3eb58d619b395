# Bug 415: a node took another group's or another network's store for its own

## How it showed
Found by a tester of an operator's slips. A host was given only the `state` of another group's host, or of another network's. It was ready, and gave wrong receipts that stayed. Another network's `relay` stopped the log.

## Cause
Only the label of the whole folder said whose the data was.

## Fix
`state`, `relay` and `raft` each have *owner marks*: empty files whose names give the role, genesis, group and log (`platform/ownership/marks.go`). A node that finds a mark which differs exits, and changes nothing.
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

## The fourth fix: the log shows whose an empty store is
Another group's store still passed if it had no keys, or if its first key was ever moved. But every store has its position, and that of its last result.
The host now refuses one without a key of its own if its group has an entry between the two, or had no part in that last entry. It asks the relays, and history for what they have pruned.
Relays know whether they have pruned any entry of a group, so the store of a group that never had one waits for no history node. That of a group which moves have emptied may.

`TestAnEarlierReleasesEmptyStoreOfAnotherGroupIsRefused` and `TestHistoryShowsThatAnEmptyStoreIsAnotherGroups` fail without that.

At first the host waited for those answers without end. A second reader saw that damage in history would then keep an emptied group's honest hosts down for ever after an upgrade.
So it takes the store after 30 s of silence, which is the most that this costs (`TestAnEmptiedGroupsOwnStoreIsTakenWithOrWithoutHistory`).

## What the fourth fix left
In each case the store has no marks, and whatever could contradict it is gone or silent. An honest store then looks the same, and may be its group's last, so a refusal would lose data.
- Another group's store without a telling key passes if the log has pruned and dropped the first entry that it lacks, or is silent for those 30 s. `TestAnEmptyStoreOfAnotherGroupIsRefusedThoughTheLogIsPruned` is expected to fail.
  After a drop, history's indexes still know which groups had entries. Hosts have no question for that, and none was built. Without history, nothing knows.
- A lost log's store passes if history has dropped its last position, since nothing else has that entry.
- A sequencer that hears no other takes any archive. An archive from before a recovery passes if it has pruned the recovery's end, or if the recovery kept unconfirmed blocks, unless the folder's proof gives it away.

## The fifth fix: silence is no consent
Each fix above looked for evidence *against* a store, and took it if there was none. Now a store without marks is marked only on evidence *for* it, and the 30 s are gone.

| A host's store is its own if | |
|---|---|
| a result of it changes one of the group's keys | as before, but results without changes used to pass too |
| its first key that never moved is the group's, or the group hosts all of its first keys | The host now gets the moves first. It used to go by the hashes alone, so a store that had been *given* one of its keys passed |
| its last result is of the group's last entry, in which no other group had a part | An empty store used to pass for that of a group which had only its genesis |
| a replica has the same tally at its end | New. A replica answers only once its own store is marked |

If the evidence is gone for good, the host sets the store aside and rebuilds, provided that a replica, the log or history can replace it. Otherwise it asks the operator, and goes on looking.
It does not rebuild while history is merely away: at an upgrade, a history node that starts a few seconds late would have healthy stores given up.

**A sequencer's archive** was the hard case, since after an upgrade all sequencers ask at once, and none answers before it has its own answer. We first meant to go by the head in its Raft snapshot.
But a young log has no snapshot, and a recovered log's first snapshot has the lost log's tenure. Its Raft *records* have tenures too, and only this log has drawn those. So an archive that has one of them is its own.
Failing that, it asks the other sequencers and the operator.

In a recovered log, only an archive's last batch now confirms it, since the lost log has the same first batches. The search for the batch at which the recovery ended is deleted.
An archive from before a recovery is therefore not refused, but waits for the operator.

**Cost.** At its first start, a host whose store has no recent result waits for a leader. An emptied group whose relays have pruned its last entry waits for history or for the operator, once.

**Tests.** `TestAnEmptyStoreOfAnotherGroupIsRefusedThoughTheLogIsPruned` has lost its mark. `TestAStoreThatNothingConfirmsWaitsForTheOperator`, `TestAnUnconfirmedStoreIsReplacedByAReplicas` and `TestASequencerTakesNoArchiveOnSilence` are new.
`TestAnEmptiedGroupsOwnStoreIsTakenWithOrWithoutHistory` relied on the 30 s. It now has history confirm one host's store, and that host another's. No test has a relay's archive from before a recovery.
