package sequencer

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/raftloop"
)

const (
	openBytes = 128 << 20 // of requests not yet applied
	maxReads  = 1 << 16
	// maxConfirmations matters only while no quorum answers.
	maxConfirmations = 32
	confirmEvery     = 500 * time.Microsecond
)

var (
	errMalformed = rpc.Errorf(rpc.Invalid, "the request's settlements or submissions are malformed, so it had no effect")
	errDeposed   = rpc.Errorf(rpc.Failed, "the sequencer lost the lead; the request may yet be applied")
)

// A submit is an open Submit call.
type submit struct {
	request *protocol.SubmitRequest
	bytes   int
	reply   func(*protocol.SubmitReply, error)
}

// A read answers a call from the machine, or fails it.
type read func(*order.Machine, error)

// A round is a proposal on its way, with the calls that wait for it.
type round struct {
	end      protocol.LogEnd
	proposal *protocol.Proposal
	submits  []submit
	bytes    int
	started  time.Time
}

// An inbox holds the calls that the loop has not yet taken, in their order of arrival.
type inbox struct {
	filled chan struct{}

	mu      sync.Mutex
	open    bool // this node leads
	submits []submit
	reads   []read
	bytes   int // of all open submits, here or further on
	// Until gatherUntil the loop would leave the submits here, so none wakes it. It has set its alarm for then.
	gatherUntil time.Time
}

// add runs put on an inbox that is open and has room. That reports whether the loop should wake.
func (in *inbox) add(put func() (isDue bool)) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	switch {
	case !in.open:
		return raftloop.ErrNotLeader
	case in.bytes > openBytes || len(in.reads) > maxReads:
		return rpc.Errorf(rpc.NotReady, "%v", raftloop.ErrBusy)
	}
	if !put() {
		return nil
	}
	select {
	case in.filled <- struct{}{}:
	default:
	}
	return nil
}

func (in *inbox) addRead(r read) {
	if err := in.add(func() bool { in.reads = append(in.reads, r); return true }); err != nil {
		r(nil, err)
	}
}

func (in *inbox) addSubmit(s submit) error {
	return in.add(func() bool {
		in.submits, in.bytes = append(in.submits, s), in.bytes+s.bytes
		return !time.Now().Before(in.gatherUntil) // an idle process's timers are up to a millisecond late
	})
}

func (in *inbox) gather(until time.Time) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.gatherUntil = until
}

func (in *inbox) takeRound() (r *round, more bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	r = &round{proposal: &protocol.Proposal{}}
	n := 0
	for ; n < len(in.submits) && (n == 0 || r.bytes+in.submits[n].bytes <= limits.PieceBytes); n++ {
		r.bytes += in.submits[n].bytes
		r.proposal.Requests = append(r.proposal.Requests, in.submits[n].request)
	}
	r.submits, in.submits = in.submits[:n], in.submits[n:]
	if len(in.submits) == 0 {
		in.submits = nil
	}
	return r, in.submits != nil
}

func (in *inbox) takeReads() (reads []read) {
	in.mu.Lock()
	defer in.mu.Unlock()
	reads, in.reads = in.reads, nil
	return reads
}

func (in *inbox) waiting() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return len(in.submits) > 0
}

func (in *inbox) isOpen() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.open
}

// openWith takes calls from now on. They come after the first request, if there is one.
func (in *inbox) openWith(first *protocol.SubmitRequest) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.open = true; first != nil {
		in.submits = append(in.submits, submit{request: first, reply: func(*protocol.SubmitReply, error) {}})
	}
}

func (in *inbox) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.open = false
}

// release makes room for new submits in place of a round's.
func (in *inbox) release(r *round) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.bytes -= r.bytes
}

func (in *inbox) fail(r *round, err error) {
	in.release(r)
	for _, s := range r.submits {
		s.reply(nil, err)
	}
}

func (s *sequencer) serveClients() {
	protocol.Submit.HandleInline(s.Env.Server, func(ctx context.Context, request *protocol.SubmitRequest, reply func(*protocol.SubmitReply, error)) {
		if request.Move != nil || request.Team != nil || request.Refusals != nil || request.Credits != nil || request.Cursor != nil { // those have methods of their own, which say who may call
			reply(nil, rpc.Errorf(rpc.Denied, "a submission may not change places, teams, their accounts or filters"))
			return
		}
		if err := cmp.Or(s.examiner.VetCaller(ctx), s.checkTrust(request.Trust)); err != nil {
			reply(nil, err)
			return
		}
		if err := request.Expand(); err != nil {
			reply(nil, rpc.Errorf(rpc.Invalid, "a compressed request: %v", err))
			return
		}
		request.Trust = nil
		s.submit(request, reply)
	})
	serveRead(s, protocol.Latest, func(m *order.Machine, _ *protocol.None) *protocol.Head {
		head := m.Head()
		head.Roster = s.Env.Network.Revision()
		return &head
	})
	serveRead(s, protocol.LatestRoster, func(*order.Machine, *protocol.None) *protocol.Roster {
		roster, _ := s.Env.Roster()
		return &roster
	})
	s.serveCursors()
	serveRead(s, protocol.Orphans, (*order.Machine).Orphans)
	serveRead(s, protocol.Nonces, s.nonces)
	protocol.PeekNonces.HandleInline(s.Env.Server, s.peekNonces)
	protocol.Updates.Handle(s.Env.Server, s.updates)
	protocol.Outputs.HandleInline(s.Env.Server, s.outputs)
}

