# Bug 94: a founder that died before its first write left the new log waiting for ever

## How it showed
The simulation of consensus drew it, in seed 109 of the random faults that were written for [bug 49](bug-49-a-majority-waits-for-a-dead-sequencer.md). A sequencer founded the log, told the others that record 1
was committed, and died before it had saved that. All then waited for a record that nobody had. The moment is one sync long, and it was not shown with real processes.

## Cause
The fix of [bug 6](bug-06-a-log-that-has-gone-back-is-continued.md): a sequencer that has heard of a committed record founds no log, and remembers that across restarts.

## Fix
Record 1 does not count for that. It is empty, and the same whoever makes it.

## Tests
`TestAFounderMayDieBeforeItHasSavedAnything`.

## Cost
None.

## Review
Only by reading. Record 1 holds no transaction, and a founder still needs its token, and every voter's word that it has no log. Nothing was found.
