# Bug 81: a leader that could save no snapshot kept the lead, and refused everything

## How it showed
A tester of the fixes of [bugs 38](bug-38-a-leader-whose-disk-hangs.md) and [46](bug-46-a-full-leader-keeps-the-lead.md) let only the writing of the leader's snapshot hang.
Once it held as much of the Raft log in memory as it may, it refused all new transactions, beside two healthy sequencers.

## Cause
That reason to refuse was not among those for which a leader hands over, and neither moves nor `weft status` knew of it.

## Fix
One function, `ownLack`, says why a sequencer has no room, in memory or on its disk. Refusals, handing over, moves and the status all go by it.

## Tests
`TestALeaderThatCanSaveNoSnapshotHandsOver`.

## Cost
One election.

## Review
Only by reading: a leader that lacks memory hands over only to a follower that has room, so the lead can't circle among three that lack it. Nothing was found.
