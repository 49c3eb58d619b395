# One of each

A review of the code found several ways to do four things.

| | Now |
|---|---|
| Named steps of the rules | One table, `compat/steps.go`. The rules compare with a bare version only where they treat version 1 as a whole, and in one test of a second release's first record |
| Syncing a folder | `durable.SyncFolder`. The Raft log keeps its folder open, and syncs that handle |
| Setting bad data aside | `platform/aside` has every name, and the three operations: move a folder, move or link some files, and find a free name. Hosts, relays, the Raft log, databases, backups and restores use it. Object storage can't rename, so history's objects are copied, and take only their name from it |
| Saying whose data it is | A node's three stores have the same owner marks, in `platform/ownership`. History's store, a backup and its uploads each have a label of their own. Released data has the first two, and a bucket has no empty files to lay over each other, so they were left |

## What the copies had hidden
- Three copies of "put this folder in that one's place" differed in one line. If the disk failed to say whether the source exists, the relay's stopped. The host's and the backup's went on, and deleted the target before a rename that might then fail. All now stop.
- The Raft log moved damaged files to a new folder, and synced only the old one. After a loss of power they could have been in neither. Nothing reads them but an operator.

What may be deleted to make room stays each caller's decision, since it differs for a reason: a host's store may be a last copy, and a relay's archive is kept only to be looked at.

`TestWhatIsSetAsideOutlastsALossOfPower` covers the package. The callers' own tests are unchanged.
