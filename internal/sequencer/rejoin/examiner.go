package rejoin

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
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/relay"
	"weft.dev/weft/internal/sequencer/derive"
	"weft.dev/weft/internal/sequencer/raftloop"
)

const (
	spreadLossEvery = 250 * time.Millisecond
	maxExamined     = 4096
)

var errNotCompared = errors.New("this sequencer's relay can't yet compare the proof")

// A Log is what an Examiner needs of the rest of the sequencer.
type Log struct {
	Chain      *derive.Chain
	Relay      *relay.Relay
	TakesCalls func() bool
	// ConfirmedHead covers all that was saved before the call. It fails unless a quorum confirms that this sequencer leads.
	ConfirmedHead func() (*protocol.Head, error)
	// Close runs on the loop, and has a leader stop taking calls.
	Close func()
}

// An Examiner compares other nodes' proofs with the log. Any goroutine may use it.
//
// Every call to the leader shows the caller's proof, and is answered only if the log has that batch. A log that lacks one
// has lost saved records, and stops. Only a leader that a quorum has confirmed since the proof came may say so:
// any other sequencer may just be behind.
type Examiner struct {
	*raftloop.Loop
	log        Log
	standstill *Standstill
	notes      *Notebook
	proofMemo  *ProofMemo
	named      atomic.Pointer[namedRoster] // nil until the log has a name

	mu       sync.Mutex
	examined map[protocol.Checkpoint]bool // those too old for the chain: true once they have passed
}

// A namedRoster is the roster as the log has it, with a time by which it was in force.
type namedRoster struct {
	protocol.Roster
	since uint64
}

// NewExaminer adds the handler for the proofs that other nodes show.
func NewExaminer(s *Standstill, log Log) *Examiner {
	e := &Examiner{Loop: s.Loop, log: log, standstill: s, notes: s.notes, proofMemo: s.proofMemo, examined: map[protocol.Checkpoint]bool{}}
	protocol.ShowProof.Handle(e.Env.Server, e.hearTestimony)
	return e
}

// NoteRoster takes each roster of the log as it is applied, with the time of the block by then.
func (e *Examiner) NoteRoster(r protocol.Roster, since uint64) { e.named.Store(&namedRoster{r, since}) }

// AppliedRoster returns the last of those, or nil. It must not be changed.
func (e *Examiner) AppliedRoster() *protocol.Roster {
	if named := e.named.Load(); named != nil {
		return &named.Roster
	}
	return nil
}

// Testify answers a canvass with how far this sequencer, and its machine, have seen the log go.
func (e *Examiner) Testify(question *protocol.Testimony) *protocol.Testimony {
	t := e.Env.Testify(question, e.Reached())
	t.Recalled, t.SawGrowth = *e.proofMemo.proof.Load(), e.proofMemo.sawGrowth.Load()
	return t
}

// Reached names the relay's newest batch. Its Roster is the log's own, if that is known: a newer cluster file would hide that it is of a second log.
func (e *Examiner) Reached() protocol.Proof {
	p, applied := e.log.Relay.Reached(), e.log.Chain.Last()
	if named := e.named.Load(); named != nil && applied != nil && applied.Seq >= p.Seq {
		p.Log, p.Roster = named.Log, named.Revision()
	}
	return p
}

func (e *Examiner) hearTestimony(ctx context.Context, t *protocol.Testimony) (*protocol.Ruling, error) {
	name, fromSequencer := rpc.CallerName(ctx), rpc.CallerRole(ctx) == cluster.Sequencer
	// A sequencer that is neither listed nor retired was added after all that this one knows.
	if roster := e.named.Load(); roster == nil || slices.Contains(roster.Retired, name) || e.Env.Network.Member(name) == nil && !fromSequencer {
		return nil, rpc.Errorf(rpc.NotReady, "%s does not take the word of %s", e.Env.Self.Name, name)
	}
	if fromSequencer && t.Witness != "" {
		if !e.holds(ctx, t.Proof) {
			e.noteLoss(t.Witness, t.Proof)
		}
		return new(protocol.Ruling), nil
	}
	astray, err := e.examine(ctx, name, t.Proof)
	// The roster lets the caller in. That is safe once this log has been judged, or before this node has begun a term.
	switch {
	case !fromSequencer || t.Roster == nil:
	case err == nil && !e.agrees(&t.Proof):
		e.standstill.learn(t.Roster)
	default:
		e.standstill.LearnInSurvey(t.Roster)
	}
	return &protocol.Ruling{Astray: astray}, err
}

