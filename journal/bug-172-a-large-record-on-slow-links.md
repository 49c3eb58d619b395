# Bug 172: over slow links a large record is never saved, and deposes one leader after another

**Open, and outside the faults that Weft promises to bear,** which are nodes that crash, pause, are cut off or forget. No saved transaction is lost.

## How it showed
[The page on sizes](sizes.md) admitted it, and the reviewer of the known limits listed it. It is still so. With every link at 8 Mbit/s, a record of 1 MiB was not saved in 20 s, and there were 13 elections.

## Cause
Heartbeats share a connection with records. A follower that hears nothing for 0.3 s stands for election, and the new leader lacks the record. The gateway sends it again, and so on.
So a record must reach a quorum in 0.3 s: for the usual largest, of 1 MiB, that is 30 Mbit/s to each follower. Where only the leader's links are slow, the same election is the cure.

## Why it was left
Three fixes were thought through, and none was built.

- **A second connection for heartbeats.** While a leader probes a follower, each answered heartbeat queues another copy of the record, so the slow link would fill with copies. It also hides a first connection that has died.
- **Count the bytes of an unfinished record as contact.** Then a leader whose own link has become slow keeps the lead, where now it is replaced within a second. That is the likelier fault.
- **Longer time-outs after each election.** Every failover would then be slower after any burst of elections, and the Raft library's check of the quorum has a fixed time.

[The guide](../docs/operators.md#1-choose-the-machines) now says what links the sequencers need.

## Tests
`TestALargeRecordIsSavedOverSlowLinks` shows it, and is expected to fail.

## Review
