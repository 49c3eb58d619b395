package sequencer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer/consensus"
)

const (
	// hangsAfter is how long one write, or one task of the applier, may take before the sequencer counts as hung.
	hangsAfter = 3 * time.Second
	// fitnessLasts is how long a peer's word on its fitness holds. It comes with every message.
	fitnessLasts  = time.Second
	handOverEvery = time.Second
	// outreachedFor is how long another must have been reached by more gateways, which come and go, before it gets the lead.
	outreachedFor = time.Second
)

// A fitness is what a sequencer knows of how well it and the others can work.
//
// A leader that sends heartbeats keeps the lead, whatever else it fails to do. So it judges itself by its work,
// and hands over to one that is fitter. If none is, a change of leader would only add to the trouble.
type fitness struct {
	full atomic.Pointer[string] // why this node, if it leads, takes nothing new

	mu       sync.Mutex
	hailedAt map[string]time.Time // by each gateway that hears this node

	// These are the loop's.
	own      protocol.Fitness
	peers    map[uint64]heardFitness
	handedAt time.Time
	bestAt   time.Time // when no possible heir was last reached by more gateways
	heirs    []uint64  // if this node leads, those that could take over and would not hand straight back
	slowAt   time.Time // when it last handed over because its links were slow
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

func (s *sequencer) serveHails() {
	f := &s.fitness
	f.hailedAt = map[string]time.Time{}
	protocol.Hail.HandleInline(s.env.Server, func(ctx context.Context, hail *protocol.HailRequest, reply func(*protocol.None, error)) {
		if hail.Answered {
			f.mu.Lock()
			f.hailedAt[rpc.CallerName(ctx)] = time.Now()
			f.mu.Unlock()
		}
		reply(&protocol.None{}, nil)
	})
}

func (f *fitness) gateways() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.hailedAt, func(_ string, at time.Time) bool { return time.Since(at) > peers.HailLasts })
	return len(f.hailedAt)
}

// full says why the log must not grow by new transactions or moves, or nothing.
func (s *sequencer) full() string {
	if why := s.fitness.full.Load(); why != nil {
		return *why
	}
	if s.applier.swamped.Load() {
		return "the sequencers hold as many unfinished transactions as they may"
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
	f.own = protocol.Fitness{Hangs: s.hangs() != "", Full: s.ownLack() != "", Gateways: f.gateways()}
	var full *string
	defer func() { f.full.Store(full) }()
	if f.heirs = f.heirs[:0]; s.lead == nil {
		f.bestAt = time.Now()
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
	fit := func(heir consensus.Follower) bool {
		theirs, ok := heard(heir.ID)
		return ok && !theirs.Hangs && (f.own.Hangs || !theirs.Full)
	}
	// Of those that could take over at once, only the ones that most gateways reach should.
	reach := func(heir consensus.Follower) int {
		if !heir.Voter || !heir.Live || !fit(heir) || heir.Match+promoteWithin < s.status.Commit {
			return 0
		}
		return f.peers[heir.ID].Gateways
	}
	best := 0
	for _, heir := range s.raft.Followers() {
		best = max(best, reach(heir))
	}
	if best <= f.own.Gateways {
		f.bestAt = time.Now()
	}
	for _, heir := range s.raft.Followers() {
		if best >= f.own.Gateways && fit(heir) && reach(heir) == best {
			f.heirs = append(f.heirs, heir.ID)
		}
	}
	var why string
	switch {
	case time.Since(f.handedAt) < handOverEvery:
	case f.own.Hangs || f.own.Full && quorumHasRoom:
		why = cmp.Or(s.hangs(), s.ownLack())
	case time.Since(f.bestAt) > outreachedFor:
		why = fmt.Sprintf("%d gateways reach it, and %d another", f.own.Gateways, best)
	}
	if why != "" && s.raft.ResignFor(func(heir consensus.Follower) bool { return fit(heir) && reach(heir) == best }) {
		s.env.Log.Warn("this sequencer hands over the lead", "why", why)
		f.handedAt = time.Now()
	}
}
