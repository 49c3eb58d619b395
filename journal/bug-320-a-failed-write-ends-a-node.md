# Bug 320: a failed write of a blob file ends its node with a panic

**Fixed.** No loss or wrong answer was seen.

## How it showed
A tester of the core limited the size of a host's files to 60 kB. The host panicked with a nil pointer, which breaks L11, and came back at a restart. That was seen once.
A developer then made each write of a relay's archive fail in turn. [Bug 316's page](bug-316-a-flipped-bit-in-a-relays-code.md#other-failed-writes) has that: some runs panicked, and every archive opened again with all that had been flushed.

## Cause
If the last write or the sync of a blob file fails, Pebble 2.1 closes the file twice. The fix of [bug 258](bug-258-pebble-on-a-full-disk.md) reserves room for that write, which helps only against `ENOSPC`, and not against `EFBIG`, `EDQUOT` or `EIO`.

## Fix
`blobWriter` never reports a failure of the last write, the sync or the closing to Pebble. It tries the last write five times. After that, or after a failed sync, the process ends with the file's name and the cause.
Pebble's other fatal errors, such as a catalog that can't be written, now end it in the same way, and not with a stack trace. A quota counts as a full disk.

Two other ways were rejected by reading Pebble:
- *Hide the failure, and fail the folder's sync instead.* Pebble skips that sync if another job has just made it, so a short file could reach the catalog.
- *Try the sync again.* Linux drops the pages that it could not write, so the second sync succeeds without them.

The first build wrapped `Sync`, and its test passed straight through: Pebble calls `SyncData`.

## Tests
`TestAFailedLastWriteOfABlobFileIsTriedAgain` and `TestABlobFileThatCanNotBeFinishedEndsTheProcessWithTheCause`, in `platform/database`.

## Review of the fix
Two hosts, a relay and a sequencer were limited to files of 200 KB for 40 s under load. The sequencer stopped and named the cause. The relay and one host ran on, and status said that they could not save. None panicked, and after a restart `weft verify` found no mismatch in 25,720 transactions.
