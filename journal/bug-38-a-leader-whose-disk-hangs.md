# Bug 38: a leader whose disk hung stopped the network, and such a sequencer was called ready

## How it showed
The leader's syncs hung, and the operator began to replace it. Nothing was saved for minutes, beside a healthy majority. A follower whose writes hung said `ok` on `/readyz`.

## Cause
A leader gave up only when 8,192 steps had queued, and once clients get no answers few steps come. Readiness was worked out on the loop, and did not look at the disk.

## Fix
A sequencer counts as hung once one write of its Raft log, or one task of its applier, has taken 3 s (`fitness.go`). That is worked out whenever `/readyz` or `Health` is asked.
Every message between sequencers says whether its sender hangs. A leader that does hands over to a voter that does not, and tries again each second. If all hang, it stays.

## Tests
`TestALeaderWhoseDiskHangsHandsOverAndSaysSo`, for the writer and the applier; `TestALeaderWhoseDiskHangsDoesNotStopTheLog`; `TestASequencerWhoseDiskHangsIsNotCalledHealthy`.

## Cost
Three more bytes in each message between sequencers, and a reading of the clock for each task; not measured. A leader that stalls for over 3 s now costs an election, even if the others had kept the log going.

## Review
A tester who had not written the fix looked for other ways in which a leader can't work and keeps the lead. One was a snapshot whose write hangs: [bug 81](bug-81-a-leader-that-can-save-no-snapshot.md).
Another tester found [bug 82](bug-82-a-leader-that-no-gateway-reaches.md). By reading, a sequencer that hangs can't win the lead back, since its vote waits for its disk.
