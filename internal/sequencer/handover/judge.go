// Package handover decides when a leader gives the lead to another sequencer: when it hangs, has no room, is reached by
// fewer gateways, is far slower than the others, or loses far more of its time.
// A wrong decision costs one change of leader, and never a record.
package handover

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
	"weft.dev/weft/internal/sequencer/raftloop"
)

const (
	// HangsAfter is how long one write, or one task of the applier, may take before the sequencer counts as hung.
	HangsAfter = 3 * time.Second
	// fitnessLasts is how long a peer's word on its fitness holds. It comes with every message.
	fitnessLasts  = time.Second
	handOverEvery = time.Second
	// outreachedFor is how long another must have been reached by more gateways, which come and go, before it gets the lead.
	outreachedFor = time.Second
)

// A Judge keeps what a sequencer knows of how well it and the others can work.
//
// A leader that sends heartbeats keeps the lead, whatever else it fails to do. So it judges itself by its work,
// and hands over to one that is fitter. If none is, a change of leader would only add to the trouble.
type Judge struct {
	*raftloop.Loop
	ownLack      func() string
	lastProposed func() uint64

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
	loss     lossWatch
}

type heardFitness struct {
	protocol.Fitness
	at time.Time
}

// New adds the handlers that a Judge needs. ownLack says why this sequencer has no room for more of the log, or nothing.
// lastProposed returns the index of its last record, and is called on the loop while it leads.
func New(loop *raftloop.Loop, ownLack func() string, lastProposed func() uint64) *Judge {
	j := &Judge{Loop: loop, ownLack: ownLack, lastProposed: lastProposed, hailedAt: map[string]time.Time{}, peers: map[uint64]heardFitness{}}
	j.serveHails()
	j.serveLinks()
	return j
}

// Own is what this sequencer tells the others with each message. It runs on the loop.
func (j *Judge) Own() protocol.Fitness { return j.own }

// Hear takes what another has told. It runs on the loop.
func (j *Judge) Hear(from uint64, theirs protocol.Fitness) {
	j.peers[from] = heardFitness{theirs, time.Now()}
}

// QuorumLack says which followers' lack of room makes this leader take nothing new, or nothing.
func (j *Judge) QuorumLack() string {
	if why := j.full.Load(); why != nil {
		return *why
	}
	return ""
}

func (j *Judge) serveHails() {
	protocol.Hail.HandleInline(j.Env.Server, func(ctx context.Context, hail *protocol.HailRequest, reply func(*protocol.None, error)) {
		if hail.Answered {
			j.mu.Lock()
			j.hailedAt[rpc.CallerName(ctx)] = time.Now()
			j.mu.Unlock()
		}
		reply(&protocol.None{}, nil)
	})
}

func (j *Judge) gateways() int {
	j.mu.Lock()
	defer j.mu.Unlock()
	maps.DeleteFunc(j.hailedAt, func(_ string, at time.Time) bool { return time.Since(at) > peers.HailLasts })
	return len(j.hailedAt)
}

// A condition is how well a sequencer works, by its last message and the table of health.
type condition struct {
	protocol.Fitness
	waited time.Duration
	lost   detector.Loss
	known  bool // it has lately been heard
}

func (c condition) works() bool { return c.known && c.waited < HangsAfter }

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

func (j *Judge) followersConditions() (all []condition) {
	for _, id := range j.Status.Members.Voters {
		if id != j.Raft.ID {
			all = append(all, j.conditionOf(id))
		}
	}
	return all
}

func (j *Judge) conditionOf(id uint64) condition {
	if id == j.Raft.ID {
		return condition{j.own, j.Env.Network.OwnWait(), j.Env.Server.Report().Lost, true}
	}
	m, heard := j.Member(id), j.peers[id]
	if m == nil || time.Since(heard.at) >= fitnessLasts {
		return condition{}
	}
	report, recent := m.Report() // from its replies to heartbeats
	return condition{heard.Fitness, report.Waited, report.Lost, recent}
}

