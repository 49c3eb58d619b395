package ahead

import (
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

const (
	// While questions about mostAwaited entries are open, any other is answered at once.
	mostAwaited = 1 << 17
	// A question is searched for its first run at most once in searchEvery, since a busy loop steps far more often.
	searchEvery = protocol.RunsGather / 2
)

// Ask has a later Flush answer a request, as protocol.Runs describes. The reply's bytes must not be changed.
func (f *Forerunner) Ask(request *protocol.RunsRequest, reply func(*protocol.RunsReply)) {
	q := &question{wanted: request.Wanted, reply: reply, askedAt: f.clock.Now(), dueAt: f.clock.Now()}
	for _, want := range q.wanted {
		q.unread = max(q.unread, want.Position)
	}
	if f.questions.awaited < mostAwaited {
		q.dueAt += protocol.RunsPatience
	}
	f.questions.open, f.questions.awaited = append(f.questions.open, q), f.questions.awaited+len(q.wanted)
}

// questions are the requests that have yet to be answered.
type questions struct {
	open    []*question
	awaited int // the sum of their positions
}

type question struct {
	wanted []protocol.WantedRun
	reply  func(*protocol.RunsReply)

	askedAt, dueAt time.Duration
	// unread is the last of the positions, until that has been read. Then it is 0.
	unread entry.Position
	// known counts the first of wanted, up to one that is pending.
	known    int
	hasNews  bool          // any of wanted has ceased to be pending
	searchAt time.Duration // the earliest time for the next search for one
}

// answer answers the questions that are due, and returns when the next is.
func (qs *questions) answer(w *window, now time.Duration, counts *Counts) (next time.Duration) {
	next = step.Never
	open := qs.open[:0]
	for _, q := range qs.open {
		if q.unread != 0 && (q.unread <= w.last() || now >= q.dueAt) {
			q.unread = 0
			counts.LogWait += now - q.askedAt
		}
		if again := q.look(w, now); q.known < len(q.wanted) && now < q.dueAt {
			open, next = append(open, q), min(next, q.dueAt, again)
			continue
		}
		qs.awaited -= len(q.wanted)
		q.reply(w.tell(q.wanted, now))
	}
	clear(qs.open[len(open):])
	qs.open = open
	return next
}

// look returns when to look again, even if nothing happens meanwhile.
func (q *question) look(w *window, now time.Duration) time.Duration {
	for q.known < len(q.wanted) && w.stateOf(q.wanted[q.known].Position) != protocol.RunPending {
		q.known++
	}
	switch {
	case q.hasNews:
	case q.known == 0 && now < q.searchAt:
		return q.searchAt
	case slices.ContainsFunc(q.wanted, func(want protocol.WantedRun) bool { return w.stateOf(want.Position) != protocol.RunPending }):
		q.hasNews, q.dueAt = true, min(q.dueAt, now+protocol.RunsGather)
	default:
		q.searchAt = now + searchEvery
	}
	return step.Never
}

func (w *window) stateOf(p entry.Position) protocol.RunState {
	switch {
	case p <= w.start:
		return protocol.RunBeforeStart
	case p <= w.forgotten:
		return protocol.RunTooOld
	case p > w.last():
		return protocol.RunPending
	}
	return w.get(p).state()
}

func (w *window) tell(wanted []protocol.WantedRun, now time.Duration) *protocol.RunsReply {
	reply, size := &protocol.RunsReply{Runs: make([]protocol.Forerun, len(wanted)), Read: w.last(), IsCold: now < w.coldUntil}, 0
	for i, want := range wanted {
		switch to, state := &reply.Runs[i], w.stateOf(want.Position); {
		case state != protocol.RunDone:
			to.State = state
		case size < limits.PageBytes:
			*to = w.get(want.Position).run.tell(want.Detail)
			size += len(to.Inputs) + len(to.Outcome)
		}
	}
	return reply
}
