# The log's time

**The problem.** A block's time is the largest second that a leader has stamped. With the sequencers' clocks a year ahead for one second,
`block.timestamp` stood still for a year. Relays dated the hosts' reports by that time, so they stopped pruning too.

| Option | Why not, or why |
|---|---|
| Let time go back | Contracts rely on its not doing so |
| A rule that bounds each step | From the log alone, a jump looks like a restart after a long outage, when time must catch up. Any bound that mends a day's outage in minutes lets one leader with a wrong clock drag the log along as fast |
| The median of the sequencers' clocks | Mends one wrong clock, but not the case above, in which all jump together, as they do behind one bad time server |
| Ignore a jump until it has lasted, by the monotonic clock | Mends that case, but not a machine that boots with a wrong clock |
| **Both, and a log that is ahead runs 1/64 slow** | Chosen. All of it is in the leader's stamp, so the rules and the gateways' predictions are unchanged |

The clocks travel on Raft's own messages, so a new leader has a majority's readings by construction: it has just had their votes.
Half speed would bring a log back sooner, but blocks would last 200 ms, and everything that predicts a block or counts them would be off by as much.

With the same jump of a year on real processes, 50 transactions of 10 KB a second and a retention of 10 s, `block.timestamp` stayed within a
second of the true time for the minute that it was watched, and a relay's archive took 12, 29, 22 and 16 MB at intervals of 15 s.

**What is left.** If most clocks are ahead for over 30 s, or from the sequencers' start, the log follows, and needs 64 times that error to be right
again. It keeps moving meanwhile. After a laptop has slept, `weft dev` is behind for 30 s.

[The fix of bug 175](bug-175-most-clocks-ahead.md#the-fix) has since replaced the last paragraph: a jump must be confirmed, and a time that is ahead stands still.
