# Bug 39: a copy waited for ever for a source whose disk hung

## How it showed

One host's disk began to hang while its snapshot was being copied. A rebuilding host never turned to the third replica, and a backup took no more snapshots of any group.

## Cause

The call for a chunk had no time-out, and the connection stayed up, since the source still answered pings.

## Fix

Each such call has 10 s, and up to 30 s once so much has arrived that beginning again would cost more. Then the next source is tried. A source with which an interrupted copy could not be resumed is tried last.
Hosts, relays and backups all copy through that one function. A sequencer's own snapshots had a time-out already.

## Tests

`TestARebuildLeavesASourceWhoseDiskHangs` and `TestABackupLeavesASourceWhoseDiskHangs` in `lab/cases/disks`; `TestLeavesASourceWhoseDiskHangs` in `internal/platform/snapshot`.

## Cost

A source that pauses for longer than that is left, and its part is copied again. By arithmetic, a link of under 0.25 MB/s can no longer carry a copy.

## Review

A reviewer read every call of a rebuild for a missing deadline: the survey, the snapshot and its chunks, the pages of results, and the pages from history. Each has one. No new variant was run.

## Residue: a slow link

A reader of the journal listed that cost as a bug. `TestASourceIsNotLeftWhileItsChunksArrive` showed it: at 0.2 MB/s the copy failed after 10 s, with "gives no chunk".

The time-out now counts progress: a source is left once no more than the answers to pings have come from it in one such time. A caller notes arriving bytes under TLS, as a server does, so that a slow record does not pass for silence.

By arithmetic, a link of under 20 kB/s may still fail, since a round of chunks outlasts the snapshot's lease. A sequencer's own snapshots were not changed.
