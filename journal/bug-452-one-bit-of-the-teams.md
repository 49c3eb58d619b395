# Bug 452: one flipped bit in the backup's `teams` stopped a recovery

**Fixed.** A tester of recoveries found it.

## How it showed
With a bit of `teams` flipped, and no sequencer's folder left, `weft recover` failed with "gzip: invalid checksum", though it had every transaction.

## Cause
Nothing else in a backup has all the teams: history has only their changes, and may have dropped those.

## Fix
The file has a second copy, as the identity has ([bug 420](bug-420-a-running-backup-lost-its-identity.md)). The old copy is removed before the file changes, so that sequencers which are restored from either get the same teams.
To keep the previous file instead would have brought back keys that the recovery had found revoked. A backup that only an earlier release has written has no second copy.

## Test
`TestOneDamagedSmallFileStopsNoRecovery` fails without the fix.

## The second fix: backups without spares
An earlier release wrote each file once. That holds for [the identity](bug-420-a-running-backup-lost-its-identity.md) and the cluster file too.
- **One flipped bit is found by trying every bit** (`backup/bits.go`). The teams and the identity have checksums. A cluster file must become valid and match the identity's hash of the genesis. If two bits give different contents, neither is taken.
- **Lost teams are made again from the genesis,** with every change and charge in history (`firstTeams`). That is refused if history has a gap or a drop, or ends under rules 1, whose batches have no teams.
  It is also refused after an earlier recovery, which may have taken a revocation that no segment has. The teams then need the operator to sponsor what they have made with factories ([bug 409](bug-409-a-recovery-forgot-who-deployed.md)).

`TestAnEarlierReleasesBackupOutlivesADamagedSmallFile`, `TestAFlippedBitInAnOnlyCopyIsMendedByItsChecksum`, `TestAFlippedBitInTheOnlyClusterFileIsReadPast` and `TestLostTeamsAreMadeAgainFromAllOfHistory` fail without the fix. It costs nothing unless a file is damaged.
On backups that each earlier release's binary had made, a flipped bit in `teams` or `cluster.json` stopped the recovery before the fix, and not after. The search of a cluster file of 9 kB took about 7 s on three busy cores.

## The third fix: ledgers, snapshots and ports
- **The ledger** is searched as the teams are, but only if neither history nor a survivor can stand in for it.
- **A snapshot** without parity that mends it is searched by Pebble's own checksums (`database/flipped.go`). The check of a table ends at the damaged block, so only that block's bits are tried. That is done to a copy, which must then pass all checks.
- **A port.** A tester's flipped bit gave a node one port twice, and several bits made that file valid. The tie now goes to the file in which every node has two ports in a row, as `weft init` lays them out.

`TestAFlippedBitInTheOnlyLedgerIsMendedByItsChecksum`, `TestAFlippedBitInASnapshotWithoutParityIsMendedByItsChecksum` and `TestAFlippedBitInAPortOfTheOnlyClusterFileIsReadPast` fail without the fix.
`TestAFlippedBitInAnyByteIsSetRight` flips a bit in each byte of a table, a blob file and a catalog. The fix costs nothing unless a file is damaged.

## The fourth fix: other sources, and a question
Worse damage to an only copy was called impossible to fix, since nothing holds those bytes. But the bytes were never the aim. [Each part now has other sources](recovery-without-a-backup.md): the identity comes from labels and segments, the cluster file from any machine, and a group's state from any of its hosts.
Where nothing has all the teams, the recovery asks, and `--without-teams` goes on with no keys. `TestAnEarlierReleasesBackupOutlivesLostTeamsAfterADrop` has lost its mark, and now demands the question and then the recovery.

| The search for a flipped bit in | Now | Why |
|---|---|---|
| a cluster file that several bits make valid | **Deleted** | It chose by the look of the ports, which was a guess. The error names the port, and an edit or `--cluster` recovers all |
| a cluster file that one bit makes valid | Kept | The bit may be in the genesis, which nobody can mend by hand if no machine is left |
| teams, a ledger, a snapshot | Kept | After a drop, an earlier release's backup may have the only copy. Without the search it would lose its keys, or not recover |
| the identity | Kept | Between a recovery and the new log's first segment, nothing else says where the old log was ended |

A checksum confirms what the kept searches find. What remains is the loss of the last copy of nonces or state, as in [bug 483](bugs.md).

## The limits of the search
A checksum of 32 bits vouches for a mended bit only in a small file. Worse damage looks like one of n bits with odds of up to n in 2³², and a wrong nonce or value is worse than a stop. So a table's block is searched only up to 128 KiB, where that is 1 in 4,096.

**One fix is not built:** a ledger or teams of over 64 KiB. Gzip's checksum is of the plain text, so each try inflates the file, and the time grows with the square of its size.
A decoder of our own could try each bit only until the codes fall into step again, and work out its effect on the checksum from there. By those odds, that would serve files of up to about 1 MiB.