// submit calls reply once the request is saved and applied. The reply's Admissions are good only during that call.
func (s *sequencer) submit(request *protocol.SubmitRequest, reply func(*protocol.SubmitReply, error)) {
	if size := request.Msgsize(); size > limits.SubmitBytes {
		reply(nil, rpc.Errorf(rpc.Invalid, "a request of %d bytes is over the limit of %d", size, limits.SubmitBytes))
		return
	}
	request = request.Pack() // gateways and lanes have done so already
	if err := s.inbox.addSubmit(submit{request, request.Msgsize(), reply}); err != nil {
		reply(nil, err)
	}
}

func (s *sequencer) nonces(m *order.Machine, request *protocol.NoncesRequest) *protocol.NoncesReply {
	s.table.Prefetch(order.NonceKeys(request.Senders))
	return m.Nonces(request)
}

// peekNonces answers from what has been applied, without asking a quorum whether this node still leads.
func (s *sequencer) peekNonces(ctx context.Context, request *protocol.NoncesRequest, reply func(*protocol.NoncesReply, error)) {
	if err := s.examiner.VetCaller(ctx); err != nil {
		reply(nil, err)
		return
	}
	if err := s.peek(func(m *order.Machine, _ error) { reply(s.nonces(m, request), nil) }); err != nil {
		reply(nil, err)
	}
}

// peek has a read made after the records that this node has been given so far.
func (s *sequencer) peek(r read) error {
	select {
	case s.applier.tasks <- task{reads: []read{r}}:
		return nil
	default:
		return rpc.Errorf(rpc.NotReady, "%v", raftloop.ErrBusy)
	}
}

// serveRead answers a method from a state that holds all that was saved before the call.
func serveRead[Request, Reply any](s *sequencer, method *rpc.Method[Request, Reply], answer func(*order.Machine, *Request) *Reply) {
	method.HandleInline(s.Env.Server, func(ctx context.Context, request *Request, reply func(*Reply, error)) {
		caller, proof := rpc.CallerName(ctx), peers.CallerProof(ctx)
		s.inbox.addRead(func(m *order.Machine, err error) {
			if err == nil {
				err = s.examiner.Vet(caller, proof) // only now: a follower's relay may have been quicker than the applier
			}
			if err != nil {
				reply(nil, err)
			} else {
				reply(answer(m, request), nil)
			}
		})
	})
}

// A leadership is what the loop keeps for one term as leader.
type leadership struct {
	open      bool           // it takes calls
	checking  bool           // the applier, or the other nodes, are being asked whether it may
	canvassed bool           // the other nodes' proofs have been compared with the log
	waitsFor  string         // why the last canvass was not enough, for the operator
	rounds    []*round       // uncommitted, oldest first
	rules     compat.Version // for its proposals
	tenure    uint64         // likewise. It names the last roster that comes before them in the Raft log
	seed      entry.MixSeed  // likewise
	seededAt  uint64         // the revision of the roster when the seed was drawn
	gathering gathering
	encoder   protocol.ProposalEncoder

	demoted   uint64 // the last sequencer that lost its vote, to be removed
	demotedAt time.Time

	confirmations []confirmation // unanswered, oldest first
	askedAt       time.Time      // when the last was asked for
}

// A confirmation is the question to a quorum whether this node still leads, with the reads that wait for it.
type confirmation struct {
	token uint64
	reads []read
}

func (s *sequencer) stepUp() {
	s.lead = &leadership{seed: entry.NewMixSeed(), seededAt: s.Env.Network.Revision()}
	s.metrics.leader.Set(1)
	s.prepare()
}

// beginTenure is for when the leader opens, and whenever it has proposed a roster. A leader that opens again may still have one
// under way. Too high a revision can at worst stop the log, and too low a one could hide a loss. So it never falls.
func (s *sequencer) beginTenure(revision uint64) {
	if s.tenureRevision = max(s.tenureRevision, revision); s.lead != nil {
		s.lead.tenure = entry.TenureID(rand.Uint64(), s.tenureRevision)
	}
}

