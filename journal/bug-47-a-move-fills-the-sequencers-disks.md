# Bug 47: a move ignored that the log was full

## How it showed
The sequencers' disks were inside their reserve, so transactions were refused. A move went on all the same, until every sequencer had exited for lack of room.

## Cause
The leader's mover did not ask whether the log was full.

## Fix
It is off duty while the log is, for lack of room at the leader or at a quorum ([bug 46](bug-46-a-full-leader-keeps-the-lead.md)), and looks again before each page. The move goes on by itself once there is room.

## Tests
`TestAMoveDoesNotFillTheSequencersDisks`.

## Cost
A move waits while the log is full. No rule or format changed.

## Attempts that failed
The reviewer who found it tried to refuse the pages in the rules. They were sent again, and filled the Raft log.

## Review
A tester who had not written the fix read it, and found that a move did not wait for a leader whose memory was full. It now does: [bug 81](bug-81-a-leader-that-can-save-no-snapshot.md).
