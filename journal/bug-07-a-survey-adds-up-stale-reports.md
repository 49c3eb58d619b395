# Bug 7: the survey added up stale reports, and a committed record was overwritten

## How it showed
Of five sequencers, two acknowledged a record and came back with old disks. They heard everybody but the leader. The leader then committed
the record, counting their earlier lives, and lost power before its own sync had ended. Its answer completed their surveys, none of the answers
had the record, and a new leader overwrote it.

## Cause
A survey was over once each voter had answered, however long ago. But a promise of the node's earlier life can still be counted while the survey runs.

## Fix
Surveys have rounds, and a report names its sender's own life. The next round begins once every voter has answered. A round counts only if each voter
answered it in the same life as the round before. So there was one moment at which all were in those lives: either the leader still had the
record then, and reports it, or the commit came before all the answers that count. The floor, too, sinks only on such a round.
A commit index is kept from whichever round it was heard in.

The shorter way, with a running leader among enough voters, is unchanged: that leader's report has all that it may still commit.

## Tests
`TestASurveyAddsUpOnlyAnswersOfLivesThatOverlap` and `TestASurveyMissesNoRecordCommittedMeanwhile`; `TestRandomFaults` passed with 3,000 seeds.
The helper `survey` in `consensus_test.go` now gives two rounds, so that the four tests which stop a node just after its survey still reach that state.
`TestLostProposalDoesNotHoldTheFloor` now also checks the floor, and `TestForgottenRecordIsWaitedFor` waits for the end of the survey itself.

## Cost
A sequencer's start takes one more round trip; not measured. `Survey` has one more field, and `Report` two.

## Attempts that failed
Two rounds alone, without comparing lives, were rejected on paper: a delayed acknowledgement can let the same story happen within the second round.

## Review
A tester who had not written the fix read the argument again, with late, repeated and reordered answers and a change of voters between rounds, and found no hole.
Random faults with restarts, old disks and moves between machines found none either: see [bug 49](bug-49-a-majority-waits-for-a-dead-sequencer.md).

The changed tests are as strict as before. The helper `survey` still lets nothing happen but the survey, and with one round the tests would have passed without reaching their state.
`TestForgottenRecordIsWaitedFor` waits for the very moment that it meant, and `TestLostProposalDoesNotHoldTheFloor` checks more.