// concerns reports whether a proof says anything about this log.
func concerns(env *node.Env, p *protocol.Proof) bool {
	return p.Seq > 0 && p.Log == env.Server.Log.Load()
}

// agrees reports whether a proof is known, without any wait, not to contradict the log.
func (e *Examiner) agrees(p *protocol.Proof) bool {
	if !concerns(e.Env, p) {
		return true
	}
	if own, ok := e.log.Chain.At(p.Seq); ok {
		return own.Hash == p.Hash
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.examined[protocol.Checkpoint{Seq: p.Seq, Hash: p.Hash}]
}

// Vet must pass before a call is answered as the leader. It does not wait: the caller will try again.
func (e *Examiner) Vet(caller string, p protocol.Proof) error {
	if !e.Leads.Load() && !e.log.TakesCalls() || e.notes.Read().Loss != nil {
		return raftloop.ErrNotLeader
	}
	if e.agrees(&p) {
		return nil
	}
	point := protocol.Checkpoint{Seq: p.Seq, Hash: p.Hash}
	e.mu.Lock()
	defer e.mu.Unlock()
	if _, begun := e.examined[point]; !begun {
		if len(e.examined) >= maxExamined {
			clear(e.examined)
		}
		e.examined[point] = false
		go func() {
			astray, err := e.examine(e.Ctx, caller, p)
			passed := astray == "" && err == nil && e.notes.Read().Loss == nil
			if !passed {
				wait.For(e.Ctx, spreadLossEvery)
			}
			e.mu.Lock()
			defer e.mu.Unlock()
			if e.examined[point] = true; !passed {
				delete(e.examined, point)
			}
		}()
	}
	return raftloop.ErrNotLeader
}

// VetCaller is Vet for the caller of a handler.
func (e *Examiner) VetCaller(ctx context.Context) error {
	return e.Vet(rpc.CallerName(ctx), peers.CallerProof(ctx))
}

// counterpart returns what the log has in the place of a proof. It fails if that is yet to be applied, or can't be found any more.
func (e *Examiner) counterpart(ctx context.Context, p protocol.Proof) (protocol.Proof, error) {
	if last := e.log.Chain.Last(); last == nil || p.Seq > last.Seq {
		return protocol.Proof{}, rpc.Errorf(rpc.NotReady, "batch %d has not been applied", p.Seq)
	}
	if own, ok := e.log.Chain.At(p.Seq); ok {
		return own, nil
	}
	return e.log.Relay.Counterpart(ctx, p)
}

// holds reports whether the log is known to have a batch.
func (e *Examiner) holds(ctx context.Context, p protocol.Proof) bool {
	if !concerns(e.Env, &p) {
		return true
	}
	own, err := e.counterpart(ctx, p)
	return err == nil && own.Hash == p.Hash
}

// examine stops the log if it has lost the batch of a proof. If the node that has seen it is the one that
// has left the true log, it says why. It fails if this node can't tell, because it does not lead, or with errNotCompared.
func (e *Examiner) examine(ctx context.Context, seenBy string, p protocol.Proof) (astray string, _ error) {
	if e.agrees(&p) {
		return "", nil
	}
	head, err := e.log.ConfirmedHead()
	if err != nil {
		return "", err
	}
	own := head.Proof()
	if p.Seq <= head.Seq {
		switch own, err = e.counterpart(ctx, p); {
		case rpc.CodeOf(err) == rpc.Pruned, err == nil && own.Hash == p.Hash:
			return "", nil
		case err != nil:
			return "", fmt.Errorf("%w: %v", errNotCompared, err)
		}
	}
	switch {
	case fromOneRecord(own, p):
		return fmt.Sprintf("this node has seen batch %d with the hash %016x, and the leader has derived %016x", p.Seq, p.Hash, own.Hash), nil
	case e.named.Load().wasLeftBy(p, own, e.notes.Read().StoodAt):
		return fmt.Sprintf("this node has seen a batch %d of a sequencer that had gone back to an older list of nodes, and led a log of its own", p.Seq), nil
	}
	e.noteLoss(seenBy, p)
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
	return p.MadeUnder() < r.Revision() && (p.Time > r.since+1 || standstills(p) > standstills(own)+int64(entry.BlocksPerSecond))
}

// standstills grows by one for each block's time in which a log made no block. Of two branches, the one that began again
// from an old disk has more.
func standstills(p protocol.Proof) int64 { return int64(p.Time*entry.BlocksPerSecond - p.Block) }

// noteLoss keeps this sequencer from taking calls as the leader, from now on and after a restart.
func (e *Examiner) noteLoss(seenBy string, p protocol.Proof) {
	var l *Loss
	e.notes.Change(func(n *Notes) {
		if n.Loss == nil {
			l = &Loss{Proof: p, SeenBy: seenBy}
			n.Loss = l
		}
	})
	if l == nil {
		return
	}
	e.Env.Log.Error(l.String())
	e.Post(func() {
		if members := e.Status.Members; e.Status.Recovered {
			e.notes.Change(func(n *Notes) {
				if n.Loss == l {
					n.Loss = &Loss{p, seenBy, slices.Concat(members.Voters, members.Learners)}
				}
			})
		}
		e.log.Close()
	})
}

// SpreadLoss tells the other sequencers of a loss, until this one's log has the batch after all.
func (e *Examiner) SpreadLoss() error {
	for range wait.Every(e.Ctx, spreadLossEvery) {
		switch l := e.notes.Read().Loss; {
		case l == nil:
		case e.named.Load() != nil && e.holds(e.Ctx, l.Proof):
			e.Env.Log.Info("the log has the batch that was missing", "batch", l.Proof.Seq)
			e.notes.Change(func(n *Notes) { n.Loss = nil })
		default:
			for _, m := range e.Env.Network.Others(e.Env.Network.WithRole(cluster.Sequencer)) {
				protocol.ShowProof.Go(m.Peer, &protocol.Testimony{Proof: l.Proof, Witness: l.SeenBy}, func(*protocol.Ruling, error) {})
			}
		}
	}
	return nil
}

// ExamineAll examines the proofs of a canvass, and those in the sequencers' proof memos. It fails if this node does not lead.
func (e *Examiner) ExamineAll(answers []Answer) error {
	lookups, cancel := context.WithTimeout(e.Ctx, canvassTime) // in history
	defer cancel()
	var err error
	examine := func(seenBy string, p protocol.Proof) {
		if err == nil && e.notes.Read().Loss == nil {
			if _, err = e.examine(lookups, seenBy, p); errors.Is(err, errNotCompared) {
				err = nil // a node gets no answers meanwhile, and so shows its proof again
			}
		}
	}
	for _, a := range answers {
		examine(a.From.Name, a.Proof)
	}
	// A log that had gone back to before a proof would have no newer list of nodes than that. So a proof with
	// an older list is either of this log, or of one that an outvoted sequencer led. No wipe takes it out of a memo.
	revision := e.named.Load().Revision()
	recall := func(name string, p protocol.Proof) {
		if p.MadeUnder() >= revision {
			examine("the machine of "+name, p)
		}
	}
	recall(e.Env.Self.Name, *e.proofMemo.proof.Load())
	for _, a := range answers {
		recall(a.From.Name, a.Recalled)
	}
	return err
}
