package serial

import (
	"weft.dev/weft/internal/attempt/fetch"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// isAdmitted reports whether a whole run stays within what the job's quota has admitted. The lane predicts on other
// state than the gateway did, and knows no quotas. So if it does not, the job is returned, for its gateway to ask again.
// A run that has guessed proves nothing, and is only set aside. A saved transaction must run, whatever it adds.
func (l *Lane) isAdmitted(j *job, p *prediction, fetches []*fetch.Fetch) bool {
	if j.Admitted == nil || j.Replaces != 0 {
		return true
	}
	switch {
	case j.Admitted.Covers(p.needs):
		return true
	case fetches != nil:
		j.rounds++
		l.stepAside(j, fetches)
	default:
		l.giveBack(j, protocol.NotAdmitted, nil)
		returned := j.gateway.report.Returned
		returned[len(returned)-1].Needs = p.needs
	}
	return false
}

// A deployer is as much of a payer as decides whether that may deploy.
type deployer struct {
	team        string
	isTentative bool
}

func (j *job) deployer() deployer { return deployer{j.Payer.Team, j.Payer.IsTentative} }

// noteStamp takes the place of a job's attempt. That of a retry only repeats an old stamp.
func (l *Lane) noteStamp(j *job, place *entry.Place) {
	switch {
	case j.Replaces != 0:
	case place.NoDeploy:
		l.barred[j.deployer()] = true
	default:
		delete(l.barred, j.deployer())
	}
}

// expectStamp has a job that has had no stamp in this lane expect its payer's last.
func (l *Lane) expectStamp(j *job) {
	if j.voids == 0 {
		j.mayNotDeploy = l.barred[j.deployer()]
	}
}
