package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/lab/fault"
	"weft.dev/weft/lab/testnet"
)

// These scripts are the events that once fed themselves at full load. Add -workload peak and -rate for such a load.
// They are judged by the usual generous bounds: lab/shocks times them.

// zoneOf returns all the nodes of a node's zone.
func (s *stage) zoneOf(name string) []string {
	zone := must(s.network.File.Node(name)).Zone
	return s.names(func(n cluster.Node) bool { return n.Zone == zone })
}

func surge(s *stage) {
	s.during(Fault{What: "a flood of the burner", Class: flood, Flooded: s.burner}, func() { s.flood(200, floodRounds, 20*time.Second) })
	s.rest(5)
}

func pauses(s *stage) {
	s.strike(s.down(s.homes[s.pool]), paused, 10)
	s.rest(8)
	s.strike(minor(s.some(1, s.role(cluster.Gateway))...), paused, 3)
	s.rest(5)
}

func coldStart(s *stage) {
	s.strike(s.everything(), killed, 1)
	s.rest(8)
}

// lostZone cuts off the leader's zone, and then the lane's. The other zones must stay ready while each catches up.
func lostZone(s *stage) {
	for _, holder := range []func() []string{s.leader, s.lane} {
		zone := s.zoneOf(holder()[0])
		survivors := s.do(launch.Status, without(s.names(nil), zone...)...)
		together(
			func() { s.strike(minor(zone...), cutOff, 20) },
			func() {
				s.rest(20)
				s.keepOn(8, func() {
					for _, p := range survivors {
						why := testnet.WhyNotReady(p.Ops)
						s.record.note("L1", why == "", "as a zone returned, %s was not ready: %s", p.Name, why)
					}
					s.rest(0.5)
				})
			},
		)
	}
}

func starved(period time.Duration) mishap {
	return mishap{what: fmt.Sprint("given a twentieth of each ", period), silent: true, do: func(s *stage, names []string, d time.Duration) {
		for _, p := range s.do(launch.Status, names...) {
			defer testnet.Starve(p.PID, period)()
		}
		s.wait(d)
	}}
}

var halved = mishap{what: "stopped for 15 ms in every 30", silent: true, do: func(s *stage, names []string, d time.Duration) {
	for _, p := range s.do(launch.Status, names...) {
		defer testnet.Freeze(p.PID, 15*time.Millisecond, 30*time.Millisecond)()
	}
	s.wait(d)
}}

// halvedLeader has stops that are too short to count as freezes.
func halvedLeader(s *stage) {
	victim := s.leader()[0]
	together(
		func() { s.strike(minor(victim), halved, 10) },
		func() {
			s.wait(anyBound)
			s.record.note("L1", s.leader()[0] != victim, "%s leads, though it is %s", victim, halved.what)
		},
	)
	s.rest(2)
}

var slowSyncs = mishap{what: "syncs take 400 ms", silent: true, do: func(s *stage, names []string, d time.Duration) {
	s.board.Set(names, func(c *fault.Condition) { c.SyncsTake = 400 * time.Millisecond })
	s.wait(d)
	s.board.Set(names, func(c *fault.Condition) { c.SyncsTake = 0 })
}}

// slowHosts starves one replica of the pool's group, and then all three. It takes a -workload to bring the gateways' brakes on.
func slowHosts(s *stage) {
	g := s.homes[s.pool]
	s.strike(minor(s.group(g)[0]), starved(20*time.Millisecond), 8)
	s.rest(3)
	s.strike(s.down(g), starved(20*time.Millisecond), 12)
	s.rest(8)
	s.countBraked()
}

// braked starves all hosts of the burner's group, while a client sends it more than they can then run.
func braked(s *stage) {
	together(
		func() { s.strike(s.down(s.homes[s.burner]), starved(20*time.Millisecond), 12) },
		func() {
			s.during(Fault{What: "a flood of the burner", Class: flood, Flooded: s.burner}, func() { s.flood(60, floodRounds, 10*time.Second) })
		},
	)
	s.rest(3)
	if s.countBraked() == 0 {
		s.check(errors.New("no gateway's brake held anything back"))
	}
}

func (s *stage) countBraked() (total int) {
	for _, p := range s.do(launch.Status, s.role(cluster.Gateway)...) {
		total += metric(p, "weft_gateway_brakes_total")
	}
	s.record.count("transactions held back for slow hosts", total)
	return total
}

// forwarding starves a gateway, so that it passes its sends on. Meanwhile the others fail, one at a time.
func forwarding(s *stage) {
	victim := s.some(1, s.role(cluster.Gateway))
	together(
		func() { s.strike(minor(victim...), fitful(paused, 60*time.Millisecond, 30*time.Millisecond), 17) },
		func() {
			for _, m := range []mishap{paused, killed, cutOff} {
				s.rest(3)
				s.strike(minor(s.some(1, without(s.role(cluster.Gateway), victim...))...), m, 2)
			}
		},
	)
	p := s.do(launch.Status, victim...)[0]
	s.record.count("sends forwarded", metric(p, "weft_gateway_forwarded_total"))
	s.record.count("sends taken back", metric(p, "weft_gateway_taken_back_total"))
}

// sickMachines is bug 244.
func sickMachines(s *stage) {
	operator := s.dial()
	defer operator.Close()
	coarse, fine := starved(100*time.Millisecond), starved(20*time.Millisecond)
	for i, m := range []mishap{coarse, pick(s.r, []mishap{coarse, fine}), fine, slowSyncs} {
		holder := []func() []string{s.leader, s.lane, s.leader, s.leader}[i]
		victim := holder()[0]
		together(
			func() { s.strike(minor(victim), m, 8) },
			func() {
				s.wait(anyBound)
				s.record.note("L1", holder()[0] != victim, "%s keeps its role: %s", victim, m.what)
				problems := fmt.Sprint(health.NewMonitor(operator).Look().Problems)
				s.record.note("L1", strings.Contains(problems, victim+" is slow"), "the status does not name %s: %s", victim, problems)
			},
		)
		s.rest(3)
	}
}

// freezes stops the leader's machine for 60 ms in every 300, then the lane's, and then those of all sequencers alike.
func freezes(s *stage) {
	freezing := fitful(paused, 60*time.Millisecond, 240*time.Millisecond)
	for _, holder := range []func() []string{s.leader, s.lane} {
		victim := holder()[0]
		together(
			func() { s.strike(minor(victim), freezing, 10) },
			func() {
				s.wait(anyBound)
				s.keepOn(4, func() {
					s.record.note("L1", holder()[0] != victim, "%s has its role, though it is %s", victim, freezing.what)
					s.rest(0.2)
				})
			},
		)
		s.rest(3)
	}
	leader := s.leader()[0]
	together(
		func() { s.strike(minor(s.role(cluster.Sequencer)...), freezing, 10) },
		func() {
			s.keepOn(9, func() {
				s.record.note("L1", s.leader()[0] == leader, "%s has lost the lead, though all sequencers freeze alike", leader)
				s.rest(0.2)
			})
		},
	)
	s.rest(3)
}
