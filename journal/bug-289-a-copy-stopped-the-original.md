# Bug 289: a copy of a network on the same machine stopped the other's log for good

## How it showed
A tester of the fix of [bug 96](bug-96-a-log-goes-on-unheard.md) copied a dev network's folder, and ran both copies at once. The first took two transactions, and was stopped.
Then the second's sequencers were killed and started. They said that saved transactions were lost, though none was, and still did after `weft dev` had been started again. With the first copy left off, the log went on.

## Cause
That fix caused it. A memo's name comes from the authority and the node's name, so both copies use the same one, and their logs have the same name too.
`weft dev` drops the proofs only when it starts. So a sequencer that started later showed the other copy's proof as its own.

## Fix
A sequencer takes the proof only if a node with the same folder has saved it (`Memo.LoadOwn`). Two networks that run side by side have different folders.

## Tests
`TestACopyOfANetworkDoesNotStopTheOriginal` has real processes, and fails without the fix. With it, the log went on in the tester's case too.

## Cost
A sequencer that is given an old disk under another path has no proof from its machine, as before the fix of bug 96.

## Review
The tester who found it made the fix.
A second tester ran that case again on real processes, and the log went on. With all disks put back under the same paths, the memo still stopped the log. The test passed five times, and fails without the fix.
