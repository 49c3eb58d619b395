# Bug 48: a leader whose relay had a gap stranded its follower

## How it showed

A rebuilt sequencer was elected while its relay still copied an archive, and its one living follower was behind. Nothing committed, though the two held the whole log.

## Cause

No snapshot can be saved while the relay has a gap. To bound its memory, the sequencer dropped records all the same, as if it had saved one. It then offered its follower a snapshot that did not exist.
The same records were the only source of the batches that its relay lacked.

## Fix

Records leave memory only behind a snapshot that has been saved. Memory is bounded in another way: after 512 MiB beyond the snapshot that waits, a follower ignores further records, as if they were lost,
and a leader refuses new transactions. Either still votes, and serves the records that it has. So the other sequencer catches up, its relay fills the gap, and the snapshot is saved.

## Tests

In `internal/sequencer`: `TestALeaderWithAGapDoesNotStrandItsFollower`, and for the bound `TestASequencerThatCanSaveNoSnapshotTakesOnlySoManyRecords`.

The first is left out under the race detector, where its last step took 14 to over 30 of its 30 s. That is not the system's doing. Four fifths of the processor time were in the detector's own code, which pays for each byte of a large buffer;
and the fake disk copies a whole file at each sync, so a snapshot of 60 MB cost it 2 GB. With a plain fake disk it still failed once in two runs, and with a setting that spares the detector page faults it took 15 s, which is too little slack.
So `TestALeaderWithAGapDoesNotStrandItsFollowerOfASmallLog` runs there, and everywhere else too. It has the same steps and limits with a fortieth of the bytes, and fails if records are dropped as they were before the fix.

## Cost

While its relay copies an archive under load, a sequencer holds up to 512 MiB of records in place of about 160. Beyond that it acknowledges nothing until the gap is filled or the leader sends it a snapshot,
so if it is needed for the quorum, the log waits. Not measured at full load.

## Review

A reviewer read the change and reran its tests, with no new variant. The tester of the log's fixes found that a leader at the bound kept the lead: that is [bug 81](bug-81-a-leader-that-can-save-no-snapshot.md).
