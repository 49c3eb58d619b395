# Bug 79: the proof of a lost branch passed while history was down, or was taken for a fork

## How it showed
A tester of the fix of [bug 6](bug-06-a-log-that-has-gone-back-is-continued.md) tried what that had left. In each case all sequencers had gone back, and a host that had seen the lost records returned late.
- Its proof was older than the retention, and history was down. The host followed the other log, on top of the lost transactions' effects.
- The log's time was ahead of the clocks, so it went on from its last record, and made the same blocks again at the same times. That was taken for two binaries' fork:
  the host stopped, and the log went on. Bug 6 had thought that this needs a step back of under a second.
- By reading: a leader whose relay had a gap, or could not read its archive, let any proof pass.

## Cause
Branches were told apart by the blocks' times, which only history keeps, and which two branches can share. And "can't tell" counted as "the same".

## Fix
Each leader draws a random number, its *tenure*, and every batch, head and proof carries it. One leader makes one batch of each number, so the same number and tenure mean the same records.
A relay's archive keeps for good where each tenure begins, which is one small key for each election. So any relay can judge a proof of any age without history,
and a mismatch is a fork only if the tenures are the same. History's writer now takes its proof from the batches that it follows, as a sealed block has no tenure.

A leader that can't compare a proof yet gives that caller no answer until it can.

## Tests
`TestAHostThatReturnsLateStopsALogThatDiffers` has a third case, and `TestALogThatGoesBackWithItsClockIsNotTakenForAFork` is new; both failed before. The control is `TestAHostReturnsLateWhileHistoryIsDown`.

## Cost
Nine bytes in each proposal, batch, head and proof. So the batches' hashes and the messages have changed, and the golden files were recorded again.
A gateway that returns with an old proof waits while the leader's own relay is being rebuilt.

## Review
- With real processes, three sequencers went back, the log outran a retention of 3 s, each sequencer's disk was replaced in turn, and history was killed. Then the one host that had seen the lost transaction returned, and the log stopped.
  Without the step back, all were ready. One run each.
- By reading: an archive is only ever copied whole or continued batch by batch, so it can't lack a tenure.
- The changed test only gained a case. In the golden log the hashes have changed, and its blocks, positions and counts have not.
