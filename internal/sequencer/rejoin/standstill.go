// Package rejoin keeps a sequencer that has restarted, perhaps on an old or empty disk, from contradicting what was saved.
// Package consensus compares it with the other sequencers. This package brings in all other evidence: the machine's memory,
// the nodes that have followed the log, and the operator. It keeps these invariants:
//
//   - A log is founded only with the founding token, and never while a node is heard to follow another: Standstill.MayBegin.
//   - If a majority may have forgotten the log's end, a leader takes no calls before it has examined the others' proofs: Standstill.InDoubt.
//   - A leader answers no caller that has seen a batch which its log may lack: Examiner.Vet.
//   - A Loss that is proven outlasts restarts, and ends only when the log has that batch: Notebook.
//   - Raft sends and writes nothing before the machine's memory has the promises that it makes: RaftMemo.Output.
//   - Raft takes no message from a sequencer of another log: Strangers.SharesLog.
package rejoin

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/raftlog"
	"weft.dev/weft/internal/sequencer/raftloop"
)

const (
	// canvassTime bounds the wait for nodes that neither answer nor refuse the connection. They show their proofs when they can.
	canvassTime = time.Second
	// ListenTime is how long a sequencer leaves, after its start, for sequencers that it does not know of to call it.
	ListenTime = 300 * time.Millisecond
	// A sequencer that has had no leader for strandedAfter is not about to begin a term among those that it knows.
	strandedAfter = 3 * time.Second
)

// A Standstill decides when the log may start while no running leader vouches for it. Its methods run on the loop, except for
// HasGrown, LearnInSurvey and GiveUp.
//
// Sequencers that have all gone back agree with each other, so then they canvass the other nodes, twice. Before the survey
// ends, a sequencer asks for a newer list of nodes: one that is outvoted must not begin a term among those that it remembers.
// And before a leader takes calls, it compares everybody's proof with its log.
type Standstill struct {
	*raftloop.Loop
	log       *raftlog.Log
	notes     *Notebook
	proofMemo *ProofMemo

	startedAt time.Time
	rebooted  bool      // no survey has ended since the machine started, so its memo says nothing of the disk
	aloneFor  string    // why the survey of a lone voter may not end, for the operator
	ledAt     time.Time // when this one last had a leader, or had not yet recovered
	learning  int       // rosters that are being saved
	asking    bool
	askedAt   time.Time // when the last canvass for the survey ended
	follower  string    // a node that then knew a log's name
	waitsFor  string    // why the survey may not end, for the operator

	// Records are lost only if a majority restarts before the log has grown again. These are the ones that have.
	restarted map[uint64]bool
	givenUp   map[string]bool // the nodes that the operator has said not to wait for, until then
	grown     atomic.Bool     // the log has grown in this life. The writer reads this too
	lives     map[uint64]uint64
}

// NewStandstill returns that of a sequencer that has just started.
func NewStandstill(loop *raftloop.Loop, log *raftlog.Log, notes *Notebook, proofMemo *ProofMemo) *Standstill {
	return &Standstill{
		Loop: loop, log: log, notes: notes, proofMemo: proofMemo,
		startedAt: time.Now(), ledAt: time.Now(), restarted: map[uint64]bool{raftloop.IDOf(loop.Env.Self.Name): true},
		givenUp: map[string]bool{}, lives: map[uint64]uint64{},
	}
}

// Tick comes before Raft's.
func (s *Standstill) Tick() {
	if !s.Status.Recovered {
		if s.Raft.Seeds = s.Seeds(); len(s.Raft.Seeds) > 1 {
			s.endLoneWait()
		}
	}
	if !s.Status.Recovered || s.Status.Leader != 0 {
		s.ledAt = time.Now()
	}
}

// NoteRecovered is for when Raft's survey has ended.
func (s *Standstill) NoteRecovered() {
	s.rebooted = false
	s.endLoneWait()
}

// WaitsFor tells the operator why no log is founded, or nothing.
func (s *Standstill) WaitsFor() string { return s.waitsFor }

// AloneFor tells the operator why the only voter does not lead, or nothing.
func (s *Standstill) AloneFor() string { return s.aloneFor }

// HasGrown reports whether the log has grown since this process started.
func (s *Standstill) HasGrown() bool { return s.grown.Load() }

// MayBegin is consensus.Config.MayBegin.
func (s *Standstill) MayBegin(founding bool) bool {
	switch s.waitsFor = ""; {
	case founding && !s.notes.Read().MayFound:
		s.waitsFor = "no sequencer that this one knows has a log, and it may not found one. If the network has other sequencers, " +
			"it needs the present cluster file; see \"When sequencers wait\" in docs/nodes.md"
	case founding && s.follower != "":
		s.waitsFor = fmt.Sprintf("no sequencer that this one knows has a log, but %s follows one, so none is founded; see \"When sequencers wait\" in docs/nodes.md", s.follower)
	}
	if !s.asking && (s.askedAt.IsZero() || s.waitsFor != "" && time.Since(s.askedAt) > canvassTime) {
		s.asking = true
		go s.canvassForSurvey()
	}
	hasListened := s.learning == 0 && !s.askedAt.IsZero() && (founding || time.Since(s.startedAt) > ListenTime)
	return s.waitsFor == "" && hasListened && (founding || s.mayLeadAlone())
}

