# Bug 296: the memo of an outvoted sequencer stopped the true log

## How it showed
A tester of the fix of [bug 96](bug-96-a-log-goes-on-unheard.md) let a real network grow from one sequencer to three. The first then ran alone, on a disk and a cluster file from before that and without its memos, for 10 s, and took a transaction.
It was wiped, as [the guide](../docs/nodes.md#when-sequencers-wait) says, and the true log went on. A relay was added, and the sequencers were restarted. They said that saved transactions were lost, and stopped.
With one transaction before the relay was added, they went on.

## Cause
That fix caused it. A wipe leaves the memo, and on a quiet network nothing replaces its proof, which was of the outvoted sequencer's own log.
The leader knows such a proof by its older list of nodes, together with a time after the newest list began (`wasLeftBy`). After one more change of the list, that time no longer showed it.

## Fix
The leader passes over a proof from a machine's memory if that has an older list of nodes than its log. A log that has gone back to before a proof has no newer list than the proof, so it is still stopped.

## Tests
`TestTheMemoOfAnOutvotedSequencerDoesNotStopTheTrueLog` fails without the fix. With it, the log went on in the tester's case too.

## Cost
If a log has gone back unheard, and has then changed its list of nodes, a machine's memory no longer stops it. Any node that has seen the lost records still does.

## Review
The tester who found it made the fix.
A second tester ran that case again on real processes, and the log went on. Then all disks of a network were put back to before a transaction, with a relay added before the copy, between the copy and the transaction, or after both.
The memo stopped the log each time, and did not when no transaction was lost. The test passed five times, and fails without the fix.

## A lost revocation went unnoticed
A tester revoked a key, and put every node's folder back to an earlier copy. The log went on, and the key worked again: a sequencer's memo noted only batches with transactions.

It now also notes a batch that changes a team, and the first batch after a change of the nodes or of the operator's certificate. So such a log stops, as one that has lost a transaction does.
That batch follows the change by up to a block, and a memo does not outlast its machine's restart. `TestALogThatHasLostARevocationStops` fails without the fix.
So does `TestAMachinesMemoryNoticesALostChange`, which also loses a change of nodes.

A memo with an older list than the log's is still passed over. For that to hide a loss, the log must already have gone on unheard, which is [bug 96](bug-96-a-log-goes-on-unheard.md).
