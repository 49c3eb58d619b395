package subscriptions

import (
	"context"
	"sync"
)

// A message is an encoded event or header. All the subscriptions that get it share its bytes.
type message struct {
	json []byte
	// chargedBytes is the subscription's part of those bytes, plus its own reference to them.
	chargedBytes int
}

// referenceBytes is about what a message takes in a subscription's queues.
const referenceBytes = 64

// newMessage returns a message for so many subscriptions.
func newMessage(json []byte, receivers int) message {
	return message{json, referenceBytes + len(json)/receivers}
}

// A Subscription is a queue of messages for one reader.
type Subscription struct {
	hub    *Hub
	client string
	leave  func() // takes it away from its follower; nil once it has. The hub's lock guards it

	mu           sync.Mutex
	reader       *reader
	ready        []message
	backlogBytes int // of all its messages, ready or not
	chargedBytes int // taken from the client's share of the hub's memory, for those and for its filter
	failure      error
	wakeReader   func() // set while the reader waits
}

// newSubscription returns one that its own hub must serve, which is h or its crowd.
func (h *Hub) newSubscription(client string, filterBytes int) (*Subscription, error) {
	if !h.memory.Take(client, filterBytes) {
		return nil, ErrNoRoom
	}
	s := &Subscription{hub: h.seat(client), client: client, chargedBytes: filterBytes}
	h.readers.join(s, s)
	return s, nil
}

// Take returns up to limit messages, which the caller must not change. If it has neither a message nor
// an error, wake is called once, as soon as it has. Locks are held during that call, so wake must not wait.
func (s *Subscription) Take(limit int, wake func()) ([][]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return nil, s.failure
	}
	if len(s.ready) == 0 {
		s.wakeReader = wake
		return nil, nil
	}
	taken := s.ready[:min(limit, len(s.ready))]
	messages, freedBytes := make([][]byte, len(taken)), 0
	for i, m := range taken {
		messages[i] = m.json
		s.addBacklog(-len(m.json))
		freedBytes += m.chargedBytes
	}
	s.chargedBytes -= freedBytes
	s.hub.memory.Return(s.client, freedBytes)
	clear(taken)
	if len(taken) == len(s.ready) {
		s.ready = nil
	} else {
		s.ready = s.ready[len(taken):]
	}
	return messages, nil
}

// Close ends the subscription. It may be called more than once.
func (s *Subscription) Close() {
	s.hub.changing.Lock()
	defer s.hub.changing.Unlock()
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	s.end(context.Canceled)
}

// end has a subscription fail, and takes it away from its follower. The hub's lock is held.
func (s *Subscription) end(why error) {
	if s.fail(why); s.leave != nil {
		s.leave()
		s.leave = nil
		s.hub.unseat(s.client)
	}
}

// fail drops whatever waits, and has Take return the error. It needs no hub's lock, and leaves the rest to the next end.
func (s *Subscription) fail(why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return
	}
	s.hub.memory.Return(s.client, s.chargedBytes)
	s.hub.readers.leave(s)
	s.failure, s.ready, s.chargedBytes = why, nil, 0
	s.wake()
}

// reserve makes room for a message that will be published. If there is none, the subscription must end.
// When its client has its share of memory, the reader that is furthest behind goes first.
func (s *Subscription) reserve(m message) bool {
	for {
		reserved, lacksMemory := s.tryReserve(m)
		if !lacksMemory {
			return reserved
		}
		behind := s.hub.readers.furthestBehind(s.client)
		if len(behind) == 0 {
			return false
		}
		for _, other := range behind {
			other.fail(ErrBehind)
		}
	}
}

func (s *Subscription) tryReserve(m message) (reserved, lacksMemory bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if limit := s.hub.config.BacklogBytes; s.failure != nil || s.backlogBytes+len(m.json) > limit || s.reader.isFallingBehind(len(m.json), limit) {
		return false, false
	}
	if !s.hub.memory.Take(s.client, m.chargedBytes) {
		return false, true
	}
	s.addBacklog(len(m.json))
	s.chargedBytes += m.chargedBytes
	return true, false
}

func (s *Subscription) addBacklog(bytes int) {
	s.backlogBytes += bytes
	s.reader.backlogBytes.Add(int64(bytes))
}

// publish gives the reader messages that have been reserved.
func (s *Subscription) publish(messages ...message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure == nil {
		s.ready = append(s.ready, messages...)
		s.wake()
	}
}

// wake tells a waiting reader to take again. The subscription's lock is held.
func (s *Subscription) wake() {
	if s.wakeReader != nil {
		s.wakeReader()
		s.wakeReader = nil
	}
}
