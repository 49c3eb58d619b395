# Bug 424: a drop just after a round of snapshots left nothing to recover

## How it showed
A tester of recoveries dropped history in a bucket up to snapshots that were seconds old, as the manual allowed, and lost every disk before the next segment was sealed.
`weft recover` said "the backup has the state of group 0 only as of position 124, and history lacks positions 125 to 2367".

## Cause
A recovery can use only a snapshot that history has passed. The folder showed newer ones too, and the manual's rule went by those.

## Fix
That of [bug 401](bug-401-a-drop-outran-the-ledger.md): a snapshot is published only once history has passed it.
A backup that an earlier release has left in this state still needs a surviving relay or sequencer. Without one, nothing has the nonces at the snapshots.

## Test
`TestADropUpToTheLastSnapshotsLeavesEnoughToRecover` fails without the fix. The tester's case passes.
