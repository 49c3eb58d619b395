# Bug 320: a failed write of a blob file ends its node with a panic

**Open. No fix was tried.** No loss or wrong answer was seen.

## How it showed
A tester of the core limited the size of a host's files to 60 kB. The host panicked with a nil pointer, which breaks L11, and came back at a restart. That was seen once.
A developer then made each write of a relay's archive fail in turn. [Bug 316's page](bug-316-a-flipped-bit-in-a-relays-code.md#other-failed-writes) has that: some runs panicked, and every archive opened again with all that had been flushed.

## Cause
If the last write or the sync of a blob file fails, Pebble 2.1 closes the file twice. The fix of [bug 258](bug-258-pebble-on-a-full-disk.md) reserves room for that write, which helps only against `ENOSPC`, and not against `EFBIG`, `EDQUOT` or `EIO`.

## Test
`TestAFailedLastWriteOfABlobFileIsTriedAgain`, in `platform/database`, is expected to fail. It ends in that panic.
