package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/order"
)

const (
	// voidsBeforeLease is how often a transaction is retried with wider claims alone.
	voidsBeforeLease = 2
	orphanAfter      = 500 * ms
)

// A gateway drives a dryrun.Runner, and carries each transaction to its receipt.
type gateway struct {
	*node
	runner    *dryrun.Runner
	head      protocol.Head
	jobs      map[common.Hash]*job
	contended []*job // waiting for a lease
}

// A job is a transaction at a gateway.
type job struct {
	tx      *evm.Tx
	waiting []func(*receipt, status)

	also     entry.Claims // all that void attempts claimed
	replaces entry.Position
	voids    int
	code     [][]byte            // for the log
	admitted *protocol.Admission // set by the lease holder
}

// A receipt is a gateway's final answer. Without an outcome it is a refusal.
type receipt struct {
	tx      *evm.Tx
	outcome *entry.Outcome
}

func newGateway(w *world, i int) *gateway {
	g := new(gateway)
	g.node = w.newNode(fmt.Sprint("gateway-", i), g)
	return g
}

func (g *gateway) boot() {
	*g = gateway{node: g.node, runner: dryrun.On(source{g}, chainID), jobs: map[common.Hash]*job{}}
	g.runner.Clock = func() time.Duration { return g.w.now }
	g.spawn(g.adoptOrphans)
	g.spawn(g.serveContended)
	if hasMoves(g.w.report.Seed) {
		g.spawn(g.driveMoves)
	}
}

func (g *gateway) halt() {}

// take starts a job, unless there is one. If the transaction is known to have a position, that is at.
func (g *gateway) take(tx *evm.Tx, at *entry.Place) *job {
	j := g.jobs[tx.Hash]
	if j == nil {
		j = &job{tx: tx}
		g.jobs[tx.Hash] = j
		g.spawn(func() {
			r := &receipt{tx, g.carry(j, at)}
			delete(g.jobs, tx.Hash)
			for _, reply := range j.waiting {
				reply(r, answered)
			}
		})
	}
	return j
}

// carry makes attempts until one is not void, and returns its outcome; or nil, for a refusal.
func (g *gateway) carry(j *job, at *entry.Place) *entry.Outcome {
	for ; ; at = nil {
		if at == nil {
			if at = g.place(j); at == nil {
				return nil
			}
		}
		o := g.outcome(at)
		note := o.Settlement(j.tx.From, j.tx.Nonce)
		if g.w.chance(g.w.weather.notes.bare) {
			note.Inputs = nil
		}
		g.spawn(func() { g.submit(&protocol.SubmitRequest{Settled: []entry.Settlement{note}}) })
		if o.Verdict != entry.Void {
			return o
		}
		g.w.mark("gateway retries a void attempt", g, o.Position)
		j.also = dryrun.Union(j.also, g.fetchEntry(o.Position).Claims)
		j.replaces, j.voids = o.Position, j.voids+1
	}
}

// place returns the position of the job's next attempt, or nil if another transaction has its nonce.
func (g *gateway) place(j *job) *entry.Place {
	for wait := pollEvery; ; wait = min(2*wait, 20*pollEvery) {
		j.admitted = nil
		if j.voids >= voidsBeforeLease {
			for g.contended = append(g.contended, j); j.admitted == nil; {
				g.sleep(pollEvery)
			}
		} else {
			g.attempt([]*job{j}, nil)
		}
		switch a := j.admitted; a.Status {
		case protocol.Placed:
			return &a.Place
		case protocol.Duplicate:
			g.w.mark("submission is a duplicate", g, a.Place.Position)
			return &a.Place
		case protocol.NonceUsed:
			last := g.head.Position
			if e := insist(g.node, g.w.sequencers, relay(last, func(protocol.Head) *entry.Entry { return g.w.log.attempt(j.tx.Hash, last) })); e != nil {
				return &e.Place
			}
			g.w.mark("submission is refused", g)
			return nil
		case protocol.NonceGap:
			wait = time.Duration(j.tx.Nonce-a.Next) * pollEvery / 2
		case protocol.UnknownCode:
			g.w.mark("submission needs its code", g)
		case protocol.Leased:
			g.w.mark("submission waits for a lease", g)
		case protocol.Stale:
			g.w.mark("submission has a stale witness", g)
		}
		g.sleep(wait)
	}
}

