package store

import "time"

// A store is idle if in this time it gets no result, and no more than these reads.
const (
	idleAfter = 8 * time.Second
	idleGets  = 256
)

// watchForIdleness has the store give back the memory of its caches once it is idle.
func (s *Store) watchForIdleness() {
	count := s.Count()
	s.gets.Store(0)
	earlier := s.idleness.Swap(time.AfterFunc(idleAfter, func() {
		if s.enter() != nil {
			return
		}
		defer s.leave()
		if s.Count() != count || s.gets.Load() > idleGets {
			s.watchForIdleness()
			return
		}
		s.blocks.Reserve(int(s.blocks.MaxSize()))() // which evicts everything
		s.writing.Lock()
		defer s.writing.Unlock()
		s.scratch = scratch{}
		s.buffer.shrink()
	}))
	if earlier != nil {
		earlier.Stop()
	}
}
