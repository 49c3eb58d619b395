package main

import (
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// In these scripts a fault that is harmless alone meets another.

// fewClocks leaves the wrong clocks a majority of those that can be heard, as in bug 240.
func fewClocks(s *stage) {
	leader := s.leader()
	others := s.some(4, without(s.role(cluster.Sequencer), leader...))
	together(
		func() { s.strike(minor(others[:2]...), clockOff(2*time.Hour), 38) },
		func() { s.rest(20); s.strike(minor(leader[0], others[2]), killed, 15) },
	)
	s.rest(3)
}

// restartsWithoutHistory has the log's keepers restart when nobody can tell them how much is sealed, as in bug 233.
func restartsWithoutHistory(s *stage) {
	s.rest(20) // so that the retained log is larger than the backlog may be
	keepers := s.some(4, s.role(cluster.Sequencer, cluster.Relay))
	together(
		func() { s.strike(Fault{Class: tolerated, Nodes: s.role(cluster.History), NoHistory: true}, killed, 25) },
		func() {
			for _, name := range keepers {
				s.rest(2)
				s.strike(minor(name), killed, 0.3)
			}
		},
	)
	s.rest(3)
}

// zones cuts a host off together with a source of the log, and restarts it there, as in bug 248. It must not say that it is ready.
func zones(s *stage) {
	for _, restart := range []mishap{killed, wiped} {
		for _, source := range [][]string{s.role(cluster.Relay), s.some(1, without(s.role(cluster.Sequencer), s.leader()...))} {
			host := s.some(1, s.group(s.r.IntN(groups)))
			inside := func() {
				s.rest(6)
				restart.do(s, host, 0)
				isReady := false
				for _, p := range s.do(launch.Status, host...) {
					s.keepOn(4, func() { isReady = isReady || testnet.WhyNotReady(p.Ops) == ""; s.rest(0.05) })
				}
				s.record.note("O2", !isReady, "%v said that it was ready, though it had been cut off with %v for over 6 s", host, source)
			}
			zone := cutOff
			zone.what, zone.forgets = fmt.Sprintf("cut off together, while the host is %s,", restart.what), restart.forgets
			zone.do = func(s *stage, names []string, d time.Duration) { together(inside, func() { cutOff.do(s, names, d) }) }
			s.strike(minor(slices.Concat(host, source)...), zone, 12)
			s.rest(3)
		}
	}
}

// stutters pauses the lane again and again, too briefly for it to seem silent, as in bug 244.
func stutters(s *stage) {
	for _, lasts := range []time.Duration{250 * time.Millisecond, 100 * time.Millisecond} {
		s.strike(minor(s.lane()...), fitful(paused, lasts, time.Millisecond), 12)
		s.rest(6)
	}
}

// moveApart has a contract move while the leader can't reach the hosts, as in bug 249. The cut lasts until the move has ended.
func moveApart(s *stage) {
	leader, hosts := s.leader(), s.role(cluster.Host)
	s.during(Fault{What: fmt.Sprint(leader, " is cut off from the hosts"), Class: tolerated, Nodes: leader, Silent: true}, func() {
		defer s.board.Part(leader, hosts)()
		s.rest(2)
		s.move(s.pool, (s.homes[s.pool]+1)%groups, false)
	}, leader...)
	s.rest(3)
}
