# Bug 568: a backup that had lost its snapshots counted as whole

**Fixed.** It was found on real processes. No release had manifests.

## How it showed
A network was recovered to a time, and then, before it ran, to one ten seconds later. The first run had set aside the snapshots of a manifest between the two.
After the next round, `weft backup list` showed that manifest as a whole backup, and `--keep` had deleted the one before it, which was whole.
Going back to a time within `--keep` then took a replay of all history, and a drop of history would have ended that too. A snapshot that is set aside as damaged was listed in the same way.

## Cause
Nothing compared a manifest with the snapshots that are still there.

## Fix
A manifest that lacks a snapshot takes the place of no earlier one, and the list says which groups it lacks.

It could have been deleted instead. But its ledger and its other groups' snapshots still shorten a recovery, and may be the only ones.

## Test
`TestABackupThatHasLostASnapshotReplacesNoWholeOne`, in `internal/ops/backup`.
