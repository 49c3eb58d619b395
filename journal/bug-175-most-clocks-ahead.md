# Bug 175: once most clocks have been ahead, `block.timestamp` needs 64 times the error to return

**Open. The step can't be told from a right one, and can't be taken back.**

## How it showed
[The page on time](time.md) admitted it, and the reviewer of the known limits listed it. It is still so. Three sequencers started with clocks a year ahead, and then again with right ones. The log's time stayed a year ahead.

## Why no fix can work
- **The step can't be refused.** Sequencers whose clocks are all a day ahead have the same disks and clocks as after an outage of a day, and those whose clocks step ahead the same as those whose slow clocks were put right.
  In those cases time must follow. To wait for the operator at each large step would keep a network from coming back by itself after an outage, or else have it run on with a time that is known to be old.
- **It can't be undone.** Receipts and contracts have seen that time, and promise B3 says that it never goes back.
- **A quicker return would not help.** Even a time that stood still would need as long as the error, and blocks would stop with it, since each second has ten.

A minority of wrong clocks, or a jump of under 30 s, has no such effect. No outcome depends on a clock, and pruning goes on.

## Tests
`TestTheLogsTimeReturnsOnceEveryClockIsRightAgain` shows it, and is expected to fail.

## Review