func (j *Judge) isSlow(id uint64) bool { return detector.IsSlow(j.conditionOf(id).waited) }

func (j *Judge) lossOf(id uint64) detector.Loss { return j.conditionOf(id).lost }

// Tick runs on the loop, and may make Raft resign.
func (j *Judge) Tick(leads bool) {
	j.own = protocol.Fitness{Full: j.ownLack() != "", Gateways: j.gateways()}
	trial := j.trial
	if j.heirs, j.trial = j.heirs[:0], 0; !leads {
		j.bestAt = time.Now()
		j.full.Store(nil)
		j.loss.since = nil
		return
	}
	own, quorumHasRoom := j.conditionOf(j.Raft.ID), j.judgeRoom()
	heirs, reach := j.bestHeirs(own)
	if reach <= own.Gateways {
		j.bestAt = time.Now()
	}
	if reach >= own.Gateways {
		j.heirs = heirs
	}
	luckier := j.loss.heir(time.Now(), own.lost, slices.DeleteFunc(slices.Clone(j.heirs), j.isSlow), j.lossOf)
	var why string
	var isForLoss bool
	switch {
	case time.Since(j.handedAt) < handOverEvery:
	case !own.works():
		why = "its disk seems to hang"
	case own.Full && quorumHasRoom:
		why = j.ownLack()
	case time.Since(j.bestAt) > outreachedFor:
		why = fmt.Sprintf("%d gateways reach it, and %d another", own.Gateways, reach)
	case detector.IsSlow(own.waited) && isSlowerThanMost(own, j.followersConditions()):
		why = "its disk or its cores are far slower than another's"
		heirs = slices.DeleteFunc(slices.Clone(j.heirs), func(id uint64) bool {
			return j.isSlow(id) || !detector.ShouldYield(own.waited, j.conditionOf(id).waited)
		})
		// A follower also seems quick while the records are still on their way to it. So it must first have saved them.
		if len(heirs) > 0 {
			j.trial = cmp.Or(trial, j.lastProposed())
		}
	case luckier != 0:
		why, heirs, isForLoss = fmt.Sprintf("its machine loses %d%% of its time, and another's %d%%", own.lost, j.lossOf(luckier)), []uint64{luckier}, true
	}
	isFit := func(heir consensus.Follower) bool {
		return slices.Contains(heirs, heir.ID) && heir.Match >= j.trial && !isOutdone(heir.ID, heirs, j.lossOf)
	}
	if why != "" && j.Raft.ResignFor(isFit) {
		j.Env.Log.Warn("this sequencer hands over the lead", "why", why, "waited", own.waited)
		if j.handedAt = time.Now(); isForLoss {
			j.loss.handedAt = j.handedAt
		}
	}
}

// judgeRoom reports whether a quorum has room, and otherwise has this leader refuse new transactions.
// A sequencer without room goes on writing until it exits, so the log can spare it only while a quorum has room.
func (j *Judge) judgeRoom() (quorumHasRoom bool) {
	var roomy int
	var cramped []string
	for _, id := range j.Status.Members.Voters {
		if c := j.conditionOf(id); c.Full {
			cramped = append(cramped, j.NameOf(id))
		} else if c.works() {
			roomy++
		}
	}
	var full *string
	if quorumHasRoom = roomy > len(j.Status.Members.Voters)/2; !quorumHasRoom && !j.own.Full && cramped != nil {
		full = new(fmt.Sprintf("no quorum of sequencers has room without %v", cramped))
	}
	j.full.Store(full)
	return quorumHasRoom
}

// bestHeirs returns, of the followers that could take over at once, those that the most gateways reach, and that number.
func (j *Judge) bestHeirs(own condition) (heirs []uint64, reach int) {
	for _, heir := range j.Raft.Followers() {
		theirs := j.conditionOf(heir.ID)
		isAbreast := heir.Voter && heir.Live && heir.Match+raftloop.AbreastWithin >= j.Status.Commit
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
