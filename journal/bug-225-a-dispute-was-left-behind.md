# Bug 225: a copy of history gave a receipt that was known to be disputed

## How it showed
A developer who reviewed [bug 108](bug-108-history-keeps-what-it-sealed.md) followed up what its page said would stay. A sealed receipt that differs from the one given is an error, because of a note in the store.
A store that was refilled from that one, or restored from a backup, gave the receipt again. The guide told the operator to copy the note by hand.

## Cause
Only segments and indexes were copied. And a note named a position but no log, so it could not be passed on across a recovery, which may use that position again.

## Fix
A note names its record's block and log too, and counts only if the [lineage](bug-209-another-recoverys-segments.md) has that block. **Whatever copies segments to another store copies the notes first** (`history/catalog/disputes.go`):
a history node, a backup, a recovery, a restore and `weft dev`.

A backup that has copied a segment gets a later note at its next round. If the network is lost before that, only the survivors' stores have it.

## Tests
`TestADisputeGoesWithItsSegment`, `TestADisputeOfABlockThatARecoveryGaveUpDoesNotCount` and `TestADisputeOutlastsABackupAndARecovery`. The first and the last fail without the copying.

## Cost
The notes have other names, and `SegmentsReply` has a new field. To end a dispute, its note has to be deleted from every store at once.

## Review
A tester put notes into stores by hand, on separate processes, since only a faulty node makes one. A note in the writer's store reached the other node. One in that other node reached a refilled store whose node was killed five times meanwhile.
Those, and one that only a survivor had, outlasted a repeated recovery, and then one from a new backup. No disputed receipt was given, and the others were. The two tests fail without the copying.
A node copies only from one that has something it lacks, so the writer does not get a later note from another node. A second tester saw that with a note made by hand: the receipt was given 20 times of 20, and never once the other node had written.
Only read: a real note is made by a writer, which then stops. The next writer meets the same settlement and makes its own, and a node that copies from either gets one. So the receipt is given until a node has done one of those.
