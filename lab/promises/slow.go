package main

import (
	"fmt"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
)

func narrow(bytesPerSecond int) mishap {
	return mishap{what: fmt.Sprint("held to ", bytesPerSecond, " bytes a second"), silent: true, do: func(s *stage, names []string, d time.Duration) {
		defer s.board.Throttle(names, bytesPerSecond)()
		s.wait(d)
	}}
}

// fitful repeats a mishap, with breaks that are just long enough for its nodes to show signs of life.
func fitful(m mishap, lasts, breaks time.Duration) mishap {
	what := fmt.Sprintf("%s for %v at a time, with breaks of %v,", m.what, lasts, breaks)
	return mishap{what: what, silent: true, losesLog: m.losesLog, losesGateways: m.losesGateways, do: func(s *stage, names []string, d time.Duration) {
		s.keepOn(d.Seconds(), func() { m.do(s, names, lasts); s.wait(breaks) })
	}}
}

// slowRelays starves most relays, and then all. Their hosts must turn to others, and so need no peer's results.
func slowRelays(s *stage) {
	copied := func() (results int) {
		for _, p := range s.do(launch.Status, s.role(cluster.Host)...) {
			results += metric(p, "weft_host_adopted_total")
		}
		return results
	}
	before := copied()
	s.strike(minor(s.some(2, s.role(cluster.Relay))...), starved(400*time.Millisecond), 8)
	s.rest(3)
	s.strike(minor(s.role(cluster.Relay)...), starved(400*time.Millisecond), 8)
	s.rest(3)
	s.record.count("results that hosts copied beside slow relays", copied()-before)
}

// slowNodes has single nodes become slow, and not silent. The network would carry on if they were dead.
func slowNodes(m mishap) func(*stage) {
	return func(s *stage) {
		for _, next := range []func() []string{
			s.lane, s.leader,
			func() []string { return s.role(cluster.Relay) },
			func() []string { return []string{s.group(0)[0], s.group(1)[0], s.group(2)[0], s.group(3)[0]} },
			func() []string { return s.some(1, without(s.role(cluster.Gateway), s.lane()...)) },
			func() []string { return s.some(1, without(s.role(cluster.Sequencer), s.leader()...)) },
		} {
			s.strike(minor(next()...), m, 10)
			s.rest(4)
		}
	}
}
