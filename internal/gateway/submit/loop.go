package submit

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/platform/workers"
)

const (
	// A loop that is at work for more than a quarter of the time does not sleep for less than spinFor, nor do its
	// workers. A wake-up takes about as long as a swap, and the runs on a contended key would each wait for two.
	busyShare = 4
	spinFor   = 60 * time.Microsecond
	judgeFor  = 5 * time.Millisecond
	// While it is busy, it gathers what it sends for flushEvery.
	flushEvery     = 200 * time.Microsecond
	repliesPerTurn = 16
)

// A loop makes all of a pool's steps, on one goroutine. That keeps the pool in one core's
// cache: with a lock that every worker took in turn, the same steps took over twice as long.
type loop struct {
	pool    *txpool.Pool
	started time.Time
	wake    chan struct{}
	asleep  atomic.Bool
	busy    atomic.Bool

	inbox struct {
		sync.Mutex
		events  []func()
		filled  atomic.Bool
		stopped bool
	}
	intake intake

	// Only the loop uses these.
	working, idle []*worker
	calls         []func() // to make after the next flush
	submits       []func() // likewise, in this order
}

// A worker runs the tasks that the loop gives it.
type worker struct {
	*txpool.Worker
	given  atomic.Pointer[txpool.Task] // until it has begun that
	parked atomic.Bool
	wake   chan struct{}
	// finished counts its tasks, and took has the times of the last few.
	finished atomic.Uint32
	took     [txpool.MaxChain]time.Duration

	// Only the loop uses these.
	task      *txpool.Task // the first that it has not collected
	collected uint32
}

func (l *loop) init(pool *txpool.Pool, cores int, chainID uint64) {
	l.pool, l.started, l.wake = pool, time.Now(), make(chan struct{}, 1)
	l.intake.clients = map[string]*arrivals{}
	for range cores {
		l.idle = append(l.idle, &worker{Worker: txpool.NewWorker(chainID), wake: make(chan struct{}, 1)})
	}
}

func (l *loop) now() time.Duration { return time.Since(l.started) }

// post has an event happen in a step of the pool. It does not block.
func (l *loop) post(event func()) {
	l.inbox.Lock()
	defer l.inbox.Unlock()
	if l.inbox.stopped { // callers who give up must still hear of it
		l.pool.Step(l.now(), event)
		l.send()
		return
	}
	l.inbox.events = append(l.inbox.events, event)
	l.inbox.filled.Store(true)
	rouse(&l.asleep, l.wake)
}

// postFor is post for an event that a client has caused. It waits for that client's turn.
func (l *loop) postFor(client string, event func()) {
	if l.intake.add(client, event) {
		rouse(&l.asleep, l.wake)
	} else {
		l.post(event)
	}
}

// await is post for a caller that waits.
func (l *loop) await(event func()) {
	done := make(chan struct{})
	l.post(func() {
		event()
		close(done)
	})
	<-done
}

// later has a call made outside the loop.
func (l *loop) later(call func()) { l.calls = append(l.calls, call) }

// rouse wakes a goroutine that has said that it sleeps. That one looks for work once more after saying so.
func rouse(asleep *atomic.Bool, wake chan struct{}) {
	if asleep.Load() {
		select {
		case wake <- struct{}{}:
		default:
		}
	}
}

