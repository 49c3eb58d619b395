# Bug 6: a log that had gone back was continued

## How it showed
All sequencers went back to older disks; or two were wiped beside a laggard; or they were restarted while they waited for a lost record. Each time the log went on, though
hosts, gateways and relays had seen more. Positions were used twice, transactions ran twice or got receipts and had no effect, and the status said that all was healthy.

## Cause
The only check was against the leader's own relay. No other node showed what it had seen, and the knowledge that a record was missing was only in memory.

## Fix
- **Every node has a proof** (`protocol.Proof`): the newest batch that it has seen. A host's is saved in the same write as its state, and travels with
  copies and results. A relay's is its head, history's its last sealed block, and a gateway's or lane's its newest head from the leader. Each also saves it in a file, once a second.
- **It goes ahead of every call** to a sequencer or relay, in the frame that names the log. The leader answers only if its log has that batch, and a relay
  gives a host entries only then. A node that starts, or gets no further for 1.5 s, shows it to all sequencers, also once it has stopped as forked. An old proof is looked up in the archive, and
  beyond the retention in history: a block that was made a second time has another time.
- **A leader canvasses all nodes before it opens,** if most sequencers have restarted since the log last grew. So a gateway that remembers nothing is safe too.
- **A log that lacks a proof stops.** All sequencers note that on their disks, and say it on `/readyz` and so in `weft status`. They go on only once their log has that batch. A commit index that a
  survey has heard of is saved too. The only way to go on without the record is `weft recover`, which gives the log a new name; proofs of another name count for nothing.

Against false alarms: only a leader that a quorum has confirmed after the proof came may conclude that it is missing, and only members are believed. If the two batches
have the same number, block and time, they stem from one record and two binaries, which is a fork. Then the node that has seen the odd one stops, and the log goes on.

## Tests
`TestAnyOneNodeStopsALogThatHasGoneBack` (a host, a relay, a gateway or history alone; then a restart; then newer disks), `TestAHostThatReturnsLateStopsALogThatDiffers`
(within and beyond the retention), `TestAMissingRecordIsRememberedAcrossRestarts`, `TestRestartsRaiseNoAlarm`, and with real processes `TestALogThatHasGoneBackIsReportedAndRecovered`. The cases that first showed it: `TestSequencersThatAllGoBackGiveNoWrongAnswer`,
`TestAMajorityWipedBesideALaggardGivesNoWrongAnswer`, `TestARestartDoesNotForgetThatRecordsAreMissing`, `TestSequencersThatAllGoBackAreNoticed`.
The planted bug for P7 in `lab/chaos` now also takes out the proofs, which would hide it.

## Cost
None of this was measured.
- A frame of about 60 bytes before a call whenever the proof has moved, a proof in each reply to `Follow` and `Outcomes`, and one more record in each of a store's spills.
- One small synced file a second on each node but the sequencers, while transactions come.
- After a restart of most sequencers the log opens up to a second later, if some node neither answers nor refuses.
- A host waits for a relay that is behind the one that it last heard.
- A log that has gone back now stops for good, where it went on and was wrong.
- Two new methods and two new files. Sequencers and relays may ask history for a block.

## What is left
The log goes on while nobody who knows better can be heard: that is [bug 96](bug-96-a-log-goes-on-unheard.md).

## Review
A tester who had not written the fix tried what it had left, and what might stop a healthy network.
- A proof beyond the retention passed while history was down, and a log that went back with its clock was taken for a fork: [bug 79](bug-79-a-lost-branch-passed-unseen.md).
- Gateways said that they were ready while the log had stopped: [bug 80](bug-80-a-gateway-is-ready-without-a-log.md).
- A founder that was killed at once stopped a new network: [bug 94](bug-94-a-founder-dies-before-its-first-write.md).
- No false alarm came from a host and a gateway that returned after the retention without history. By reading, none can come from a slow applier, a deposed leader or a proof of a recovered log's old name.
- The planted bug of P7 must take out the proofs, or they would stop the log before the checker saw anything. It still lets a sequencer vote unheard, and the checker is unchanged. It was run, and P7 was found broken.
