package submit

import (
	"container/heap"
	"sync"
	"time"

	"weft.dev/weft/internal/platform/workers"
)

const (
	promptTurns = 384
	// The backlog's turns shrink while prompt ones take longer than slowTurn.
	leastLateTurns = 16
	mostLateTurns  = 512
	slowTurn       = 40 * time.Millisecond
	// Work that lasts longer goes on without its turn. It is waiting for a node that is alive
	// but stuck, and must not keep the turn from those who need no such node.
	longestTurn = 500 * time.Millisecond
)

// turns bounds how many senders are making attempts. The others wait here without a
// goroutine, so that a backlog costs no more for each transaction than traffic on time.
//
// Senders that have been held up take turns of their own, and only as many as leave the prompt ones prompt.
type turns struct {
	longest time.Duration

	mu           sync.Mutex
	prompt, late turnQueue
	pace         // of the late ones, by prompt turns and outcomes
}

type turnQueue struct {
	limit, taken int
	waiting      turnHeap
}

// A turn is the right to work now. The lock of its turns guards queue.
type turn struct {
	turns  *turns
	queue  *turnQueue // nil once it has ended
	due    time.Time  // the earliest goes first
	work   func(*turn)
	behind bool // turns were running out when it began
}

type turnHeap []*turn

func (h turnHeap) Len() int           { return len(h) }
func (h turnHeap) Less(i, j int) bool { return h[i].due.Before(h[j].due) }
func (h turnHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *turnHeap) Push(t any)        { *h = append(*h, t.(*turn)) }

func (h *turnHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return t
}

func newTurns() *turns {
	return &turns{longest: longestTurn, prompt: turnQueue{limit: promptTurns}, late: turnQueue{limit: mostLateTurns / 8}}
}

// take has work run in a turn, now or later. The turn ends when work returns, unless it ends sooner.
func (ts *turns) take(work func(*turn)) {
	ts.add(&turn{turns: ts, queue: &ts.prompt, due: time.Now(), work: work})
}

// takeLate is take for the backlog, which is served in the order in which it was due.
func (ts *turns) takeLate(due time.Time, work func(*turn)) {
	ts.add(&turn{turns: ts, queue: &ts.late, due: due, work: work})
}

func (ts *turns) add(t *turn) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	heap.Push(&t.queue.waiting, t)
	t.queue.start()
}

func (q *turnQueue) start() {
	for ; q.taken < q.limit && len(q.waiting) > 0; q.taken++ {
		t := heap.Pop(&q.waiting).(*turn)
		t.behind = len(q.waiting) > 0 || q.taken > q.limit/2
		workers.Go(func() {
			overdue := time.AfterFunc(t.turns.longest, t.end)
			t.work(t)
			overdue.Stop()
			t.end()
		})
	}
}

// end lets another have the turn. It may be called again.
func (t *turn) end() {
	ts, now := t.turns, time.Now()
	ts.mu.Lock()
	defer ts.mu.Unlock()
	q := t.queue
	if t.queue = nil; q == nil {
		return
	}
	if q.taken--; q == &ts.prompt {
		ts.count(now.Sub(t.due) > slowTurn)
	}
	if l := &ts.late; ts.due() {
		if l.limit = ts.resize(l.limit, leastLateTurns, mostLateTurns); len(l.waiting) == 0 {
			l.limit = max(l.taken, mostLateTurns/8)
		}
	}
	q.start()
}

// noteOutcome counts how long the hosts took over an attempt, which a turn does not wait for.
func (ts *turns) noteOutcome(took time.Duration) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.count(took > 2*slowTurn)
}

// backlog is how many senders wait for a turn.
func (ts *turns) backlog() int {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return len(ts.prompt.waiting) + len(ts.late.waiting)
}
