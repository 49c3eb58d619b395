# Bug 130: two segments in a row that hang kept later ones from being copied

## How it showed
The author of the fix of [bug 106](bug-106-a-copy-stays-with-a-hanging-source.md) had left it. Reads of two neighbouring segments hang on the only node that has them.
A new history node or a backup then got nothing that followed those two, however often it tried.

## Cause
A copy took two such failures for a hanging disk and left, and the next began at the same place.

## Fix
Before a copy leaves, it tries one segment that it draws from the rest. If that arrives, it goes back from there to where the failures end, and then on (`copyGap`, in `history/catalog/copy.go`).
It remembers nothing, so a backup of one round does as well as a running node. If the draw hits another segment that hangs, the next copy draws anew.

The two segments themselves are still missing, so the node is not ready and the backup fails, until a good copy is put in their place.

## Tests
`TestACopyGoesOnPastTwoSegmentsThatHang` and `TestACopyTakesAllThatFollowsTwoSegmentsThatHang` fail without the fix. `TestABackupLeavesAHistoryNodeWhoseReadsHang`, of bug 106, still passes.

## Cost
A source whose disk hangs costs 62 s, and no longer 42. To make up for that, a segment that has just failed is not tried again for its index.

## Review
A tester made two, and then three, neighbouring segments of sixteen hang on the only history node, by putting named pipes in their place. Each time one `weft backup` took all the others, and failed after about a minute, naming what it lacked.
The tests fail without the fix. A new history node as the one that copies was not tried.
