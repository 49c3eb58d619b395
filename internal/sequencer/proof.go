package sequencer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	machine "weft.dev/weft/internal/platform/uptime"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/sequencer/order"
)

const (
	spreadLossEvery = 250 * time.Millisecond
	maxExamined     = 4096
)

var errNotCompared = errors.New("this sequencer's relay can't yet compare the proof")

// proofs is a sequencer's state for comparing other nodes' proofs with its log.
//
// Every call to the leader shows the caller's proof, and is answered only if the log has that batch. A log that lacks one
// has lost saved records, and stops. Only a leader that a quorum has confirmed since the proof came may say so:
// any other sequencer may just be behind.
type proofs struct {
	named atomic.Pointer[namedRoster] // nil until the log has a name

	mu       sync.Mutex
	examined map[protocol.Checkpoint]bool // those too old for the chain: true once they have passed
}

// A namedRoster is the roster as the log has it, with a time by which it was in force.
type namedRoster struct {
	protocol.Roster
	since uint64
}

func (s *sequencer) serveProofs() {
	s.proofs.examined = map[protocol.Checkpoint]bool{}
	protocol.AskProof.Handle(s.env.Server, func(_ context.Context, question *protocol.Testimony) (*protocol.Testimony, error) {
		t := s.env.Testify(question, s.reached())
		t.Recalled, t.SawGrowth = *s.witness.proof.Load(), s.witness.sawGrowth.Load()
		t.ReckonedMs = s.recalledTime(machine.Now()).Milliseconds()
		t.SynchronisedMs = s.synchronisedTime().Milliseconds()
		return t, nil
	})
	protocol.ShowProof.Handle(s.env.Server, s.hearTestimony)
}

// reached names the relay's newest batch. Its Roster is the log's own, if that is known: a newer cluster file would hide that it is of a second log.
func (s *sequencer) reached() protocol.Proof {
	p, applied := s.applier.relay.Reached(), s.applier.chain.last.Load()
	if named := s.proofs.named.Load(); named != nil && applied != nil && applied.Seq >= p.Seq {
		p.Log, p.Roster = named.Log, named.Revision()
	}
	return p
}

func (s *sequencer) hearTestimony(ctx context.Context, t *protocol.Testimony) (*protocol.Ruling, error) {
	name, fromSequencer := rpc.CallerName(ctx), rpc.CallerRole(ctx) == cluster.Sequencer
	// A sequencer that is neither listed nor retired was added after all that this one knows.
	if roster := s.proofs.named.Load(); roster == nil || slices.Contains(roster.Retired, name) || s.env.Network.Member(name) == nil && !fromSequencer {
		return nil, rpc.Errorf(rpc.NotReady, "%s does not take the word of %s", s.env.Self.Name, name)
	}
	if fromSequencer && t.Witness != "" {
		if !s.holds(ctx, t.Proof) {
			s.noteLoss(t.Witness, t.Proof)
		}
		return new(protocol.Ruling), nil
	}
	astray, err := s.examine(ctx, name, t.Proof)
	// The roster lets the caller in. That is safe once this log has been judged, or before this node has begun a term.
	switch {
	case !fromSequencer || t.Roster == nil:
	case err == nil && !s.agrees(&t.Proof):
		s.learn(t.Roster)
	default:
		s.learnInSurvey(t.Roster)
	}
	return &protocol.Ruling{Astray: astray}, err
}

// concerns reports whether a proof says anything about this log.
func (s *sequencer) concerns(p *protocol.Proof) bool {
	return p.Seq > 0 && p.Log == s.env.Server.Log.Load()
}

// agrees reports whether a proof is known, without any wait, not to contradict the log.
func (s *sequencer) agrees(p *protocol.Proof) bool {
	if !s.concerns(p) {
		return true
	}
	if own, ok := s.applier.chain.at(p.Seq); ok {
		return own.Hash == p.Hash
	}
	s.proofs.mu.Lock()
	defer s.proofs.mu.Unlock()
	return s.proofs.examined[protocol.Checkpoint{Seq: p.Seq, Hash: p.Hash}]
}

