# Bug 408: clocks that had once been ahead moved `block.timestamp` again

## How it showed
Found by a reviewer, and shown by a tester of suspected bugs. The sequencers restarted with clocks 30 s ahead, which were put right. Later their clocks were set a day forward, and the log's time jumped by 30 s without the operator's word.

## Cause
A sequencer's reckoning of the log's time never fell, so it still confirmed the old error. And the stamps went to the confirmed time even if the clocks had not got that far.

## Fix
The reckoning follows stamps that have been lower for 10 s, on followers too. The former one confirms only clocks that return to within a second of it, as after they were behind for a while. Stamps never jump beyond the clocks.

## Tests
`TestClocksThatWereOnceAheadConfirmNoLaterJump` fails without the fix. The tester's case on real processes was run once more, and passed.

## Cost
None.

## Attempts that failed
None.

## What is left
Clocks that make the very same error twice, to the second, look like clocks that were behind and have been put right. That is part of [bug 175](bug-175-most-clocks-ahead.md).

## Review
A tester of the fix found the same mistake in the new reckoning of hosts, relays and history nodes, which kept the highest time. They now go by the leader's latest prompt answer. `TestAReckoningForgetsATimeThatWasAhead` fails without that.
The cost: if the time stood still because the clocks were behind, and the sequencers then all restart with right ones, the log needs `weft time confirm`.
