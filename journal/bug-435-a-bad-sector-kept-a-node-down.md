# Bug 435: one bad sector made a node exit at each start

**Fixed.** A tester of disks and a tester of libraries each found it.

## How it showed
With reads of a Raft segment, a Raft snapshot, a database's catalog or the label giving EIO, the node exited at each start. The same file with wrong bytes was set aside, and the node caught up.

## Cause
A disk reports a bad sector with an error. Eight places each decided for themselves whether that was damage, and those that open a folder said no.

## Fix
`platform/sector` now says it for all of them. Whoever gives data up reads again first, since one EIO may pass, or come from a write.

- Files with checksums of Weft's own are read through a disk on which such a page is zeros: the Raft log, the table, the label and the notes. A bad sector is then wrong bytes, which they already bear.
- If a database fails to open with such an error, its files are read. If one still fails, the database is damaged.

To count every EIO at once would have lost data: after a failing write, a relay would set its archive aside, fail again on the empty one, and put that in the first one's place.
A network's only sequencer still exits, and changes nothing, since nothing could replace its files. So does any node whose folder can't be listed, or a sequencer that can't open or sync a Raft file.

## Tests
`TestASequencerWithABadSectorCatchesUp` and `TestAHostWithABadSectorInItsCatalogRebuilds` fail without the fix. `TestOnlyAPageThatFailsAgainIsZeroed` covers an error that passes.

## The only sequencer
It exited at any bad sector of its Raft files, even one that held nothing of use. Now it first finds out, changing nothing, whether zeros in that place would lose a record or the snapshot. If not, it goes on.
Otherwise it stays up, says why it is not ready, and reads again every 3 s, so it goes on by itself if the disk comes back. `TestALoneSequencerOutlastsABadSector` fails without the fix.

## A report that was the test's own fault
On real processes, with `strace` failing each read of `state/MANIFEST-000001`, a host copied its replica's store and was still not ready. Its log showed why: it set each copy aside for the same error, about three times a second.
Every database's first catalog has that name, so a copy from a replica that was never restarted has it too. `strace` fails reads by the path, whereas a bad sector stays with the old file.
With the replica restarted first, so that its catalog has another name, the host was ready after one copy in both runs. So were a sequencer with a bad Raft segment or catalog, a relay, and a host with a bad label.
`TestAHostWithABadSectorInItsCatalogRebuilds` already tests that case.
