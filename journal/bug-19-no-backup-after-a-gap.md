# Bug 19: after one gap in history, no backup could recover the network

## How it showed

History was dropped before the first backup. That backup had every group's state and all history since, but `weft recover` refused for want of nonces.

## Cause

The ledger could be read only from history, from the genesis on.

## Fix

When the ledger meets a gap, the backup takes it from the running network (`internal/ops/backup/ledger.go`). The leader gives its head, its pending attempts, placements and moves as of one moment, and then its table of nonces and code hashes in pages. Relays give the code.
The pages are from later moments, but the entries since the head overwrite whatever changed meanwhile. So the ledger is saved only once history has passed the last page. Pending attempts get their verdicts from history.
The round then waits until history has passed its new snapshots too.

If the network is destroyed between such a gap and the next round, the backup recovers only up to the gap, or from survivors.

## Tests

`TestANewBackupRecoversANetworkThatHasDroppedHistory`, on real processes; `TestALedgerIsTakenFromTheSequencersUnderLoad`, which compares nonces with the state; and `TestScanGivesEveryKeyOnceWithItsNewestValue`.

## Cost

Two new calls. The log waits while the leader reads each page of 8,192 keys. That happens only after a gap, and was not measured.

## Review

Held, on real processes: a backup that was begun after a drop, under load and with moves under way. A contract that had been created in the dropped blocks and never called had its code afterwards, and ran.

Mended: with `--every`, the ledger's first round usually came before any segment had been copied, and the next only 10 minutes later. Until then a backup across a gap could recover nothing.
A ledger that is missing, or that a gap follows, is now renewed within 5 s. `TestARunningBackupTakesItsLedgerAcrossAGapAtOnce`.

Beyond a fix: a backup that has made no round since a gap can't know what was in it.
