# Bug 2: a sequencer was ready before its relay had the log

## How it showed

The sequencers' disks were replaced one at a time, each time until `/readyz`, as the guide says. Afterwards no relay had the log. So it was too
when a new sequencer was killed just after `weft node replace` had said that the old one's folder was no longer needed.

## Cause

A sequencer that installs a Raft snapshot has the log before it only once its relay has fetched that. Its readiness never looked at the relay.
A removal did, but at the end of the log in memory, and archives are flushed every 5 s.

## Fix

Ready means that the node's disk could stand in for the others'. Removals already count only ready nodes, so they follow.

- `Env.ReadyUnless` adds a condition that is worked out whenever somebody asks.
- A sequencer tells its relay which batches no record of its own will give again (`Relay.Need`). The relay fetches them at once, and flushes as soon as it has them.
  The node is not ready while a snapshot waits to be applied, the relay has a gap or known damage, those batches are not durable, or no flush has ended for 30 s.
- A relay that stands alone is ready only once the point at which it caught up is durable.
- A host syncs what it has taken from its replicas or from history before it follows the log, and is not ready while a sync takes over 30 s.

Such a sequencer still votes. Its Raft log is whole, and without its vote the loss of one more would stop the network for as long as an archive takes to copy.

## Tests

- With real processes, in `lab/cases/log`: `TestReplacingEachSequencersDiskInTurnLosesNothing`, `TestACrashJustAfterReplacingTheSequencerLosesNothing`.
- `TestEachDiskMayBeReplacedOnceTheLastIsReady` in `internal/sequencer`, `TestARelayIsReadyOnlyWithADurableLog` in `internal/relay`, and
  `TestAHostIsReadyOnlyOnceItsPeersResultsAreDurable` in `internal/host`.

## Cost

A rebuilt sequencer is ready later, by the time that its relay takes to fetch the log. With 290 MB of log and a round trip of 20 ms that was 3.8 to 4.4 s on a busy machine, against 0.3 s before.
A host that has applied its replicas' results waits for one sync more; not measured. No format or message changes.

## Review

A reviewer read the conditions for readiness, and replaced all three sequencers' disks in turn under load, after the log had been pruned and while two groups were down. Each was killed 0.2 s after it began again,
and the next was wiped as soon as it was ready. Then all three were killed. The groups came back from what those relays had spared, and `weft verify` found no mismatch.
