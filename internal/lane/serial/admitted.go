package serial

import (
	"weft.dev/weft/internal/attempt/fetch"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/model/protocol"
)

// isAdmitted reports whether a whole run stays within what the job's quota has admitted. The lane predicts on other
// state than the gateway did, and knows no quotas. So if it does not, the job is returned, for its gateway to ask again.
// A run that has guessed proves nothing, and is only set aside. A saved transaction must run, whatever it adds.
func (l *Lane) isAdmitted(j *job, run *predict.Run, fetches []*fetch.Fetch) bool {
	if j.Admitted == nil || j.Replaces != 0 {
		return true
	}
	needs := protocol.AdditionOf(run.FullResult().Growth())
	switch {
	case j.Admitted.Covers(needs):
		return true
	case fetches != nil:
		j.rounds++
		l.stepAside(j, fetches)
	default:
		l.giveBack(j, protocol.NotAdmitted, nil)
		returned := j.gateway.report.Returned
		returned[len(returned)-1].Needs = needs
	}
	return false
}
