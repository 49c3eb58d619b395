package txpool

// Any client can make its own transactions slow: by a gap in their nonces, by heavy gas, or by sending more than its quota lets go at once.
// That must not page the operator. So the alerts on slow transactions also look at those without such a reason.
// A light job that waits for a heavy one's run still counts (bug 751).

// isOrdinary reports whether a job is light, and has never waited for its client's quota.
func (j *job) isOrdinary() bool { return !j.nature.heavy && !j.wasPostponed }

// OrdinaryBacklog counts the ordinary jobs that have waited for over a second since their turn came. It looks at every job.
func (p *Pool) OrdinaryBacklog() (n int) {
	now := p.clock.Now()
	for _, j := range p.jobs {
		if j.isOrdinary() && !j.waitsForSender() && now-max(j.timeline.Arrived, j.freedAt) > backlogAge {
			n++
		}
	}
	return n
}
