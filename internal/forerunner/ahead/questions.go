package ahead

import (
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

// While questions about mostAwaited entries are open, any other is answered at once.
const mostAwaited = 1 << 17

// Ask has a later Flush answer a request, as protocol.Runs describes. The reply's bytes must not be changed.
func (f *Forerunner) Ask(request *protocol.RunsRequest, reply func(*protocol.RunsReply)) {
	q := &question{wanted: request.Wanted, reply: reply, dueAt: f.clock.Now()}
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
	dueAt  time.Duration
	// known counts the first of wanted, up to one that is pending.
	known   int
	hasNews bool // any of wanted has ceased to be pending
}

// answer answers the questions that are due, and returns when the next is.
func (qs *questions) answer(w *window, now time.Duration) (next time.Duration) {
	next = step.Never
	open := qs.open[:0]
	for _, q := range qs.open {
		if q.look(w, now); q.known < len(q.wanted) && now < q.dueAt {
			open, next = append(open, q), min(next, q.dueAt)
			continue
		}
		qs.awaited -= len(q.wanted)
		q.reply(w.tell(q.wanted))
	}
	clear(qs.open[len(open):])
	qs.open = open
	return next
}

func (q *question) look(w *window, now time.Duration) {
	for q.known < len(q.wanted) && w.stateOf(q.wanted[q.known].Position) != protocol.RunPending {
		q.known++
	}
	for i := 0; !q.hasNews && i < len(q.wanted); i++ {
		if q.hasNews = w.stateOf(q.wanted[i].Position) != protocol.RunPending; q.hasNews {
			q.dueAt = min(q.dueAt, now+protocol.RunsGather)
		}
	}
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

func (w *window) tell(wanted []protocol.WantedRun) *protocol.RunsReply {
	reply, size := &protocol.RunsReply{Runs: make([]protocol.Forerun, len(wanted)), Read: w.last()}, 0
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
