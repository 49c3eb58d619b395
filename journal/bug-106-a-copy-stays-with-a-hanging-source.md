# Bug 106: a copy of history stayed with a source whose reads hang

## How it showed

The tester of the fix of [bug 89](bug-89-history-ready-on-an-empty-disk.md) found it, and it came with that fix. Reads of twelve segments hung on the first of two history nodes.
`weft backup` had not turned to the second after 100 s. With a day's segments it would have taken eight hours or more, and so would a history node that refills its disk.

## Cause

A copy passed over each object that its source could not give, for as long as the source still gave its list. That list comes from memory, and each read takes 20 s to fail.

## Fix

A copy leaves a source that still fails 10 s after a first failure, with no success between (`copyGap`, in `history/catalog/copy.go`). So one slow bad sector is passed over, as is any number of quick failures that fit in that time.

## Tests

`TestABackupLeavesAHistoryNodeWhoseReadsHang`, on real processes, fails without the fix.

## Cost

If two segments in a row hung on the only source, what followed them was not copied. That was [bug 130](bug-130-two-segments-that-hang.md), since whose fix a hanging source costs 62 s.

## Review

A tester read the change, and ran the test again. Nothing is deleted on this path, so its cost is the only harm found. That cost lasts as long as the two segments hang, since each attempt begins at the gap's first block.
