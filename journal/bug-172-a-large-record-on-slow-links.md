# Bug 172: over slow links a large record was never saved, and deposed one leader after another

## How it showed
[The page on sizes](sizes.md) admitted it, and the reviewer of the known limits listed it. With every link at 8 Mbit/s, a record of 1 MiB was not saved in 20 s, and there were 13 elections. No saved transaction was lost.

## Cause
Heartbeats share a connection with records. A follower that heard nothing for 0.3 s stood for election, and the new leader lacked the record. The gateway sent it again, and so on.
Two more time-outs ignored a record under way: a leader resigns if no quorum answers for 0.6 s, and a caller drops a connection that answers nothing for 3 s.

## Fix
Where only the leader's links are slow, that election is the cure, and it is kept. Patience begins only once it has failed.

- The server notices when a frame has been arriving for over 50 ms (`rpc/arrival.go`). A sequencer then tells the caller so each second, which keeps the connection.
- A follower counts the terms in which such a frame held up the heartbeats for 0.25 s. Once the present term would make them a quorum, 2 of 3 or 3 of 5, it takes the leader's bytes for heartbeats (`consensus/slowlinks.go`). It forgets the count after 3 s without a frame that slow.
- It then also sends the leader a sign of life, so that the leader does not resign. That is not given to Raft as an answer to a heartbeat, for each of those would queue another copy of the record.

**The invariant:** all this only puts off elections and resignations. A sign of life acknowledges no record and confirms no read, and reads never relied on time.
A leader whose bytes stop is replaced as quickly as before.

## Tests
- `TestALargeRecordIsSavedOverSlowLinks` is the case above.
- `TestALargeTransactionIsSavedOverSlowLinks`, in `lab/cases/log`, has real processes and a transaction of 120 kB. At 100 kB a second it took 1.6 s with three sequencers and 2.0 s with five, and at 25 kB a second 5.4 s.
- In `consensus`, with a fake clock: `TestASlowLeaderIsBorneOnlyOnceNoMinorityIsToBlame`, `TestASignOfLifeConfirmsNothingAndAsksForNothing` and `TestFalseReportsOfArrivalsBreakNothing`.

## Cost
Over such links a large record still costs an election or two, and all other records wait behind it. Bytes must come at least every 0.25 s.
If the leaders of two terms in a row are slow, the second is borne, until it finds that [another is far quicker](bug-186-a-distant-leader-keeps-the-lead.md#fix).
Protocol: the sign of life is an answer to a heartbeat with `Reject` set. An older leader takes it for a plain one.

## What was not built
- **A second connection for heartbeats.** While a leader probes a follower, each answered heartbeat queues another copy of the record. It also hides a first connection that has died.
- **Counting bytes as contact from the start.** A leader whose own link has become slow would keep the lead, and that is the likelier fault.
- **Longer time-outs after each election.** Every failover would be slower after any burst of elections.

## Review
A tester found [bug 211](bug-211-a-lone-slow-leader-keeps-the-lead.md) in this fix. The rest held, on real processes, before that was fixed:

- Three and five sequencers on links of 150 kB a second, with large transactions, met 36 faults: the leader was cut off with one gateway, left with a minority, deafened, paused or killed, or a follower was wiped.
  All 3,898 calls of a counter ran once and in order, and none of 8,492 reads at two gateways was stale.
- A leader that was being borne was cut off, killed, paused or deafened. The next receipt came after 0.3, 1.2, 1.9 and 2.2 s. What it has already sent goes on arriving, and counts as a sign of it.

Only read: no read relies on time, and a filter's lease counts blocks. No older leader was tried. `TestALargeRecordIsSavedOverSlowLinks` fails without the fix.

## A gateway that reaches only followers
It stayed cut off unless the lead moved, and no leader suits gateways that each lack another link.

**Fix** (`peers/detour.go`, `sequencer/detour.go`). Once a sequencer has answered no hail for 4 s, the gateway has another sequencer carry the bytes of a connection to it. Calls for the leader take that *detour* until a hail is answered again.
TLS runs from end to end, so the leader checks the gateway's certificate, proof and place on the list as before. Hails stay direct, so the lead still moves where that helps.
To pass on single calls instead would have needed a way for a sequencer to speak as a gateway, in every method.

**Tests.** `TestAGatewayThatReachesOnlyFollowersIsServed` has lost its mark. It now waits a minute for a receipt, and not 10 s, which would assert a speed. `TestADetourOutlastsTheSequencerThatCarriesIt` has large transactions, and kills the followers in turn.

**Cost.** One more method, which an earlier release refuses. While a sequencer is down, each gateway has another dial it up to four times a second. A detour has one write and one read under way; its speed was not measured. Lanes take none, since the log names another lane.
