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
	leave  func() // takes it away from its follower; called with the hub's lock held

	mu           sync.Mutex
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
	return &Subscription{hub: h.seat(client), client: client, chargedBytes: filterBytes}, nil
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
		s.backlogBytes -= len(m.json)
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

// end drops whatever waits, and has Take return the error. The hub's lock is held.
func (s *Subscription) end(why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return
	}
	s.hub.memory.Return(s.client, s.chargedBytes)
	s.failure, s.ready, s.chargedBytes = why, nil, 0
	s.leave()
	s.hub.unseat(s.client)
	s.wake()
}

// reserve makes room for a message that will be published. If there is none, the subscription must end.
func (s *Subscription) reserve(m message) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.backlogBytes+len(m.json) > s.hub.config.BacklogBytes || !s.hub.memory.Take(s.client, m.chargedBytes) {
		return false
	}
	s.backlogBytes += len(m.json)
	s.chargedBytes += m.chargedBytes
	return true
}

// publish gives the reader messages that have been reserved.
func (s *Subscription) publish(messages ...message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ready = append(s.ready, messages...)
	s.wake()
}

// wake tells a waiting reader to take again. The subscription's lock is held.
func (s *Subscription) wake() {
	if s.wakeReader != nil {
		s.wakeReader()
		s.wakeReader = nil
	}
}
