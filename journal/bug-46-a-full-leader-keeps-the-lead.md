# Bug 46: a leader with a nearly full disk kept the lead, and refused everything

## How it showed
With under 1 GiB free on the leader's disk, every new transaction was refused, though the other two sequencers had room.

## Cause
Whether the log was full was decided by the leader's disk alone.

## Fix
Every message between sequencers says whether its sender has room (`fitness.go`). A leader without room hands over to a voter that has it, if those are a quorum.
The same cause had an opposite effect: a leader with room went on while a majority's disks filled up, until those exited. It now refuses once no quorum has room, and the status says whose is lacking.

## Tests
`TestTheLogIsFullOnlyIfNoQuorumHasRoom`, `TestOneNearlyFullDiskDoesNotStopTheLog`.

## Cost
One election. The sequencer without room goes on as a follower, and exits if its disk fills up, as a follower always did.

## Review
A tester who had not written the fix found a second reason to refuse, for which a leader did not hand over: [bug 81](bug-81-a-leader-that-can-save-no-snapshot.md).
By reading, the lead can't go back and forth, as it goes only to a sequencer with room. With one of three dead and another short of room the log refuses, which is meant: no quorum has room.