func (s *Standstill) canvassForSurvey() {
	var follower string
	doubted := map[uint64]bool{} // logs, so that the sequencers are asked about each only once
	for _, a := range Canvass(s.Loop, s.Env.Network.Members()) {
		if a.Proof.Log != 0 {
			follower = a.From.Name
		}
		hasSay := a.From.Role != cluster.Gateway && a.From.Role != cluster.Lane // those that clients reach have none in who is a member
		if hasSay && a.Roster != nil && a.Roster.Revision() > s.Env.Network.Revision() && !doubted[a.Roster.Log] {
			if doubted[a.Roster.Log] = !s.Env.Believes(s.Ctx, a.Roster); doubted[a.Roster.Log] {
				continue
			}
			s.learn(a.Roster)
		}
	}
	s.Post(func() {
		s.asking, s.askedAt, s.follower = false, time.Now(), follower
		s.Raft.Seeds = s.Seeds()
	})
}

func (s *Standstill) learn(r *protocol.Roster) {
	if r != nil && s.Ctx.Err() == nil {
		r.Log = 0 // a sequencer takes that from its own log alone
		if err := s.Env.Learn(r); err != nil {
			s.Env.Stop(err)
		}
	}
}

// LearnInSurvey takes a roster unless the node may just be winning an election. The survey does not end meanwhile.
func (s *Standstill) LearnInSurvey(r *protocol.Roster) {
	surveying, err := raftloop.Call(s.Ctx, s.Loop, func() (*bool, error) {
		s.learning++
		return new(!s.Raft.Status().Recovered || s.isStranded()), nil
	})
	if err == nil && *surveying {
		s.learn(r)
	}
	s.Post(func() { s.learning, s.Raft.Seeds = s.learning-1, s.Seeds() })
}

// isStranded reports whether the sequencers that this one knows may all have been replaced while it was cut off.
func (s *Standstill) isStranded() bool {
	return s.Status.Leader == 0 && time.Since(s.ledAt) > strandedAfter
}

// InDoubt reports whether a majority may have forgotten the end of the log.
// A process that has not seen the log grow can't rule that out: it knows nothing of the restarts before its own.
func (s *Standstill) InDoubt() bool { return !s.grown.Load() || s.mostHaveRestarted() }

func (s *Standstill) mostHaveRestarted() bool {
	voters, restarted := s.Status.Members.Voters, 0
	for _, id := range voters {
		if s.restarted[id] {
			restarted++
		}
	}
	return restarted > len(voters)/2
}

// NoteSurvey learns of a peer's restart, and reports whether a leader must canvass again because of it.
func (s *Standstill) NoteSurvey(peer uint64, survey *protocol.Survey) (mustCanvass bool) {
	if survey == nil || survey.Recovered || s.lives[peer] == survey.Life {
		return false
	}
	s.lives[peer], s.restarted[peer] = survey.Life, true
	return s.mostHaveRestarted()
}

// NoteGrowth ends the doubt with a proposal of the present leader, which makes none before it has canvassed.
func (s *Standstill) NoteGrowth(r *consensus.Record) {
	if r.Kind == consensus.Proposed && len(r.Data) > 0 && r.Term == s.Status.Term && s.Status.Leader != 0 && s.Status.Recovered {
		clear(s.restarted)
		clear(s.givenUp)
		s.proofMemo.sawGrowth.Store(true)
		s.grown.Store(true)
	}
}

// GiveUp handles the operator's word that some nodes are gone for good.
func (s *Standstill) GiveUp(ctx context.Context, request *protocol.GiveUpRequest) (*protocol.None, error) {
	if slices.Contains(request.Names, s.Env.Self.Name) {
		return nil, rpc.Errorf(rpc.Invalid, "%s is running", s.Env.Self.Name)
	}
	var ids []uint64
	for _, name := range request.Names {
		if m := s.Env.Network.Member(name); m == nil || !KeepsData(m) {
			ids = append(ids, raftloop.IDOf(name))
		}
	}
	return raftloop.Call(ctx, s.Loop, func() (*protocol.None, error) {
		if err := s.Raft.GiveUp(ids); err != nil && ids != nil {
			return nil, rpc.Errorf(rpc.Invalid, "%v", err)
		}
		for _, name := range request.Names {
			s.givenUp[name] = true
		}
		if !s.Status.Recovered || s.InDoubt() {
			s.Env.Log.Warn("the operator has given up on some nodes, so this one does not wait for them", "names", request.Names)
		}
		return new(protocol.None), nil
	})
}
