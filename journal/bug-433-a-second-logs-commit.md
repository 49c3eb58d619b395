# Bug 433: a second log's commit stopped the true log for good

## How it showed
Found by a tester of disks. A sequencer led a second log ([bug 4](bug-04-an-old-disk-leads-a-second-log.md)) until that was longer than the true one. It then answered the others' survey. They waited for its last record for ever, also after it was wiped.

## Cause
A survey took any peer's commit as owed, and saved that. Both logs have one name.

## Fix
A second log never has the sequencers that were added, and `consensus/branch.go` goes by that.
- A commit counts only from a report whose members include the asker.
- A report is ignored if it leaves out the asker at a record after one at which that had a vote.
- The sequencer with the second log sees the same from its side. It takes no part, and asks to be wiped.

A sequencer's proof now has the revision of its log's list of nodes. With that of a newer cluster file, a second log's proof would have passed for one of lost records.

## Tests
`TestASecondLogsCommitIsNotOwed` fails without the fix. The tester's case passes too, but no longer reaches a second log, because of the new fix of bug 4. The change to the proof has no test of its own.

## Cost
None.

## Attempts that failed
None.
