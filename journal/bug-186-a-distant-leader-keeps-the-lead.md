# Bug 186: a leader that had become distant kept the lead, and some calls waited for seconds

## How it showed
A tester of the core put 150 ms between the leader and every other node, under the load of the check of the promises, and saw waits of up to 9 s. The network would have carried on within a second if that leader had died, so it broke L1 and O4.

## Cause
Its heartbeats still arrived, so nobody stood against it. And it handed over only if its disk hung or was full, or if more gateways reached another sequencer.
Each record then needed two long round trips, one from the gateway and one to a quorum. So did each read of the log's end, and a poll of a filter makes four such calls in a row.

## Fix
A leader gets the same slow answers whether its own links are slow, all are, or they are only busy with its records. Only in the first case does a change of leader help, so it compares (`sequencer/handover/links.go`):

1. Four times a second it sends an `Echo` over the connections that carry the records. The callee pings it back before it answers, since acknowledgements use another connection than records.
2. If four in a row get no quorum within 0.1 s, it asks the followers that could take over to time a probe: an echo of 32 kB to a quorum, over new connections, the better of two. One that needs over 0.25 s declines.
3. It sends the same probe itself. If that takes over 0.1 s, and four times as long as the first follower's to answer, it hands over to that one. Otherwise it rests for 2 s.

Like is compared with like, so neither a backlog nor links that are all slow look like a slow leader. The probe's size makes a narrow link show too, which is [bug 215](bug-215-records-that-nearly-depose-a-leader.md).
A hand-over may wait behind minutes of records on such a link. So if the sequencer still leads after 0.1 s, a copy goes over a new connection.

**The invariant:** all this only chooses when Raft's own hand-over is sent, and to whom. A wrong comparison costs one change of leader.
Two rules keep the lead from going round. The heir must be reached by as many gateways as any other, or it would hand straight back. And one that has handed over declines for 30 s.

## Tests
- `TestALeaderThatHasBecomeDistantHandsOver` failed before. `TestALeaderYieldsOnlyToOneThatIsFarQuicker` has the comparison alone.
- The first case, under the check of the promises with a patch to its switchboard that was not kept. Three times the leader was put 150 ms from all other nodes, for 20 s:

  | | Waits over the check's bound | The longest | Hand-overs |
  |---|---|---|---|
  | Without the fix | 347 of 119,855 | 10.0 s | none |
  | With it | none of 124,095 | 3.0 s | three, each after about 2.5 s |

- With all three sequencers that far away, and then with each on a line of 400 kB a second, which the load overfills, no leader handed over because of its links.

## Cost
Two new methods, `Echo` and `TimeLinks`. A release without them is never compared with. A leader makes four small calls a second to each voter, and each of those one back.
While a leader's answers are slow, each follower sends up to 64 kB to each other voter every three seconds or so.

A leader stays if its probe takes under 0.1 s, or under four times another's. It also stays if only its links to the gateways are slow, and may hand over to one whose links to them are.

## Attempts that failed
Two of a poll's four round trips were taken out. With the leader 150 ms away, the median poll took 3.9 s against 4.0 s, so that was dropped: the lead had to move.

Plain pings between the followers were considered in place of the probe. But their links carry no records, so they would always seem the quicker ones, and where all links are narrow a large record would be begun again by one leader after another.

## Review
A tester who had not written it could not make the lead go round, or stop the log, by the hand-over. This was on real processes, with the fix of [bug 253](bug-253-a-bare-majority-on-slow-links.md) for the first three points.

- Three and five sequencers, with and without large transactions, met 32 settings of their links, of 12 s each. Half were random for each pair, from 50 kB a second and up to 100 ms. Every call of a counter ran once and in order, and no read was stale.
  There were at most two hand-overs in a setting, and the longest wait was 3.6 s.
- A leader that was put 150 ms away handed over once, and no call waited over 1.6 s. It was much the same if the heir was restarted at once. With all of them 40 ms apart, nobody handed over.
- With 60 busy loops on the networks' four cores for a minute, there was no hand-over and no election.
- **It can hand over to a worse one,** since it does not time the links to gateways and hosts. The leader was beside those, and 40 ms from the two others, which were 200 ms from them.
  It handed over, and receipts took 0.42 s from then on. With 40 ms in place of the 200, they took 0.08 s. That is under the bound on waits, so it has no number.

`TestALeaderThatHasBecomeDistantHandsOver` fails without the fix. Only read: the rest of 30 s, and that a copy of a hand-over which overtakes records can at worst cost an election.
Each connection was narrowed by itself, so a line that all of a machine's connections share was not tried.
