package txpool

import (
	"slices"
	"sync"
)

// A Latch holds a request's first attempt or offer back until it is opened. All that comes before goes on meanwhile.
// It is safe for concurrent use. The zero value is shut, and a nil one is open.
type Latch struct {
	mu      sync.Mutex
	isOpen  bool
	waiters []func()
}

// Open may be called more than once.
func (l *Latch) Open() {
	l.mu.Lock()
	waiters := l.waiters
	l.isOpen, l.waiters = true, nil
	l.mu.Unlock()
	for _, opened := range waiters {
		opened()
	}
}

// IsShut reports whether Open has yet to be called.
func (l *Latch) IsShut() bool {
	if l == nil {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.isOpen
}

// Await calls opened, which must not block, once the latch is open. That may be at once.
func (l *Latch) Await(opened func()) {
	l.mu.Lock()
	isOpen := l.isOpen
	if !isOpen {
		l.waiters = append(l.waiters, opened)
	}
	l.mu.Unlock()
	if isOpen {
		opened()
	}
}

// awaitLatch has a job that is ready to be sent wait, and reports true, if a request's latch is shut. A job waits only once, so resends can't keep it here.
func (p *Pool) awaitLatch(j *job) bool {
	i := slices.IndexFunc(j.requests, func(r *Request) bool { return r.Latch.IsShut() })
	if i < 0 || j.nature.wasLatched {
		return false
	}
	p.setState(j, fetching)
	ref := j.ref()
	j.requests[i].Latch.Await(func() {
		p.config.Post(func() {
			if ref.job() != nil {
				j.nature.wasLatched = true
				p.wake(j)
			}
		})
	})
	return true
}
