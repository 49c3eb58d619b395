# Bug 20: a recovery that was interrupted, failed or was repeated left things worse

## How it showed

In five ways. An interrupted `weft recover` left a second label, so the old network never sealed again. A repeated one refused a store that had survived, or ended the log of the running, recovered network.
A failed one had copied a gap into a good backup. And a damaged segment passed both `weft backup` and `weft recover`, and failed the restore.

## Cause

It changed the backup and the stores while it checked them, went by names and sizes, and forgot the log that it had ended and the addresses that it had given out.

## Fix

A recovery has three steps (`internal/ops/recovery/recovery.go`).

1. It plans on a read-only union of all stores. It reads through all that a restore will need, turns to another copy of what is damaged, or to an older snapshot, and changes nothing.
2. It adds to the backup, which stays one of the old log.
3. It saves the new identity, and relabels the stores. A restore refuses until that has ended, and says to run it again.

The identity keeps the former log until the new one is seen to run, so a repeated recovery takes that log's survivors, and keeps whichever plan goes further. It has a checksum now. The new list of nodes is saved in the backup.
An `--out` that was left half-written is written again. `--until-gap` replaces the deleting of segments by hand.

`weft backup` reads through what earlier rounds copied, fetches damaged segments again, and replaces damaged snapshots. `weft restore` passes over a damaged snapshot, and mends damaged objects in a store that it fills.

## Tests

- The five reproducers in `lab/cases/operator/recover_test.go`, on real processes.
- `TestARecoveryMayBeKilledAtAnyWrite` fails the backup's disk from each rename or removal on, loses power, and runs it again.
- `TestABackupMendsWhatEarlierRoundsCopied` and `TestARecoveryGivesUpDamagedBlocksOnlyIfToldTo`.

## Cost

Every round without `--every`, and every recovery, reads the whole backup. A recovery no longer saves the ledger, so each sequencer's restore reads history from the last saved one. A deletion in a folder of history is synced. None of this was measured.

## Attempts that failed

The first version lost a label's deletion with the power, and then refused to restore: folders did not sync deletions. The tests with a loss of power showed it.

## Review

Held: `weft recover` and `weft restore` were killed with SIGKILL at random times and repeated, on real processes, with a shared folder, with stores of their own, and with a bucket.

Mended: **a repeated recovery ignored a survivor without a word.** A recovered log ran, unseen by the backup, and was lost too. The next recovery had no survivor, and so took itself for a repetition of the first.
When a sequencer of that log then turned up, `--log` accepted it and kept none of its transactions. The identity now keeps every log since the last that is known to have run, and a recovery begins from the newest for which there is evidence.
`TestALateSurvivorOfARecoveredLogCounts` fails without that.
