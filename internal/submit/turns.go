package submit

import (
	"sync"
	"time"

	"weft.dev/weft/internal/crew"
)

const (
	promptTurns = 768
	// The backlog's turns shrink when a prompt one takes longer than slowTurn, and grow back while none does.
	leastLateTurns = 8
	mostLateTurns  = 256
	slowTurn       = 30 * time.Millisecond
)

// turns bounds how many senders are making attempts. The others wait here without a
// goroutine, so that a backlog costs no more for each transaction than traffic on time.
//
// Senders that have been held up take turns of their own, and only as many as leave the prompt ones prompt.
type turns struct {
	mu           sync.Mutex
	prompt, late turnQueue
	resizedAt    time.Time
}

type turnQueue struct {
	limit, taken int
	waiting      []func(*turn)
}

// A turn belongs to one goroutine.
type turn struct {
	turns *turns
	queue *turnQueue // nil once it has ended
	asked time.Time
}

func newTurns() *turns {
	return &turns{prompt: turnQueue{limit: promptTurns}, late: turnQueue{limit: mostLateTurns / 4}}
}

// take has f run in a turn, now or later. The turn ends when f returns, unless f ends it sooner.
func (ts *turns) take(late bool, f func(*turn)) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	q := &ts.prompt
	if late {
		q = &ts.late
	}
	q.waiting = append(q.waiting, f)
	ts.start(q)
}

func (ts *turns) start(q *turnQueue) {
	for ; q.taken < q.limit && len(q.waiting) > 0; q.taken++ {
		f, t := q.waiting[0], &turn{ts, q, time.Now()}
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		crew.Go(func() {
			f(t)
			t.end()
		})
	}
}

// end lets another have the turn. It may be called again.
func (t *turn) end() {
	ts, q := t.turns, t.queue
	if t.queue = nil; q == nil {
		return
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	q.taken--
	if len(ts.late.waiting) > 0 {
		ts.resize(q == &ts.prompt && (time.Since(t.asked) > slowTurn || len(q.waiting) > 0))
	}
	ts.start(q)
}

func (ts *turns) resize(slow bool) {
	switch l, since := &ts.late, time.Since(ts.resizedAt); {
	case slow && since > slowTurn:
		l.limit, ts.resizedAt = max(l.limit*3/4, leastLateTurns), time.Now()
	case since > 2*slowTurn:
		l.limit, ts.resizedAt = min(l.limit+l.limit/4, mostLateTurns), time.Now()
	}
}

// backlog is how many senders wait for a turn.
func (ts *turns) backlog() int {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return len(ts.prompt.waiting) + len(ts.late.waiting)
}
