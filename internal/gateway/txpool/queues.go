package txpool

import (
	"container/heap"
	"time"

	"weft.dev/weft/internal/gateway/fair"
)

type fifo[T any] struct {
	items []T
	first int
}

func (q *fifo[T]) len() int { return len(q.items) - q.first }

func (q *fifo[T]) peek() T { return q.items[q.first] }

func (q *fifo[T]) push(item T) {
	if len(q.items) == cap(q.items) && q.first > len(q.items)/2 {
		n := copy(q.items, q.items[q.first:])
		clear(q.items[n:])
		q.items, q.first = q.items[:n], 0
	}
	q.items = append(q.items, item)
}

func (q *fifo[T]) pop() T {
	item := q.items[q.first]
	q.items[q.first] = *new(T)
	if q.first++; q.first == len(q.items) {
		q.items, q.first = q.items[:0], 0
	}
	return item
}

// timers is a heap. A timer can't be cancelled: its function checks whether it is still wanted.
type timers []timer

type timer struct {
	at   time.Duration
	fire func()
}

func (p *Pool) after(d time.Duration, fire func()) {
	p.timers = append(p.timers, timer{p.now + max(d, time.Microsecond), fire})
	heap.Fix(&p.timers, len(p.timers)-1)
}

func (t *timers) pop() func() {
	fire := (*t)[0].fire
	heap.Pop(t)
	return fire
}

func (t timers) Len() int           { return len(t) }
func (t timers) Less(i, j int) bool { return t[i].at < t[j].at }
func (t timers) Swap(i, j int)      { t[i], t[j] = t[j], t[i] }
func (t *timers) Push(x any)        { *t = append(*t, x.(timer)) }

func (t *timers) Pop() any {
	last := len(*t) - 1
	(*t)[last], *t = timer{}, (*t)[:last]
	return nil
}

// backlogShare is how many turns the backlog gets one of, while new transactions wait too.
const backlogShare = 8

// A line is where jobs wait for something scarce: a core, or a contended key.
// It is fair between clients and flows, and new jobs go before the backlog.
type line struct {
	fresh, backlog fair.Queue[*job]
	turns          int
}

func (l *line) len() int { return l.fresh.Len() + l.backlog.Len() }

func (l *line) queueOf(j *job) *fair.Queue[*job] {
	if j.backlog {
		return &l.backlog
	}
	return &l.fresh
}

func (l *line) push(j *job, flow uint64) {
	j.line, j.flow = l, flow
	l.queueOf(j).Push(&j.place, j.client.id, flow, int64(j.serial), int64(j.cost))
}

func (l *line) remove(j *job) {
	l.queueOf(j).Remove(&j.place)
	j.line = nil
}

// pop returns the next job, or nil.
func (l *line) pop(backlogToo bool) (j *job) {
	l.turns++
	switch {
	case backlogToo && l.backlog.Ready() && (!l.fresh.Ready() || l.turns%backlogShare == 0):
		j = l.backlog.Pop()
	case l.fresh.Ready():
		j = l.fresh.Pop()
	default:
		return nil
	}
	j.line = nil
	return j
}
