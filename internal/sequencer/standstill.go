package sequencer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	machine "weft.dev/weft/internal/platform/uptime"
	"weft.dev/weft/internal/sequencer/consensus"
)

const (
	// canvassTime bounds the wait for nodes that neither answer nor refuse the connection. They show their proofs when they can.
	canvassTime = time.Second
	// listenTime is how long a sequencer leaves, after its start, for sequencers that it does not know of to call it.
	listenTime = 300 * time.Millisecond
	// A sequencer that has had no leader for strandedAfter is not about to begin a term among those that it knows.
	strandedAfter = 3 * time.Second
)

// A standstill is the loop's state for starting the log when no running leader vouches for it.
//
// Sequencers that have all gone back agree with each other, so then they canvass the other nodes, twice. Before the survey
// ends, a sequencer asks for a newer list of nodes: one that is outvoted must not begin a term among those that it remembers.
// And before a leader takes calls, it compares everybody's proof with its log.
type standstill struct {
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
	toldAt    map[uint64]time.Time // when each peer was last told of the roster
}

func (s *sequencer) beginStandstill() {
	s.standstill = standstill{
		startedAt: time.Now(), ledAt: time.Now(), restarted: map[uint64]bool{idOf(s.env.Self.Name): true},
		givenUp: map[string]bool{}, lives: map[uint64]uint64{}, toldAt: map[uint64]time.Time{},
	}
}

func (s *sequencer) seeds() (ids []uint64) {
	for _, m := range s.env.Network.WithRole(cluster.Sequencer) {
		ids = append(ids, idOf(m.Name))
	}
	return ids
}

// mayBegin is consensus.Config.MayBegin.
func (s *sequencer) mayBegin(founding bool) bool {
	st := &s.standstill
	switch st.waitsFor = ""; {
	case founding && !s.notes.read().MayFound:
		st.waitsFor = "no sequencer that this one knows has a log, and it may not found one. If the network has other sequencers, " +
			"it needs the present cluster file; see \"When sequencers wait\" in docs/nodes.md"
	case founding && st.follower != "":
		st.waitsFor = fmt.Sprintf("no sequencer that this one knows has a log, but %s follows one, so none is founded; see \"When sequencers wait\" in docs/nodes.md", st.follower)
	}
	if !st.asking && (st.askedAt.IsZero() || st.waitsFor != "" && time.Since(st.askedAt) > canvassTime) {
		st.asking = true
		go s.canvassForSurvey()
	}
	hasListened := st.learning == 0 && !st.askedAt.IsZero() && (founding || time.Since(st.startedAt) > listenTime)
	return st.waitsFor == "" && hasListened && (founding || s.mayLeadAlone())
}

func (s *sequencer) canvassForSurvey() {
	var follower string
	doubted := map[uint64]bool{} // logs, so that the sequencers are asked about each only once
	for _, a := range s.canvass(s.env.Network.Members()) {
		if a.Proof.Log != 0 {
			follower = a.from.Name
		}
		hasSay := a.from.Role != cluster.Gateway && a.from.Role != cluster.Lane // those that clients reach have none in who is a member
		if hasSay && a.Roster != nil && a.Roster.Revision() > s.env.Network.Revision() && !doubted[a.Roster.Log] {
			if doubted[a.Roster.Log] = !s.env.Believes(s.ctx, a.Roster); doubted[a.Roster.Log] {
				continue
			}
			s.learn(a.Roster)
		}
	}
	s.post(func() {
		s.standstill.asking, s.standstill.askedAt, s.standstill.follower = false, time.Now(), follower
		s.raft.Seeds = s.seeds()
	})
}

func (s *sequencer) learn(r *protocol.Roster) {
	if r != nil && s.ctx.Err() == nil {
		r.Log = 0 // a sequencer takes that from its own log alone
		if err := s.env.Learn(r); err != nil {
			s.env.Stop(err)
		}
	}
}

// learnInSurvey takes a roster unless the node may just be winning an election. The survey does not end meanwhile.
func (s *sequencer) learnInSurvey(r *protocol.Roster) {
	surveying, err := onLoop(s.ctx, s, func() (*bool, error) {
		s.standstill.learning++
		return new(!s.raft.Status().Recovered || s.isStranded()), nil
	})
	if err == nil && *surveying {
		s.learn(r)
	}
	s.post(func() { s.standstill.learning, s.raft.Seeds = s.standstill.learning-1, s.seeds() })
}

// isStranded reports whether the sequencers that this one knows may all have been replaced while it was cut off.
func (s *sequencer) isStranded() bool {
	return s.status.Leader == 0 && time.Since(s.standstill.ledAt) > strandedAfter
}

type answer struct {
	*protocol.Testimony
	from *peers.Member
	at   time.Duration // this machine's uptime
}

