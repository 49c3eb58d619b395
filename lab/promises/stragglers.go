package main

import (
	"context"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

// mostBehind is the 5 s by which a ready node may trail the log, and one more for a host to store what it has executed.
const mostBehind = 6 * time.Second

// stragglers leaves nodes that keep data far behind, as in bug 271: by a pause while they are cut off, by narrow links, and by many pauses.
func stragglers(s *stage) {
	asleep := cutOff
	asleep.what, asleep.do = "cut off together, and paused at first,", func(s *stage, names []string, d time.Duration) {
		together(func() { cutOff.do(s, names, d) }, func() { paused.do(s, names, d*3/4) })
	}
	for _, m := range []mishap{asleep, narrow(10_000), fitful(paused, 1500*time.Millisecond, 30*time.Millisecond)} {
		leader := s.leader()
		names := slices.Concat(s.role(cluster.Relay), s.some(1, without(s.role(cluster.Sequencer), leader...)), s.some(1, s.group(s.r.IntN(groups))))
		parts := []func(){func() { s.strike(minor(names...), m, 16) }}
		for _, name := range names {
			parts = append(parts, func() { s.rest(1); s.watchReadiness(name, leader[0], 9) })
		}
		together(parts...)
		s.rest(3)
	}
}

// watchReadiness waits until the log's present end is mostBehind old. For some seconds it then demands that a node has that, or is not ready.
func (s *stage) watchReadiness(name, leader string, seconds float64) {
	operator := s.dial()
	defer operator.Close()
	health := func(name string) (*protocol.HealthReply, error) {
		ctx, cancel := context.WithTimeout(s.ctx, mostBehind)
		defer cancel()
		return protocol.Health.Call(ctx, operator.Member(name).Peer, &protocol.None{})
	}
	saved, err := health(leader)
	s.check(err)
	s.wait(mostBehind)
	s.keepOn(seconds, func() {
		if said, err := health(name); err == nil && said.Position < saved.Position {
			s.record.note("O2", said.NotReady != "", "%s was ready at position %d, though %d was saved over %v before", name, said.Position, saved.Position, mostBehind)
		}
		s.rest(0.05)
	})
}