// vet must pass before a call is answered as the leader. It does not wait: the caller will try again.
func (s *sequencer) vet(caller string, p protocol.Proof) error {
	if !s.leads.Load() && !s.inbox.isOpen() || s.notes.read().Loss != nil {
		return errNotLeader
	}
	if s.agrees(&p) {
		return nil
	}
	point := protocol.Checkpoint{Seq: p.Seq, Hash: p.Hash}
	s.proofs.mu.Lock()
	defer s.proofs.mu.Unlock()
	if _, begun := s.proofs.examined[point]; !begun {
		if len(s.proofs.examined) >= maxExamined {
			clear(s.proofs.examined)
		}
		s.proofs.examined[point] = false
		go func() {
			astray, err := s.examine(s.ctx, caller, p)
			passed := astray == "" && err == nil && s.notes.read().Loss == nil
			if !passed {
				wait.For(s.ctx, spreadLossEvery)
			}
			s.proofs.mu.Lock()
			defer s.proofs.mu.Unlock()
			if s.proofs.examined[point] = true; !passed {
				delete(s.proofs.examined, point)
			}
		}()
	}
	return errNotLeader
}

func (s *sequencer) vetCaller(ctx context.Context) error {
	return s.vet(rpc.CallerName(ctx), peers.CallerProof(ctx))
}

// counterpart returns what the log has in the place of a proof. It fails if that is yet to be applied, or can't be found any more.
func (s *sequencer) counterpart(ctx context.Context, p protocol.Proof) (protocol.Proof, error) {
	if last := s.applier.chain.last.Load(); last == nil || p.Seq > last.Seq {
		return protocol.Proof{}, rpc.Errorf(rpc.NotReady, "batch %d has not been applied", p.Seq)
	}
	if own, ok := s.applier.chain.at(p.Seq); ok {
		return own, nil
	}
	return s.applier.relay.Counterpart(ctx, p)
}

// holds reports whether the log is known to have a batch.
func (s *sequencer) holds(ctx context.Context, p protocol.Proof) bool {
	if !s.concerns(&p) {
		return true
	}
	own, err := s.counterpart(ctx, p)
	return err == nil && own.Hash == p.Hash
}

// examine stops the log if it has lost the batch of a proof. If the witness is the one that
// has left the true log, it says why. It fails if this node can't tell, because it does not lead, or with errNotCompared.
func (s *sequencer) examine(ctx context.Context, witness string, p protocol.Proof) (astray string, _ error) {
	if s.agrees(&p) {
		return "", nil
	}
	head, err := s.confirmedHead()
	if err != nil {
		return "", err
	}
	own := head.Proof()
	if p.Seq <= head.Seq {
		switch own, err = s.counterpart(ctx, p); {
		case rpc.CodeOf(err) == rpc.Pruned, err == nil && own.Hash == p.Hash:
			return "", nil
		case err != nil:
			return "", fmt.Errorf("%w: %v", errNotCompared, err)
		}
	}
	switch {
	case fromOneRecord(own, p):
		return fmt.Sprintf("this node has seen batch %d with the hash %016x, and the leader has derived %016x", p.Seq, p.Hash, own.Hash), nil
	case s.proofs.named.Load().wasLeftBy(p, own, s.notes.read().StoodAt):
		return fmt.Sprintf("this node has seen a batch %d of a sequencer that had gone back to an older list of nodes, and led a log of its own", p.Seq), nil
	}
	s.noteLoss(witness, p)
	return "", nil
}

// fromOneRecord reports whether two batches differ only because two binaries have derived them. A log that
// had gone back would have made the batch under another leader, and nearly always at another time.
func fromOneRecord(own, p protocol.Proof) bool {
	return own.Seq == p.Seq && own.Block == p.Block && own.Time == p.Time && (p.Tenure == 0 || own.Tenure == p.Tenure)
}

