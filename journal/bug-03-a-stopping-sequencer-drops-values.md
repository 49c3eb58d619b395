# Bug 3: a stopping sequencer dropped values at random, and went on with later ones

## How it showed
After a plain SIGTERM on a slow machine, a sequencer had lost every record since its last snapshot. A leader whose disk had just
filled told gateways positions that the log did not have.

## Cause
`put` was a `select` between a send and the end of the context. Once the context had ended both were ready, so each value was sent or
dropped at random. A later write, or a later committed record, could follow a dropped one. The Raft log took the hole for a
new beginning at its next start, and the applier derived other positions.

## Fix
- `put` sends nothing once the context has ended, so a receiver can miss only the end.
- `raftlog.Log.Write` refuses entries that would leave a hole, and the applier refuses a record that does not follow the last.
  Either ends the sequencer with an error, and leaves its disk whole.

Every other `select` that sends a value under `internal/` was read. Those in history's writer, a host's fetch of results and `weft verify`
return at the first value that they drop. The rest are wake-up signals, or tell the caller that it was refused.

## Tests
Exact: `TestNothingIsPutOnceTheContextHasEnded`, `TestTheApplierSkipsNoRecord`, `TestAWriteThatWouldLeaveAHoleIsRefused`.
The cases that first showed it, which depend on timing: `TestACleanStopKeepsTheLog`, `TestAFailingLeaderGivesNoWrongPosition`.

The second of those failed twice on starved cores. The run whose output was kept had another cause: a node that was started again found its own port in use,
because `rpc.Server.Serve` returned while another goroutine was still closing the listener. It now waits (`TestThePortIsFreeWhenServeReturns`). The test was not changed.

## Cost
One comparison for each write and record; not measured. No format or message changed.

## Review
A tester who had not written the fix read every use of `put`, the hole check against snapshots and overwritten ends, and the applier's check against restored snapshots and empty records. No way round them, and no false refusal, was found.
Neither check fired in the runs of chaos and of the slow tests that were made for [bug 49](bug-49-a-majority-waits-for-a-dead-sequencer.md), which kill sequencers, cut their power and fill their disks.
