# Bug 326: a recovery revived keys that were revoked after the backup

**Fixed.**

## How it showed
A reviewer read it in the output of `weft recover`: "Repeat any later change, above all a key's revocation". Changes of teams were only in Raft's records. So without a sequencer's disk, a recovery kept every transaction
up to history's end, but the teams of the backup's last round. A revoked key worked again, and new teams, keys, quotas and sponsorships were lost. A lost team's number, which entries and hosts refer to, would go to the next new team.

## The fix
Each batch has the whole settings of the teams that it changed, with the keys that it revoked. Relays and history get them with the batch, and a segment keeps each team's last in its footer.
A recovery reads the footers from the backup's position on, in every store, and then the survivors' committed batches. It does so beyond a gap too: `--until-gap` gives up transactions, but a revocation there still stands.

| Option | Why not, or why |
|---|---|
| The backup saves the teams more often | The window stays, and a backup that runs nightly has a day's |
| Each change is an entry with a position | It would show in blocks, and hosts would need a rule for it |
| Batches hold the requests, and a recovery applies them again | One lost change spoils those after it, and whether a team may sponsor a contract depends on accounts that are counted later |
| The ledger sums the settings up, as it does nonces | It ends where the recovered log ends, so it misses what is beyond a gap |
| **Whole settings, in the footer** | Chosen. They are right alone and in any order, and a footer can be read though its segment's pages are damaged |

Versions decide which settings are newer, but a revocation counts whatever its version. The only surviving Raft log may be a deposed leader's, whose uncommitted changes have used the versions that the log gave to a revocation later.
A repeated recovery keeps what an earlier try found, even without that try's survivors.

**No secret travels.** The network has only ever had the SHA-256 of a key, which has 130 random bits, and a gateway hashes what it is shown. Relays, history nodes and whoever reads history's store now see those digests, and teams' names, quotas and sponsored contracts. No method that a client can call returns them.

## What is left
A change is lost if the transactions of that moment are: no store and no survivor has its batch. Batches of rules 1 have no settings, so that includes all changes until the first batch of rules 2. `weft recover` says as of when the teams are.
A team whose addition follows a lost one can't keep its number. It is left out with a warning, so its keys do not work.

## Tests and cost
`TestARecoveryKeepsTheChangesOfTeamsThatFollowedTheBackup` takes the changes from history, from beyond a gap, and from a relay alone. All three fail without the fix. `sequencer/teams/settings_test.go` has the deposed leader and the lost changes.
A batch without a change of a team grows by one byte. A recovery reads one more footer for each segment since the backup.

## Review
A second developer tried it on real processes: from history alone, from a relay alone, and from a relay beyond a gap, which are now `TestARecoveryRevivesNoKey`.
So was a recovery that was repeated three times, with the disk of a leader that had been deposed with five uncommitted changes. The key stayed revoked in all four. Two other ways did revive it, and are **bug 341**.

- **A key that the first release revoked after its last backup.** With that release's binary: back up, revoke, upgrade, and recover from history. The key worked again, however long the upgraded network had run.
  The manual asked for a new backup, but a step that can be forgotten is no fix. Now the first batch after rules 1 has every team's settings, and in the same run the key is refused.
  That one batch is as large as the list of teams, which `limits.ListBytes` bounds; only small lists were tried. `TestTheFirstBatchAfterRules1HasEveryTeam`.
- **A repeated recovery with a survivor that turned up late.** The first try moves the export's position to the log's end, and the second looked for changes only from there.
  So it skipped the very segment that the first had lacked. The backup's teams now remember where the search begins. `TestARepeatedRecoveryTakesARevocationFromALateSurvivor` fails without that.

**Bug 350:** in the deposed leader's run, its uncommitted quota stayed in force, since its version was higher than that of the team's later, committed change. Such a change can so hide the later settings of its own team, though never a revocation.
It takes a change that was under way as its leader was deposed, and a recovery to which that leader's disk is the furthest Raft log. The first thought was that versions would have to follow Raft's terms, which the rules do not see.
But now that batches carry the settings, a survivor's teams need not go beyond its last committed record. A later change counts if the recovery keeps its batch, and a revocation counts in any case.
Only a survivor under rules 1 still gives its uncommitted changes, since nothing else has them. Test: `TestTheRemainsTeamsLackAChangeThatWasNeverCommitted`.

Only read: `Batch.Teams` and a footer's teams have no reader in a gateway, so no client gets them.

## A revocation that history had not sealed
A tester revoked a key, and lost all nodes' disks 5 s later. History's store survived, but its next segment was up to a minute away, so the key worked again after the recovery.

`weft team revoke` now has history seal the block, and waits for that. It costs one small segment. If history is down, or takes over 10 s, the command still succeeds, since the key is dead, and says what a recovery would do.
If history's store is lost too, the revocation survives only once a backup has copied that segment. `TestARecoveryKeepsARevocationThatHasJustBeenMade` fails without the fix.

## A revocation while history is down
If history can't seal it, the command now writes the key's digest to history's shared store itself, as an object under `revoked`. A recovery takes those from every store that it reads.
`TestARecoveryKeepsARevocationThatWasMadeWhileHistoryWasDown` has lost its mark. The fix costs one small object for each such key.

The command still only warns if there is no shared store, or its machine can't write there. Nothing that outlasts the loss of all disks has then heard of the revocation, just as with the transactions of [bug 107](bug-107-what-no-disk-has.md).