// wasLeftBy reports whether a proof is of a branch that began from a disk older than this roster, while this log is the original.
// A branch that this log has lost would have had the roster too, or else have ended before it.
// That is judged by the blocks' times, so it can't be told up to the last time that stood still.
func (r *namedRoster) wasLeftBy(p, own protocol.Proof, stoodAt uint64) bool {
	if r == nil || p.Time <= stoodAt {
		return false
	}
	return p.Roster < r.Revision() && (p.Time > r.since+1 || standstills(p) > standstills(own)+int64(entry.BlocksPerSecond))
}

// standstills grows by one for each block's time in which a log made no block. Of two branches, the one that began again
// from an old disk has more.
func standstills(p protocol.Proof) int64 { return int64(p.Time*entry.BlocksPerSecond - p.Block) }

// confirmedHead covers all that was saved before the call. Unlike a client's read, it does not need the leader to be open.
func (s *sequencer) confirmedHead() (*protocol.Head, error) {
	return rpc.Wait(s.ctx, func(done func(*protocol.Head, error)) {
		err := s.offer(func() {
			if s.lead == nil || len(s.lead.confirmations) >= maxConfirmations {
				done(nil, errNotLeader)
				return
			}
			s.askQuorum(time.Now(), func(m *order.Machine, err error) {
				if err != nil {
					done(nil, err)
				} else {
					done(new(m.Head()), nil)
				}
			})
		})
		if err != nil {
			done(nil, err)
		}
	})
}

// noteLoss keeps this sequencer from taking calls as the leader, from now on and after a restart.
func (s *sequencer) noteLoss(witness string, p protocol.Proof) {
	var l *loss
	s.notes.change(func(n *notes) {
		if n.Loss == nil {
			l = &loss{Proof: p, Witness: witness}
			n.Loss = l
		}
	})
	if l == nil {
		return
	}
	s.env.Log.Error(l.String())
	s.post(func() {
		if members := s.status.Members; s.status.Recovered {
			s.notes.change(func(n *notes) {
				if n.Loss == l {
					n.Loss = &loss{p, witness, slices.Concat(members.Voters, members.Learners)}
				}
			})
		}
		if s.lead != nil {
			s.stepDown() // and up again, closed
		}
	})
}

func (l *loss) String() string {
	return fmt.Sprintf("the sequencers have lost saved transactions, and to go on would contradict them: %s has seen batch %d, up to position %d, "+
		"which their log lacks. Put back newer disks, or go on under a new name with \"weft recover\"; see \"When the log has gone back\" in docs/nodes.md",
		l.Witness, l.Proof.Seq, l.Proof.Position)
}

const wentBack = "this sequencer's disk went back to before others were added, and it began a log of its own"

// checkOutvoted fails if this sequencer's log has lost records while the true one went on with more sequencers.
// It has then begun terms of its own, which could win their elections, so it must never take part again.
func (s *sequencer) checkOutvoted() error {
	l := s.notes.read().Loss
	if l != nil && l.Members != nil && slices.ContainsFunc(s.seeds(), func(id uint64) bool { return !slices.Contains(l.Members, id) }) {
		return fmt.Errorf("%w: %s, without batch %d, which %s has seen. Start it on an empty folder", entry.ErrFork, wentBack, l.Proof.Seq, l.Witness)
	}
	return nil
}

// spreadLoss tells the other sequencers of a loss, until this one's log has the batch after all.
func (s *sequencer) spreadLoss() error {
	for range wait.Every(s.ctx, spreadLossEvery) {
		switch l := s.notes.read().Loss; {
		case l == nil:
		case s.proofs.named.Load() != nil && s.holds(s.ctx, l.Proof):
			s.env.Log.Info("the log has the batch that was missing", "batch", l.Proof.Seq)
			s.notes.change(func(n *notes) { n.Loss = nil })
		default:
			for _, m := range s.env.Network.Others(s.env.Network.WithRole(cluster.Sequencer)) {
				protocol.ShowProof.Go(m.Peer, &protocol.Testimony{Proof: l.Proof, Witness: l.Witness}, func(*protocol.Ruling, error) {})
			}
		}
	}
	return nil
}
