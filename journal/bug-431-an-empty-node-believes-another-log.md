# Bug 431: an empty node believed a node of another log, and that stopped the running log

## How it showed
Found by a tester of disks. After a recovery, one node came back with its old folder. An empty host then joined the old log. An empty sequencer waited for a record of the old log, and passed that on to each sequencer that restarted. A new sequencer fetched the old log's batches, and stopped with a fork.

## Cause
Calls are refused only if both ends have a log, and an empty node has none. It took the name, the list of nodes, commits and batches from whoever answered first.

## Fix
A node without a log believes a node that has one only after a poll of the sequencers (`platform/roster/join.go`). Most must have that log, or it must have a confirmed leader, and more must be for it than against. It also passes if all answer and none has another.
The node then follows that log, so the usual check of each call does the rest.

An empty sequencer drops reports until then, and so takes no part in Raft and fetches no batch. A snapshot's roster is now applied before the relay is told what it lacks.

## Tests
`TestAnEmptyNodeLearnsNothingFromAnotherLog` fails without the fix, for a host and for a sequencer. The tester's cases on real processes were run once more, and passed.

## Cost
An empty node makes one more connection to each sequencer. While most sequencers are down it waits, where an empty host could begin to copy from its replicas.

## Attempts that failed
At first the dropped reports were forgotten. But an empty sequencer must remember a commit that it has heard of, in case its holder loses its disk next. It now notes the commit under its log's name, and owes it once it follows that log: `TestACommitIsOwedThoughItsLogWasConfirmedOnlyLater`.