// attempt predicts the jobs in order, submits them together, and tells each what became of it.
// It is the holder of the leased keys, whose last writers are given.
func (g *gateway) attempt(jobs []*job, leased map[entry.Key]entry.Position) {
	// The leader's clock decides the time, so this one's may be no guide.
	now, then := uint64(g.wall()/time.Second), g.head.Time
	predictions := make([]*dryrun.Prediction, len(jobs))
	for i, j := range jobs {
		envs := []evm.Env{evm.Expect(&g.head, g.head.Block, then), evm.Expect(&g.head, g.head.Block+1, max(now, then+1))}
		predictions[i] = &dryrun.Prediction{Message: &j.tx.Message, Envs: envs, Also: j.also}
	}
	must(g.runner.Recent(leased).Predict(context.Background(), predictions, time.Hour))

	request := new(protocol.SubmitRequest)
	var submitted []*job
	for i, p := range predictions {
		j := jobs[i]
		if p.Claims == nil {
			g.w.mark("submission waits for a silent group", g)
			j.admitted = new(protocol.Admission)
			continue
		}
		a := entry.Attempt{Hash: j.tx.Hash, Sender: j.tx.From, Nonce: j.tx.Nonce, Raw: j.tx.Raw, Claims: p.Claims}
		request.Submissions = append(request.Submissions, protocol.Submission{Attempt: a, Replaces: j.replaces})
		request.Code, j.code = append(request.Code, j.code...), nil
		submitted = append(submitted, j)
	}
	if len(submitted) == 0 {
		return
	}
	for i, a := range g.submit(request).Admissions {
		j := submitted[i]
		for _, c := range request.Submissions[i].Attempt.Claims {
			if c.Kind == entry.Code && slices.Contains(a.Missing, c.Value) {
				if code, err := g.runner.Code(context.Background(), c.Address, c.Value); err == nil {
					j.code = append(j.code, code)
				}
			}
		}
		j.admitted = &a
	}
}

func (g *gateway) submit(request *protocol.SubmitRequest) *protocol.SubmitReply {
	request.Gateway = g.name
	reply := askLeader(g.node, func(s *sequencer, reply func(*protocol.SubmitReply, status)) { s.submit(request, reply) })
	if reply.Head.Seq > g.head.Seq {
		g.head = reply.Head
	}
	return reply
}

// serveContended leases all that the waiting jobs have touched, and submits them as one exact batch.
func (g *gateway) serveContended() {
	for ; ; g.sleep(2 * pollEvery) {
		jobs := g.contended
		if len(jobs) == 0 {
			continue
		}
		var touched entry.Claims
		for _, j := range jobs {
			touched = dryrun.Union(touched, j.also)
		}
		var take, release []protocol.LeaseRequest
		for _, c := range touched {
			take = append(take, protocol.LeaseRequest{Key: c.Key, Action: protocol.TakeLease})
			release = append(release, protocol.LeaseRequest{Key: c.Key, Action: protocol.GiveLease})
		}
		granted := g.submit(&protocol.SubmitRequest{Leases: take}).Leases
		if slices.ContainsFunc(granted, func(l protocol.Lease) bool { return l.Holder != g.name }) {
			g.submit(&protocol.SubmitRequest{Leases: release})
			g.w.mark("lease is denied", g)
			continue
		}
		g.w.mark("lease is granted", g, len(jobs), "jobs")
		g.contended = g.contended[len(jobs):]
		writers := map[entry.Key]entry.Position{}
		for _, l := range granted {
			writers[l.Key] = l.Writer
		}
		g.attempt(slices.SortedStableFunc(slices.Values(jobs), func(a, b *job) int { return int(a.tx.Nonce) - int(b.tx.Nonce) }), writers)
		g.submit(&protocol.SubmitRequest{Leases: release})
	}
}

// outcome asks the lead, then the other participants or, if all are silent, has a bystander recompute the entry.
func (g *gateway) outcome(at *entry.Place) *entry.Outcome {
	var bystanders []*host
	for group, hosts := range g.w.groups {
		if !at.Involves(entry.Group(group)) {
			bystanders = append(bystanders, hosts...)
		}
	}
	for ; ; g.sleep(4 * pollEvery) {
		for i, group := range at.Groups {
			if o, ok := askGroup(g.node, group, func(h *host) (*entry.Outcome, status) { return h.outcome(at.Position) }); ok {
				if i > 0 {
					g.w.mark("gateway has an outcome from another participant than the lead", g, at.Position)
				}
				return o
			}
		}
		if len(bystanders) == 0 {
			continue
		}
		if o, ok := askWhileBusy(g.node, []*host{pick(g.w, bystanders)}, func(h *host) (*entry.Outcome, status) { return h.recompute(at.Position) }); ok {
			g.w.mark("gateway has an outcome from a bystander", g, at.Position)
			return o
		}
	}
}

func (g *gateway) adoptOrphans() {
	for ; ; g.sleep(orphanAfter / 2) {
		g.submit(new(protocol.SubmitRequest)) // says that it lives
		request := &protocol.OrphansRequest{Gateway: g.name, AgeMs: uint32(orphanAfter.Milliseconds())}
		for _, e := range readLeader(g.node, func(m *order.Machine) []*entry.Entry { return m.Orphans(request).Entries }) {
			if g.jobs[e.Hash] == nil {
				g.w.mark("gateway adopts an orphan", g, e.Position)
				tx, err := evm.Decode(e.Raw, e.Sender)
				must(err)
				tx.Hash = e.Hash
				g.take(tx, &e.Place)
			}
		}
	}
}
