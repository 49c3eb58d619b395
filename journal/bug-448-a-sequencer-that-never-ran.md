# Bug 448: a sequencer that was added and never ran stopped a restart of all five voters

## How it showed
Found by a tester of changes of sequencers. A sixth sequencer was added, and not started. After a restart of the five, they waited to hear from it.

## Cause
A survey without a leader waited for every learner, in case that had been promoted and all the voters had forgotten so.

## Fix
Three or more voters that have all been heard wait only 0.3 s for a single newcomer, unless most of them are known to have forgotten. A majority of them would have saved its promotion, so at least half of all disks must have gone back for none to know.

## Tests
`TestAllVotersNeedNotHearOneNewcomer` fails without the fix. The tester's case on real processes was run once more, and passed.

## Cost
If most voters do go back to that moment, only the other nodes' proofs stop the log, as in [bug 96](bug-96-a-log-goes-on-unheard.md).

## Attempts that failed
None.

## What is left
One or two voters still wait for a newcomer, and any number wait for two newcomers. There the forgetful could be a minority of the later voters. That is part of [bug 49](bug-49-a-majority-waits-for-a-dead-sequencer.md), and `weft node give-up` ends the wait.
