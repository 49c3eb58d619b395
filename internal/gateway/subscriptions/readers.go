package subscriptions

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A reader takes the messages of some subscriptions: those of one connection.
type reader struct {
	name          any
	backlogBytes  atomic.Int64 // of all their messages
	subscriptions map[*Subscription]struct{}

	// These describe the backlog since it was last within its limit. Both hubs may change them.
	overSince atomic.Pointer[time.Time]
	peakBytes atomic.Int64
}

// burstTime is how long a reader's backlog may grow beyond its limit. One transaction can match many of its subscriptions before it can take any.
const burstTime = 5 * time.Second

// isFallingBehind reports whether so many more bytes would be a new peak, of a backlog that has been over a limit for longer than a burst.
func (r *reader) isFallingBehind(more, limit int) bool {
	bytes, since := r.backlogBytes.Load()+int64(more), r.overSince.Load()
	switch {
	case bytes <= int64(limit):
		if since != nil {
			r.overSince.Store(nil)
		}
	case since == nil:
		r.overSince.Store(new(time.Now()))
		r.peakBytes.Store(bytes)
	case bytes > r.peakBytes.Load():
		r.peakBytes.Store(bytes)
		return time.Since(*since) >= burstTime
	}
	return false
}

// readers has each client's. Its lock is taken after a subscription's.
type readers struct {
	mu       sync.Mutex
	byClient map[string]map[any]*reader
}

// join gives a subscription the reader of that name. The subscription's lock is held.
func (rs *readers) join(s *Subscription, name any) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.byClient[s.client] == nil {
		rs.byClient[s.client] = map[any]*reader{}
	}
	if s.reader = rs.byClient[s.client][name]; s.reader == nil {
		s.reader = &reader{name: name, subscriptions: map[*Subscription]struct{}{}}
		rs.byClient[s.client][name] = s.reader
	}
	s.reader.subscriptions[s] = struct{}{}
	s.reader.backlogBytes.Add(int64(s.backlogBytes))
}

// leave undoes join.
func (rs *readers) leave(s *Subscription) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	s.reader.backlogBytes.Add(-int64(s.backlogBytes))
	if delete(s.reader.subscriptions, s); len(s.reader.subscriptions) == 0 {
		delete(rs.byClient[s.client], s.reader.name)
	}
	if len(rs.byClient[s.client]) == 0 {
		delete(rs.byClient, s.client)
	}
}

// furthestBehind returns the subscriptions of the client's reader for which most waits. If nothing waits for any, it returns none.
func (rs *readers) furthestBehind(client string) []*Subscription {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	worst := new(reader)
	for _, r := range rs.byClient[client] {
		if r.backlogBytes.Load() > worst.backlogBytes.Load() {
			worst = r
		}
	}
	return slices.Collect(maps.Keys(worst.subscriptions))
}

// ReadOn says which connection reads the subscription, by any comparable value. Until then it counts as having one of its own.
func (s *Subscription) ReadOn(connection any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure == nil {
		s.hub.readers.leave(s)
		s.hub.readers.join(s, connection)
	}
}
