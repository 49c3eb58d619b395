package submit

import (
	"slices"
	"time"
)

// While later nonces wait behind a parked job, the log is asked ever more
// rarely whether that job's nonce has been used through another gateway.
const firstLook, rarestLook = 250 * time.Millisecond, 8 * time.Second

// A parking is a job's wait outside the log: for a group or a core, in a lobby or at the gate. That may be long, so the
// job must hold up none of its sender's that could go: an earlier nonce, a rival, or those after a nonce that it has lost.
//
// The sender's lock guards it.
type parking struct {
	sender  *sender
	job     *job
	watched bool
	ended   bool
}

func (s *sender) park(j *job) *parking {
	return &parking{sender: s, job: j, watched: j.saved.Load()} // its nonce is its own
}

// lasts reports whether the sender is to go on waiting. It is given the first job that needs
// an attempt, and whether what the parked one waits for has come.
func (p *parking) lasts(first *job, come bool) bool {
	s, j := p.sender, p.job
	if p.ended = p.ended || come || first != j || j.overtaken || p.yield(); p.ended {
		return false
	}
	if !p.watched && s.jobs[len(s.jobs)-1] != j {
		p.watched = true
		p.watchNonce(firstLook)
	}
	return true
}

// yield has the job change places with a rival that has not had to wait yet, if there is one.
func (p *parking) yield() bool {
	jobs, j := p.sender.jobs, p.job
	j.parked = true
	first := slices.Index(jobs, j)
	for i := first + 1; i < len(jobs) && jobs[i].tx.Nonce == j.tx.Nonce; i++ {
		if rival := jobs[i]; !rival.parked && !rival.placed && !j.saved.Load() {
			jobs[first], jobs[i] = rival, j
			return true
		}
	}
	return false
}

// watchNonce ends the wait if a rival or a copy takes the job's nonce meanwhile.
func (p *parking) watchNonce(after time.Duration) {
	s, j := p.sender, p.job
	time.AfterFunc(after, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if p.ended || s.ctx.Err() != nil || !slices.Contains(s.jobs, j) {
			return
		}
		s.freeNonce.ask(s.address, func(free uint64, _ error) {
			if free <= j.tx.Nonce {
				p.watchNonce(min(2*after, rarestLook))
				return
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			j.overtaken = true
			s.wakeLocked()
		})
	})
}
