# Bug 130: two segments in a row that hang keep later ones from being copied

**Open.** It is what the author of the fix of [bug 106](bug-106-a-copy-stays-with-a-hanging-source.md) had left.

## How it shows
Reads of two neighbouring segments hang on the only node that has them. A copy takes that for a hanging disk and leaves, and the next begins at the same place. Nothing is lost: the new node is not ready, and a backup fails.

## What is left to try
A copy could remember where it left each source, and go on from there the next time. A backup of one round would have to keep that in its folder. This has not been tried.

## Test
`TestACopyGoesOnPastTwoSegmentsThatHang`, which is expected to fail.
