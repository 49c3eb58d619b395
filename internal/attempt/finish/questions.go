package finish

import (
	"cmp"
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

const (
	// askEvery spaces the questions about other nodes' settlements.
	askEvery = time.Millisecond
	// A node that is alive may be slowFinisher behind with its settlements. To borrow its entries is to do its work again.
	slowFinisher = 500 * time.Millisecond
	// A healthy host may take hostsTake to read an entry from the log. A finisher that waits longer for an outcome may be cut off from its hosts.
	hostsTake = 100 * time.Millisecond
)

// A question is about an input from another node's entry.
type question struct {
	attempt *Attempt
	result  *result
	source  protocol.Source
	// hasBorrowed means that the source has been borrowed too. Whichever answers first counts.
	hasBorrowed bool
}

// flushQuestions asks the leader for what other nodes' entries have written, again and again until they are settled.
func (f *Finisher) flushQuestions() time.Duration {
	if len(f.questions) == 0 {
		return step.Never
	}
	if due := f.askedAt + askEvery; due > f.clock.Now() {
		return due
	}
	for asked := range slices.Chunk(f.questions, entry.MaxClaims) {
		request := &protocol.OutputsRequest{Sources: make([]protocol.Source, len(asked))}
		for i := range asked {
			request.Sources[i] = asked[i].source
		}
		f.world.Outputs(request, func(reply *protocol.OutputsReply, err error) {
			for i := range asked {
				var output protocol.Output
				if err == nil {
					output = reply.Outputs[i]
				}
				f.answer(&asked[i], output)
			}
		})
	}
	f.questions, f.askedAt = nil, f.clock.Now()
	return step.Never
}

func (f *Finisher) answer(q *question, output protocol.Output) {
	if q.result.isFinal.Load() {
		return
	}
	q.source.Position = cmp.Or(output.Instead, q.source.Position)
	switch {
	case output.Verdict != 0:
		f.learnAgreed(q.result, effects{output.Verdict, []entry.Change{{Key: q.source.Key, After: output.Value}}})
	case output.Pending:
		switch {
		case q.hasBorrowed:
		case f.results.get(q.source.Position) != nil: // the question has come back to this finisher through void entries
		case f.isOverdue(q, output):
			f.borrowSource(q, &f.Counts.TimeOuts)
		}
		f.askAgain(*q)
	case !q.hasBorrowed:
		f.borrowSource(q, &f.Counts.Untold)
	}
}

// askAgain spares the leader while forerunners are only late. The writer is then likely to be waiting for them too.
func (f *Finisher) askAgain(q question) {
	ask := func() {
		if !q.result.isFinal.Load() {
			f.questions = append(f.questions, q)
		}
	}
	if q.attempt.wasForetelling && f.panel.HasForerunners() {
		f.clock.After(f.log.Overdue()/2, ask)
	} else {
		ask()
	}
}

func (f *Finisher) borrowSource(q *question, why *uint64) {
	*why++
	q.hasBorrowed = true
	f.borrowFor(q.result, q.source.Position)
}

// isForsaken reports whether an attempt has counted on forerunners that are now away. So have its writers, as a rule, and
// their chain may cross between nodes at each link. To wait for the settlements would take a trip through the log for each.
func (f *Finisher) isForsaken(a *Attempt) bool { return a.wasForetelling && !f.panel.HasForerunners() }

func (f *Finisher) isOverdue(q *question, output protocol.Output) bool {
	patience := 2 * f.log.Overdue()
	isAlive := output.Attended && time.Duration(output.SilentMs)*time.Millisecond < busyHeartbeatEvery+f.log.Overdue()
	if output.Delayed {
		patience += hostsTake
	} else if isAlive && !f.isForsaken(q.attempt) {
		patience += slowFinisher
	}
	return f.clock.Now()-q.attempt.placedAt >= patience
}