func (s *sequencer) stepDown() {
	s.inbox.close()
	s.metrics.leader.Set(0)
	s.clock.Follow()
	s.Env.Withdraw(protocol.TopicLogEnd)
	for _, r := range s.lead.rounds {
		s.inbox.fail(r, errDeposed)
	}
	for s.inbox.waiting() {
		r, _ := s.inbox.takeRound()
		s.inbox.fail(r, raftloop.ErrNotLeader)
	}
	for _, read := range append(s.lead.confirmed(s.readToken), s.inbox.takeReads()...) {
		read(nil, raftloop.ErrNotLeader)
	}
	s.lead, s.lost = nil, ""
}

// propose puts the waiting requests, or a new block's start, in the log. It
// returns when it should be called again at the latest.
func (s *sequencer) propose(now time.Time) time.Duration {
	l := s.lead
	stamp := s.clock.Stamp(s.moment(), s.voters())
	untilBlock := entry.BlockInterval - stamp%entry.BlockInterval
	if !s.inbox.waiting() {
		if stamp/entry.BlockInterval == l.gathering.block {
			return untilBlock
		}
	} else if wait := l.gathering.wait(now, len(l.rounds) > 0); wait > 0 {
		s.inbox.gather(now.Add(wait))
		return wait
	}
	s.inbox.gather(now)
	for more := true; more; {
		var r *round
		r, more = s.inbox.takeRound()
		l.gathering.note(now, stamp, r.bytes)
		r.proposal.WallMs, r.started = stamp.Milliseconds(), now
		r.proposal.Rules, r.proposal.Tenure, r.proposal.Derived = l.rules, l.tenure, *s.applier.Chain().Last()
		r.proposal.Seed = l.seedAt(s.Env.Network.Revision())
		r.proposal.Full, r.proposal.Crowded = s.full() != "", s.applier.crowded.Load()
		var err error
		record := l.encoder.Encode(r.proposal)
		if r.end, err = s.Raft.Propose(record); err != nil {
			s.inbox.fail(r, raftloop.ErrNotLeader)
		} else {
			l.rounds = append(l.rounds, r)
			s.metrics.proposals.Inc()
			s.metrics.proposedBytes.Add(float64(len(record)))
		}
	}
	return untilBlock
}

// seedAt returns a seed that no node has been told which was removed or quarantined by that revision of the roster.
func (l *leadership) seedAt(revision uint64) entry.MixSeed {
	if revision != l.seededAt {
		l.seed, l.seededAt = entry.NewMixSeed(), revision
	}
	return l.seed
}

// take returns the round that has become the record, if this node proposed it.
func (l *leadership) take(record consensus.Record) (r *round) {
	if l != nil && len(l.rounds) > 0 && l.rounds[0].end == record.LogEnd {
		r, l.rounds[0] = l.rounds[0], nil
		l.rounds = l.rounds[1:]
	}
	return r
}

// confirm asks a quorum on behalf of all the waiting reads. It need not wait for the
// answer to the last such question, which would cost each read half a round trip more.
func (s *sequencer) confirm(now time.Time) {
	l := s.lead
	if n := len(l.confirmations); n >= maxConfirmations || n > 0 && now.Sub(l.askedAt) < confirmEvery {
		return
	}
	if reads := s.inbox.takeReads(); reads != nil {
		s.askQuorum(now, reads...)
	}
}

func (s *sequencer) askQuorum(now time.Time, reads ...read) {
	l := s.lead
	s.readToken++
	l.confirmations, l.askedAt = append(l.confirmations, confirmation{s.readToken, reads}), now
	s.Raft.Read(s.readToken)
}

// confirmed removes the reads that came before a token was given out.
func (l *leadership) confirmed(token uint64) (reads []read) {
	for l != nil && len(l.confirmations) > 0 && l.confirmations[0].token <= token {
		reads = append(reads, l.confirmations[0].reads...)
		l.confirmations = slices.Delete(l.confirmations, 0, 1)
	}
	return reads
}

func (s *sequencer) lastProposed() uint64 {
	if rounds := s.lead.rounds; len(rounds) > 0 {
		return rounds[len(rounds)-1].end.Index
	}
	return s.Status.Commit
}

// checkTrust turns down a request that may rest on the word of a node that has been removed.
func (s *sequencer) checkTrust(t *protocol.Trust) error {
	if t == nil {
		return nil
	}
	// Only a leader that takes calls has applied every change, so only it may judge.
	if !s.inbox.isOpen() {
		return raftloop.ErrNotLeader
	}
	if revision := s.Env.Network.Revision(); t.Roster < revision {
		return rpc.Errorf(rpc.Outdated, "the caller's list of nodes is at revision %d, and the log's at %d", t.Roster, revision)
	}
	for _, name := range t.Vouchers {
		if s.Env.Network.Member(name) == nil {
			return rpc.Errorf(rpc.Invalid, "the request has a transaction from %s, which has been removed", name)
		}
	}
	return nil
}
