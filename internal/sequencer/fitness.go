package sequencer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/detector"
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
	trial    uint64    // the end of the log when a far quicker heir was first seen, or 0 while there is none
}

type heardFitness struct {
	protocol.Fitness
	at time.Time
}

// hangs says what has taken too long, or nothing. It waits for no other goroutine, since that may be the one that hangs.
func (s *sequencer) hangs() string {
	for _, work := range []struct {
		since int64
		what  string
	}{{s.progress.writer.since.Load(), "a write to its Raft log"}, {s.applier.pipeline.workingSince(), "applying one record"}} {
		if since := time.Duration(work.since); since != 0 && uptime()-since > hangsAfter {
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

// A condition is how well a sequencer works, by its last message and the table of health.
type condition struct {
	protocol.Fitness
	waited time.Duration
	known  bool // it has lately been heard
}

func (c condition) works() bool { return c.known && c.waited < hangsAfter }

// isSlowerThanMost compares a leader with the followers that work. Among many that are all slow, chance alone makes one far quicker.
// And unless most are quick, the next leader would wait for a slow quorum.
func isSlowerThanMost(own condition, followers []condition) bool {
	var working, quicker int
	for _, c := range followers {
		if c.works() {
			if working++; detector.ShouldYield(own.waited, c.waited) {
				quicker++
			}
		}
	}
	return 2*quicker > working
}

func (s *sequencer) followersConditions() (all []condition) {
	for _, id := range s.status.Members.Voters {
		if id != s.raft.ID {
			all = append(all, s.conditionOf(id))
		}
	}
	return all
}

func (s *sequencer) conditionOf(id uint64) condition {
	if id == s.raft.ID {
		return condition{s.fitness.own, s.env.Network.OwnWait(), true}
	}
	m, heard := s.member(id), s.fitness.peers[id]
	if m == nil || time.Since(heard.at) >= fitnessLasts {
		return condition{}
	}
	report, recent := m.Report() // from its replies to heartbeats
	return condition{heard.Fitness, report.Waited, recent}
}

// judgeFitness runs at each tick.
func (s *sequencer) judgeFitness() {
	f := &s.fitness
	f.own = protocol.Fitness{Full: s.ownLack() != "", Gateways: f.gateways()}
	trial := f.trial
	if f.heirs, f.trial = f.heirs[:0], 0; s.lead == nil {
		f.bestAt = time.Now()
		f.full.Store(nil)
		return
	}
	own, quorumHasRoom := s.conditionOf(s.raft.ID), s.judgeRoom()
	heirs, reach := s.bestHeirs(own)
	if reach <= own.Gateways {
		f.bestAt = time.Now()
	}
	if reach >= own.Gateways {
		f.heirs = heirs
	}
	var why string
	switch {
	case time.Since(f.handedAt) < handOverEvery:
	case !own.works():
		why = "its disk seems to hang"
	case own.Full && quorumHasRoom:
		why = s.ownLack()
	case time.Since(f.bestAt) > outreachedFor:
		why = fmt.Sprintf("%d gateways reach it, and %d another", own.Gateways, reach)
	case detector.IsSlow(own.waited) && isSlowerThanMost(own, s.followersConditions()):
		why = "its disk or its cores are far slower than another's"
		heirs = slices.DeleteFunc(slices.Clone(f.heirs), func(id uint64) bool {
			theirs := s.conditionOf(id).waited
			return detector.IsSlow(theirs) || !detector.ShouldYield(own.waited, theirs)
		})
		// A follower also seems quick while the records are still on their way to it. So it must first have saved them.
		if len(heirs) > 0 {
			f.trial = cmp.Or(trial, s.lastProposed())
		}
	}
	if why != "" && s.raft.ResignFor(func(heir consensus.Follower) bool { return slices.Contains(heirs, heir.ID) && heir.Match >= f.trial }) {
		s.env.Log.Warn("this sequencer hands over the lead", "why", why, "waited", own.waited)
		f.handedAt = time.Now()
	}
}

func (s *sequencer) lastProposed() uint64 {
	if rounds := s.lead.rounds; len(rounds) > 0 {
		return rounds[len(rounds)-1].end.Index
	}
	return s.status.Commit
}

// judgeRoom reports whether a quorum has room, and otherwise has this leader refuse new transactions.
// A sequencer without room goes on writing until it exits, so the log can spare it only while a quorum has room.
func (s *sequencer) judgeRoom() (quorumHasRoom bool) {
	var roomy int
	var cramped []string
	for _, id := range s.status.Members.Voters {
		if c := s.conditionOf(id); c.Full {
			cramped = append(cramped, s.nameOf(id))
		} else if c.works() {
			roomy++
		}
	}
	var full *string
	if quorumHasRoom = roomy > len(s.status.Members.Voters)/2; !quorumHasRoom && !s.fitness.own.Full && cramped != nil {
		full = new(fmt.Sprintf("no quorum of sequencers has room without %v", cramped))
	}
	s.fitness.full.Store(full)
	return quorumHasRoom
}

// bestHeirs returns, of the followers that could take over at once, those that the most gateways reach, and that number.
func (s *sequencer) bestHeirs(own condition) (heirs []uint64, reach int) {
	for _, heir := range s.raft.Followers() {
		theirs := s.conditionOf(heir.ID)
		isAbreast := heir.Voter && heir.Live && heir.Match+promoteWithin >= s.status.Commit
		wouldHandBack := theirs.Full && own.works() || detector.ShouldYield(theirs.waited, own.waited)
		switch {
		case !isAbreast || !theirs.works() || wouldHandBack:
		case theirs.Gateways > reach:
			heirs, reach = []uint64{heir.ID}, theirs.Gateways
		case theirs.Gateways == reach:
			heirs = append(heirs, heir.ID)
		}
	}
	return heirs, reach
}
