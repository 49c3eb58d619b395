package serial

import (
	"slices"

	"weft.dev/weft/internal/model/protocol"
)

// A job that is past its deadline goes back to its gateway, which ends it. takeTurn sees to that whenever it comes to queue.
// The waits that can last for long are broken off here.

// isPastDeadline reports whether the log has passed a job's deadline, as far as it has been heard.
func (l *Lane) isPastDeadline(j *job) bool {
	return j.Deadline.HasPassed(l.log.Head.Block, l.log.Head.Time)
}

func (l *Lane) sweepDeadlines() {
	r := &l.reserved
	l.timed = slices.DeleteFunc(l.timed, func(j *job) bool { return j.isForgotten })
	for _, j := range l.timed {
		if j.isForgotten || !l.isPastDeadline(j) {
			continue
		}
		switch writer := slices.Index(r.writers, j); {
		case j.stage == early:
		case writer >= 0:
			r.writers = slices.Delete(r.writers, writer, writer+1)
		case j.awaitsReservation:
			r.waiting.Remove(&j.place)
		case r.job == j:
			r.until = min(r.until, l.clock.Now())
			continue
		default:
			continue
		}
		l.giveBack(j, protocol.TryAgain, nil)
	}
}