// canvass returns the testimony of those of some nodes that give one in time, the furthest first.
func (s *sequencer) canvass(members []*peers.Member) (answers []answer) {
	members = s.env.Network.Others(members)
	question := &protocol.Testimony{Proof: protocol.Proof{Roster: s.env.Network.Revision()}}
	replies := make(chan answer, len(members))
	for _, m := range members {
		protocol.AskProof.Go(m.Peer, question, func(t *protocol.Testimony, _ error) { replies <- answer{t, m, machine.Now()} })
	}
	ctx, cancel := context.WithTimeout(s.ctx, canvassTime)
	defer cancel()
	for left := len(members); left > 0 && (ctx.Err() == nil || len(replies) > 0); {
		select {
		case a := <-replies:
			if left--; a.Testimony != nil {
				answers = append(answers, a)
			}
		case <-ctx.Done():
		}
	}
	slices.SortFunc(answers, func(a, b answer) int { return cmp.Compare(b.Proof.Seq, a.Proof.Seq) })
	return answers
}

// canvassAsLeader lets a leadership open, unless it ends first or some node has a batch that the log lacks.
func (s *sequencer) canvassAsLeader(l *leadership) {
	answers := s.canvass(s.env.Network.Members())
	lookups, cancel := context.WithTimeout(s.ctx, canvassTime) // in history
	defer cancel()
	var err error
	examine := func(witness string, p protocol.Proof) {
		if err == nil && s.notes.read().Loss == nil {
			if _, err = s.examine(lookups, witness, p); errors.Is(err, errNotCompared) {
				err = nil // a node gets no answers meanwhile, and so shows its proof again
			}
		}
	}
	for _, a := range answers {
		examine(a.from.Name, a.Proof)
	}
	// A log that had gone back to before a proof would have no newer list of nodes than that. So a proof with
	// an older list is either of this log, or of one that an outvoted sequencer led. No wipe takes it out of a memo.
	revision := s.proofs.named.Load().Revision()
	recall := func(name string, p protocol.Proof) {
		if p.Roster >= revision {
			examine("the machine of "+name, p)
		}
	}
	recall(s.env.Self.Name, *s.witness.proof.Load())
	for _, a := range answers {
		recall(a.from.Name, a.Recalled)
	}
	end := s.reached()
	s.post(func() {
		if s.lead != l {
			return
		}
		if silent := s.awaitedKeepers(answers, end); silent != nil && !s.env.Confirmed(logEndQuestion(end)) {
			l.waitsFor = waitingForKeepers(silent)
			time.AfterFunc(listenTime, func() { s.post(func() { l.checking = false }) })
			return
		}
		s.hearReckonings(answers, end)
		s.hearSynchronised(answers)
		if err == nil {
			s.env.Withdraw(protocol.TopicLogEnd)
		}
		l.checking, l.canvassed, l.waitsFor = false, err == nil, ""
	})
}

// inDoubt reports whether a majority may have forgotten the end of the log.
// A process that has not seen the log grow can't rule that out: it knows nothing of the restarts before its own.
func (s *sequencer) inDoubt() bool { return !s.standstill.grown.Load() || s.mostHaveRestarted() }

// whyBehind is Lag.NotReady. But until it has seen the log grow, a sequencer could not vouch for its end if the next one restarted.
func (s *sequencer) whyBehind() string {
	if why := s.lag.NotReady(); why != "" || s.standstill.grown.Load() {
		return why
	}
	return "catching up with the log: it has not grown since this sequencer started"
}

func (s *sequencer) mostHaveRestarted() bool {
	voters, restarted := s.status.Members.Voters, 0
	for _, id := range voters {
		if s.standstill.restarted[id] {
			restarted++
		}
	}
	return restarted > len(voters)/2
}

// noteSurvey learns of a peer's restart.
func (s *sequencer) noteSurvey(peer uint64, survey *protocol.Survey) {
	st := &s.standstill
	if survey == nil || survey.Recovered || st.lives[peer] == survey.Life {
		return
	}
	st.lives[peer], st.restarted[peer] = survey.Life, true
	if s.lead != nil && s.mostHaveRestarted() {
		s.stepDown() // and up again, if Raft still has it lead
	}
}

// noteGrowth ends the doubt with a proposal of the present leader, which makes none before it has canvassed.
func (s *sequencer) noteGrowth(r *consensus.Record) {
	if r.Kind == consensus.Proposed && len(r.Data) > 0 && r.Term == s.status.Term && s.status.Leader != 0 && s.status.Recovered {
		clear(s.standstill.restarted)
		clear(s.standstill.givenUp)
		s.witness.sawGrowth.Store(true)
		s.standstill.grown.Store(true)
	}
}

// tellStranger shows the roster and the log's end to a peer that refuses this sequencer as unknown.
// That one has gone back to before this one was added, and may be about to lead a log of its own.
func (s *sequencer) tellStranger(peer *peers.Member, refusal error) {
	id, st := idOf(peer.Name), &s.standstill
	if rpc.CodeOf(refusal) != rpc.NotMember || time.Since(st.toldAt[id]) < listenTime/6 {
		return
	}
	st.toldAt[id] = time.Now()
	go func() { // the roster's lock may wait for the disk
		protocol.ShowProof.Go(peer.Peer, s.env.Testify(new(protocol.Testimony), s.reached()), func(*protocol.Ruling, error) {})
	}()
}
