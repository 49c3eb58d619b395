package main

import "weft.dev/weft/internal/model/cluster"

func leaderApart(s *stage) { sequencerApart(s, s.leader()) }

func followerApart(s *stage) {
	sequencerApart(s, s.some(1, without(s.role(cluster.Sequencer), s.leader()...)))
}

func sequencerApart(s *stage, who []string) {
	s.strike(minor(who...), s.cutFrom("all but the sequencers", cluster.Gateway, cluster.Lane, cluster.Host, cluster.History, cluster.Relay), 30)
	s.rest(3)
}

// someLinks cuts only some of a node's links, so that it looks well to one part of the network and dead to another.
func someLinks(s *stage) {
	for _, next := range []func() (Fault, mishap){
		func() (Fault, mishap) {
			leader := s.leader()
			return minor(leader...), parted("cut off from one follower", s.some(1, without(s.role(cluster.Sequencer), leader...)), true, true, false)
		},
		func() (Fault, mishap) { return minor(s.leader()...), s.cutFrom("the sequencers", cluster.Sequencer) },
		func() (Fault, mishap) {
			return minor(s.leader()...), parted("deaf to the sequencers", s.role(cluster.Sequencer), false, true, false)
		},
		func() (Fault, mishap) { return minor(s.leader()...), s.cutFrom("the lane", cluster.Lane) },
		func() (Fault, mishap) {
			return minor(s.lane()...), parted("cut off from group 1", s.group(1), true, true, false)
		},
		func() (Fault, mishap) {
			return minor(s.group(1)[0], s.group(2)[0]), s.cutFrom("other hosts", cluster.Host)
		},
		func() (Fault, mishap) { return minor(s.group(0)...), s.cutFrom("other groups", cluster.Host) },
		func() (Fault, mishap) { return minor(s.role(cluster.History)[0]), s.cutFrom("the hosts", cluster.Host) },
		func() (Fault, mishap) {
			return minor(s.role(cluster.Gateway)[0]), s.cutFrom("the log", cluster.Sequencer, cluster.Relay)
		},
		func() (Fault, mishap) { return minor(s.role(cluster.Gateway)[1]), s.cutFrom("the hosts", cluster.Host) },
		func() (Fault, mishap) { return minor(s.role(cluster.Gateway, cluster.Lane)...), hanging(true) },
	} {
		f, m := next()
		s.strike(f, m, 10)
		s.rest(3)
	}
}
