# Bug 198: a list that was edited by hand replaced the log's if it arrived second

## How it showed
A tester of the fix of [bug 112](bug-112-two-lists-with-one-version.md) suspected it by reading, and a developer showed it with a node in a test's process. A node that is one version behind asks two sources at once.
One gives it the log's list. The other then gives a list that was edited by hand under the same version. The node took that, with a removed gateway on it, until a later answer made it ask the leader.

## Cause
The log's list wins a tie of versions. `Learn` took any list of the version that the node had for the log's, since other nodes send none that the asker has already. But they go by the version in the question, which may be out of date by then.

## Fix
Only a list from the log or from its leader settles a tie (`learn`, in `platform/node`). If any other answer has another list of the node's version, the node asks the leader, whichever of the two came first.

## Tests
`TestALateAnswerDoesNotReplaceTheListOfItsVersion`, which failed before.

## Cost
If the edited list arrives first, the log's no longer replaces it by arriving second. That now takes one call to the leader, as it did in every other order.

## Review
A tester who had not written the fix found no fault in it. Its test fails without it, and those of bug 112 still pass. The race was not tried with separate processes.
By reading: only the sequencers' own log and the leader's answer now count as first-hand. A node that has the edited list keeps it while no sequencer leads, and asks again after the next answer.
