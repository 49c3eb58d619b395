# Raft on disks that forget

**Problem.** etcd/raft assumes that a disk keeps what it acknowledged. P7 lets any sequencer return with an old or empty one,
and an old one looks healthy. With the floor of `consensus/recovery.go` switched off, over 50 of the 150 seeds of
`TestRandomFaults` fail.

| Option | Against it |
|---|---|
| a new identity after a wipe | does nothing for an old copy, which can't be told locally |
| trust a "stopped cleanly" mark | the old copy has one too |
| **survey the peers at every start** | a restarted node of three needs both others |

We took the survey and its price. It has a dividend: a log with a flipped bit is just an older disk, so `raftlog` keeps the
valid prefix and needs no repair.

**What the first plan got wrong**
- Not *voting* in the next term is too little when a voter is unheard: that one may hold our old vote while we help the old
  leader commit. The node must move to that term (`TestForgottenVoteForASilentCandidate`). The random runs never drew this,
  nor a revived leader; taking each rule out in turn showed that, and both now have a scripted test.
- The best log reported may end in a record that was only in the leader's memory. If the leader then dies, nobody ever
  reaches the floor. So the floor sinks when all have been heard, though never below a committed record.
- Ignoring pre-votes for the abstained term left 2 of 150 seeds without a leader for ever.
- The leader must forget a restarted follower's progress. Handing over the lead would do, but fails every open call.
  Removing and adding the follower in memory costs nothing.

3,000 seeds, with 3 to 5 nodes, pass.

## Speed
All figures are from one machine of 32 cores whose load average was 55 to 140, so the tails are pessimistic.

- Writing 17 KB and `fdatasync`, 1,000 times: a growing file p50 0.59 ms, p99 1.38; overwriting one, 0.27 and 0.65. So
  segments are reused.
- A record is applied once a quorum has it, even if the leader's own disk has not.
- `BenchmarkOpenLoad`, 25,000 submissions a second for 100 s, a million senders, three sequencers in one process: p50 1.4 ms,
  p99 7.7, p99.9 43. Other runs had a p99 of 15 and 22. The live heap of all three stayed between 0.7 and 1.7 GB.
  No run had a second election.

## Losing the leader
The longest gap between receipts, hot pool at 2,000 tx/s:

| | at first | now |
|---|---|---|
| kill -9 (followers see the connection close) | 60 to 102 ms | 61 to 149 ms |
| pause (they wait 300 to 420 ms) | 333 to 698 ms | 297 to 409 ms |
| p99 of the second in which the paused one wakes | 252 to 516 ms | 60 to 90 ms |

Callers used to time out after 300 ms, go round the others just before the election ended, and wait for the frozen leader
again. Now they keep the call open and ask the others meanwhile. We blamed the third row on the waking node's stale relay;
it was the new leader, which sent it the same megabyte for each of the queued heartbeats that it answered.

In simulation, 200 seeds, a split vote made the worst failover 1.4 s. Retrying soon after a rejection made it 0.6 s.