func (l *loop) run(ctx context.Context) {
	for _, w := range l.idle {
		go l.work(ctx, w)
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	var events []func()
	var due, flushedAt, judgedAt, idleFor time.Duration
	for maySpin := runtime.GOMAXPROCS(0) > otherCores+1; ctx.Err() == nil; {
		l.inbox.Lock()
		events, l.inbox.events = l.inbox.events, events[:0]
		l.inbox.filled.Store(false)
		l.inbox.Unlock()
		// Replies end work, and tasks and arrivals begin more. So under overload replies get most of the turns.
		for i := 0; i <= len(events); i++ {
			turn := i%repliesPerTurn == 0 || i == len(events)
			if turn {
				l.collect()
			}
			now := l.now()
			if i < len(events) {
				l.pool.Step(now, events[i])
				events[i] = nil
			} else {
				l.pool.Step(now, nil)
			}
			if turn {
				l.takeArrivals(now)
			}
			if l.assign(); now-flushedAt >= flushEvery || i == len(events) && !l.busy.Load() && !l.intake.filled.Load() {
				due, flushedAt = l.pool.Flush(), now
				l.send()
			} else {
				due = min(due, flushedAt+flushEvery)
			}
		}

		now := l.now()
		if now-judgedAt >= judgeFor {
			l.busy.Store(maySpin && busyShare*(now-judgedAt-idleFor) > now-judgedAt)
			judgedAt, idleFor = now, 0
		}
		if l.intake.filled.Load() {
			continue
		}
		if !l.busy.Load() || !l.spin(min(now+spinFor, due), l.hasWork) && l.now() < due {
			due = l.pool.Flush()
			l.send()
			l.sleep(ctx, timer, due)
		}
		idleFor += l.now() - now
	}

	l.inbox.Lock()
	defer l.inbox.Unlock()
	l.inbox.stopped = true
	for l.intake.close(); l.intake.filled.Load(); {
		l.takeArrivals(l.now())
	}
	for _, event := range l.inbox.events {
		l.pool.Step(l.now(), event)
	}
	l.send()
}

func (l *loop) takeArrivals(now time.Duration) {
	var buffer [arrivalsPerStep]func()
	for _, event := range l.intake.take(buffer[:]) {
		l.pool.Step(now, event)
	}
}

func (l *loop) hasWork() bool {
	for _, w := range l.working {
		if w.finished.Load() != w.collected {
			return true
		}
	}
	return l.inbox.filled.Load() || l.intake.filled.Load()
}

func (l *loop) spin(until time.Duration, done func() bool) bool {
	for l.now() < until {
		for range 20 {
			if done() {
				return true
			}
		}
	}
	return false
}

func (l *loop) sleep(ctx context.Context, timer *time.Timer, until time.Duration) {
	l.asleep.Store(true)
	defer l.asleep.Store(false)
	if l.hasWork() {
		return
	}
	timer.Reset(until - l.now())
	select {
	case <-l.wake:
	case <-timer.C:
	case <-ctx.Done():
	}
}

// collect takes the finished tasks. Each one's worker is the next to be given one, while it is still awake.
func (l *loop) collect() {
	for i := 0; i < len(l.working); i++ {
		w := l.working[i]
		for finished := w.finished.Load(); w.collected != finished; w.collected++ {
			task, took := w.task, w.took[w.collected%txpool.MaxChain]
			if w.task = task.Next(); w.task == nil {
				last := len(l.working) - 1
				l.working[i], l.working, l.idle = l.working[last], l.working[:last], append(l.idle, w)
			}
			l.pool.Step(l.now(), func() { l.pool.Done(task, took) })
		}
		l.assign()
	}
}

func (l *loop) assign() {
	for len(l.idle) > 0 {
		task := l.pool.Work()
		if task == nil {
			return
		}
		w := l.idle[len(l.idle)-1]
		l.idle, l.working = l.idle[:len(l.idle)-1], append(l.working, w)
		w.task = task
		w.given.Store(task)
		rouse(&w.parked, w.wake)
	}
}

func (l *loop) send() {
	for _, submit := range l.submits {
		submit()
	}
	if calls := l.calls; len(calls) > 0 {
		workers.Go(func() {
			for _, call := range calls {
				call()
			}
		})
	}
	l.submits, l.calls = nil, nil
}

func (l *loop) work(ctx context.Context, w *worker) {
	given := func() bool { return w.given.Load() != nil }
	for {
		for !given() {
			if w.parked.Store(true); !given() {
				select {
				case <-w.wake:
				case <-ctx.Done():
					return
				}
			}
			w.parked.Store(false)
		}
		now := l.now()
		for task := w.given.Swap(nil); task != nil; {
			began := now
			w.Run(task)
			now, task = l.now(), task.Next()
			w.took[w.finished.Load()%txpool.MaxChain] = now - began
			w.finished.Add(1)
			rouse(&l.asleep, l.wake)
		}
		if l.busy.Load() && !l.asleep.Load() {
			l.spin(now+spinFor, given)
		}
	}
}
