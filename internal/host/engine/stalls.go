package engine

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"
)

// stalls lets a host say what its callers can't see: whether an outcome is late because the host is
// busy, or because it waits for its disk or a relay. They wait for the first kind, and pass the second over.
type stalls struct {
	running atomic.Int64              // runs that wait for nothing but a core
	oldest  atomic.Pointer[time.Time] // the front of waits, or nil

	mu    sync.Mutex
	waits list.List // when each began, oldest first
}

// begin notes a wait for one piece of code or one stored outcome.
func (s *stalls) begin() (ended func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	wait := s.waits.PushBack(new(time.Now()))
	s.publish()
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.waits.Remove(wait)
		s.publish()
	}
}

// publish is called with the lock held.
func (s *stalls) publish() {
	var oldest *time.Time
	if front := s.waits.Front(); front != nil {
		oldest = front.Value.(*time.Time)
	}
	s.oldest.Store(oldest)
}

// length is that of the oldest wait, or 0 if the host is at work. It takes no lock.
func (s *stalls) length() time.Duration {
	oldest := s.oldest.Load()
	if oldest == nil || s.running.Load() > 0 {
		return 0
	}
	return time.Since(*oldest)
}
