package host

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"
)

// stalls lets a host say what its callers can't see: whether an outcome is late because the host is
// busy, or because it waits for its disk or a relay. They wait for the first kind, and pass the second over.
type stalls struct {
	running atomic.Int64 // runs that wait for nothing but a core

	mu    sync.Mutex
	waits list.List // when each began, oldest first
}

// begin notes a wait for one piece of code or one stored outcome.
func (s *stalls) begin() (ended func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	wait := s.waits.PushBack(time.Now())
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.waits.Remove(wait)
	}
}

// length is that of the oldest wait, or 0 if the host is at work.
func (s *stalls) length() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waits.Len() == 0 || s.running.Load() > 0 {
		return 0
	}
	return time.Since(s.waits.Front().Value.(time.Time))
}
