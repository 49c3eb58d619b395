# Bug 175: once most clocks have been ahead, `block.timestamp` needs 64 times the error to return

**Open. The step can't be told from a right one, and can't be taken back.**

## How it showed
[The page on time](time.md) admitted it, and the reviewer of the known limits listed it. It is still so. Three sequencers started with clocks a year ahead, and then again with right ones. The log's time stayed a year ahead.

## Why no fix can work
- **The step can't be refused.** Sequencers whose clocks are all a day ahead have the same disks and clocks as after an outage of a day, and those whose clocks step ahead the same as those whose slow clocks were put right.
  In those cases time must follow. To wait for the operator at each large step would keep a network from coming back by itself after an outage, or else have it run on with a time that is known to be old.
- **It can't be undone.** Receipts and contracts have seen that time, and promise B3 says that it never goes back.
- **A quicker return would not help.** Even a time that stood still would need as long as the error, and blocks would stop with it, since each second has ten.

A minority of wrong clocks (since the fix of [bug 240](bug-240-a-minority-of-clocks-moves-the-time.md)), or a jump of under 30 s, has no such effect. No outcome depends on a clock, and pruning goes on.

## Tests
`TestTheLogsTimeReturnsOnceEveryClockIsRightAgain` shows it, and is expected to fail.

## Review
A second developer looked for a fix, by reading, and found none.
- **More clocks.** Hosts and gateways could be asked too. That changes which majority must be wrong, and machines that share a time server are wrong together. It would also let nodes that clients reach sway the log's time.
- **The machine's uptime, kept in the memo,** would show a step across a restart of the process. It would not show which side of the step is right, so the step must still be followed after 30 s.
- **A quicker return** is possible, and the page passes over it too lightly: a time that ran at half speed would be right after twice the error. But every auction, vesting and rate of interest would then run at half speed meanwhile, and so would blocks.
  That is a choice between two wrong times, and no fix. The test's error of a year would last two.
- **Going back** on the operator's word breaks B3, and contracts that subtract an earlier timestamp from the present one would revert.
