package main

import (
	"math/rand/v2"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
)

func withForerunners(shape func(*rand.Rand) cluster.Shape) func(*rand.Rand) cluster.Shape {
	return func(r *rand.Rand) cluster.Shape {
		s := shape(r)
		s.Forerunners = 3
		return s
	}
}

// forerunnerFaults strikes one forerunner, then two and then all. The network must bear each of these, since they decide nothing.
func forerunnerFaults(s *stage) {
	all := s.role(cluster.Forerunner)
	for _, next := range []struct {
		nodes []string
		mishap
	}{
		{s.some(1, all), killed}, {s.some(1, all), paused}, {s.some(1, all), fitful(paused, 60*time.Millisecond, 240*time.Millisecond)},
		{s.some(1, all), s.cutFrom("the log", cluster.Sequencer, cluster.Relay)}, {s.role(cluster.Relay), paused},
		{s.some(2, all), pick(s.r, []mishap{killed, paused})}, {all, paused}, {all, wiped},
	} {
		s.strike(minor(next.nodes...), next.mishap, 4)
		s.expectForerunnersAtWork()
	}
}

// expectForerunnersAtWork waits until each has run more entries.
func (s *stage) expectForerunnersAtWork() {
	const ran, wanted = "weft_forerunner_runs_total", 50
	deadline := time.Now().Add(patience)
	for _, p := range s.do(launch.Status, s.role(cluster.Forerunner)...) {
		before, more := metric(p, ran), 0
		for ; more < wanted && time.Now().Before(deadline) && s.ctx.Err() == nil; more = metric(p, ran) - before {
			s.rest(0.2)
		}
		s.record.note("L6", more >= wanted || s.ctx.Err() != nil, "in %v after its fault, %s has run only %d entries", patience, p.Name, more)
	}
}
