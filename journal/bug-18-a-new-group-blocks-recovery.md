# Bug 18: a new group made the network unrecoverable

## How it showed

Old segments had been dropped from a bucket, and a group was added. Until that group's first snapshot, `weft recover` refused.

## Cause

A group without a snapshot was replayed from position 0, although it had no entry in the dropped segments.

## Fix

The ledger has each group's first entry as well as its last, and `IdleThrough` says how far a group's state stays as it is. Checks and restores begin there. That also covers a group which has run nothing since an old snapshot.
A running backup now looks every 20 s for groups that have no snapshot, or whose newest lies before a gap, and takes one then.

## Tests

`TestANewGroupDoesNotKeepTheNetworkFromBeingRecovered`, on real processes.

## Cost

One more field in the ledger, and one more question for the list of nodes every 20 s.

## Review

Mended: if the group was also newer than the backup's list of nodes, as with any backup that is not running, `weft recover` still refused, and asked for the list to be edited by hand.
It now lays out hosts for such a group beside those of group 0, and says so. `TestAGroupThatIsNewerThanTheBackupIsRecovered`, on real processes, fails without that.
