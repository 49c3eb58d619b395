package sequencer

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/consensus"
)

const (
	// hangsAfter is how long one write, or one task of the applier, may take before the sequencer counts as hung.
	hangsAfter = 3 * time.Second
	// fitnessLasts is how long a peer's word on its fitness holds. It comes with every message.
	fitnessLasts  = time.Second
	handOverEvery = time.Second
)

// A fitness is what a sequencer knows of how well it and the others can work.
//
// A leader that sends heartbeats keeps the lead, whatever else it fails to do. So it judges itself by its work,
// and hands over to one that is fitter. If none is, a change of leader would only add to the trouble.
type fitness struct {
	full atomic.Pointer[string] // why this node, if it leads, takes nothing new

	// These are the loop's.
	own      protocol.Fitness
	peers    map[uint64]heardFitness
	handedAt time.Time
}

type heardFitness struct {
	protocol.Fitness
	at time.Time
}

// hangs says what has taken too long, or nothing. It waits for no other goroutine, since that may be the one that hangs.
func (s *sequencer) hangs() string {
	for _, work := range []struct {
		since *atomic.Int64
		what  string
	}{{&s.progress.writingSince, "a write to its Raft log"}, {&s.progress.applyingSince, "applying one record"}} {
		if since := time.Duration(work.since.Load()); since != 0 && uptime()-since > hangsAfter {
			return fmt.Sprintf("its disk seems to hang: %s has taken %v so far", work.what, (uptime() - since).Round(time.Second))
		}
	}
	return ""
}

// full says why the log must not grow by new transactions or moves, or nothing.
func (s *sequencer) full() string {
	if why := s.fitness.full.Load(); why != nil {
		return *why
	}
	return s.ownLack()
}

// ownLack says why this sequencer has no room for more of the log, or nothing.
func (s *sequencer) ownLack() string {
	if !s.applier.takesRecords() {
		return "it can't save a snapshot, and holds as much of the Raft log in memory as it may"
	}
	return s.applier.relay.Full()
}

// judgeFitness runs at each tick.
func (s *sequencer) judgeFitness() {
	f := &s.fitness
	f.own = protocol.Fitness{Hangs: s.hangs() != "", Full: s.ownLack() != ""}
	var full *string
	defer func() { f.full.Store(full) }()
	if s.lead == nil {
		return
	}
	heard := func(id uint64) (protocol.Fitness, bool) {
		if id == s.raft.ID {
			return f.own, true
		}
		return f.peers[id].Fitness, time.Since(f.peers[id].at) < fitnessLasts
	}
	// A sequencer without room goes on writing until it exits. The log can spare it only while a quorum has room.
	var roomy int
	var cramped []string
	for _, id := range s.status.Members.Voters {
		if fit, ok := heard(id); ok && fit.Full {
			cramped = append(cramped, s.nameOf(id))
		} else if ok && !fit.Hangs {
			roomy++
		}
	}
	quorumHasRoom := roomy > len(s.status.Members.Voters)/2
	if !quorumHasRoom && !f.own.Full && cramped != nil {
		full = new(fmt.Sprintf("no quorum of sequencers has room without %v", cramped))
	}
	if (f.own.Hangs || f.own.Full && quorumHasRoom) && time.Since(f.handedAt) > handOverEvery {
		fitter := func(heir consensus.Follower) bool {
			fit, ok := heard(heir.ID)
			return ok && !fit.Hangs && (f.own.Hangs || !fit.Full)
		}
		if s.raft.ResignFor(fitter) {
			s.env.Log.Warn("this sequencer hands over the lead", "why", cmp.Or(s.hangs(), s.ownLack()))
			f.handedAt = time.Now()
		}
	}
}
