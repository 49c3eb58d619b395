// Package runner lets one replica of a group, the runner, run the group's entries for all. A Rota says which replica that is,
// and an Outbox holds the results that the others may store without running their entries. Both are step functions.
//
// The role affects only cost. Any number of replicas may take themselves for the runner, and each can run any entry.
package runner

import (
	"cmp"
	"slices"
	"time"
)

const (
	// In each round, every replica but the usual runner has the role for one turn. So each is known to be able, and has the code at hand.
	round = 5 * time.Minute
	turn  = 3 * time.Second

	// A replica that has lagged as the runner is the last choice for laggingFor.
	laggingFor = 10 * time.Second
	// A replica whose results have differed from this one's is not followed for distrustFor. The audit's vote takes less.
	distrustFor = 30 * time.Second

	soonestProbe = 50 * time.Millisecond
	latestProbe  = 2 * time.Second
)

// InTurn returns the replicas in their order of preference at a time. The usual runner is the first of those given.
// If replicas' clocks differ, two of them run the entries for the length of a turn.
func InTurn(replicas []string, wall time.Duration) []string {
	if i := 1 + int(wall%round/turn); i < len(replicas) {
		return slices.Concat(replicas[i:i+1], replicas[:i], replicas[i+1:])
	}
	return replicas
}

// A Rota is one replica's choice of a runner: the first, in an order that all share, that is itself or has shown that it is running.
// So a replica never stops running for the sake of another that has yet to begin.
//
// Its driver calls Choose before each request for results or entries. It reports how each
// request to a runner, and each probe, has ended, with Served or Failed. Time must not go back.
type Rota struct {
	self     string
	replicas map[string]*standing
}

// A standing is what is known of one replica as a runner.
type standing struct {
	running                     bool // it has answered the last request or probe
	probing                     bool
	probeAt, pause              time.Duration
	laggingUntil, distrustUntil time.Duration
}

// NewRota returns the rota of the named replica.
func NewRota(self string) *Rota { return &Rota{self: self, replicas: map[string]*standing{}} }

func (r *Rota) of(name string) *standing {
	if r.replicas[name] == nil {
		r.replicas[name] = new(standing)
	}
	return r.replicas[name]
}

// Choose returns the runner, which may be this replica, and those to ask whether they are running.
func (r *Rota) Choose(now time.Duration, preferred []string) (runner string, probes []string) {
	lags := func(name string) int { return int(min(max(r.of(name).laggingUntil-now, 0), 1)) }
	preferred = slices.Clone(preferred)
	slices.SortStableFunc(preferred, func(a, b string) int { return cmp.Compare(lags(a), lags(b)) })
	for _, name := range preferred {
		switch s := r.of(name); {
		case runner != "": // what it has said will be out of date when it is next wanted
			s.running, s.pause = false, 0
		case now < s.distrustUntil:
		case name == r.self || s.running:
			runner = name
		case !s.probing && now >= s.probeAt:
			s.probing, probes = true, append(probes, name)
		}
	}
	return cmp.Or(runner, r.self), probes
}

// Served notes that a replica has answered as the runner.
func (r *Rota) Served(name string) {
	s := r.of(name)
	s.running, s.probing, s.pause = true, false, 0
}

// Failed notes that a replica has refused, or has not answered in time.
func (r *Rota) Failed(now time.Duration, name string) {
	s := r.of(name)
	s.running, s.probing, s.pause = false, false, min(max(2*s.pause, soonestProbe), latestProbe)
	s.probeAt = now + s.pause
}

// Lags notes that a runner, which may be this replica, has fallen behind the log. If all have, the usual
// order holds again: under an overload, a second runner would only add to the load.
func (r *Rota) Lags(now time.Duration, name string) { r.of(name).laggingUntil = now + laggingFor }

// IsLagging reports whether this replica has lately lagged.
func (r *Rota) IsLagging(now time.Duration) bool { return now < r.of(r.self).laggingUntil }

// Distrust notes that a runner's results could not be read.
func (r *Rota) Distrust(now time.Duration, name string) { r.of(name).distrustUntil = now + distrustFor }
