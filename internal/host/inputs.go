package host

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/entry"
	"weft.dev/weft/internal/network"
	"weft.dev/weft/internal/protocol"
	"weft.dev/weft/internal/schedule"
)

const (
	// doubtAfter is how long an input may take before its group's health is checked.
	doubtAfter = 25 * time.Millisecond
	// silentFor is how long a group found silent is not waited for.
	silentFor = 200 * time.Millisecond
	// lookBack bounds how many entries are fetched at once for a chain of recomputation.
	lookBack = 512
)

// A rescuer holds what recomputation needs between one input and the next.
type rescuer struct {
	fetching sync.Mutex

	mu       sync.Mutex
	verdicts map[entry.Group]*verdict
	entries  map[entry.Position]*entry.Entry
}

// A verdict on a group's health, which all who wait for the group share.
type verdict struct {
	ready  chan struct{}
	silent bool
	until  time.Time
}

func (r *rescuer) forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.entries = nil
}

// lastVerdict returns the verdict on a group if one is in force or under way. The lock is held.
func (r *rescuer) lastVerdict(g entry.Group) *verdict {
	if v := r.verdicts[g]; v != nil && (v.until.IsZero() || time.Now().Before(v.until)) {
		return v
	}
	return nil
}

func (r *rescuer) knownSilent(g entry.Group) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	v := r.lastVerdict(g)
	return v != nil && v.silent
}

func (e *engine) silent(g entry.Group) bool {
	r := &e.rescuer
	r.mu.Lock()
	if v := r.lastVerdict(g); v != nil {
		r.mu.Unlock()
		<-v.ready
		return v.silent
	}
	v := &verdict{ready: make(chan struct{})}
	if r.verdicts == nil {
		r.verdicts = map[entry.Group]*verdict{}
	}
	r.verdicts[g] = v
	r.mu.Unlock()

	silent := network.Silent(e.env.Network.Hosts(g))
	r.mu.Lock()
	defer r.mu.Unlock()
	if v.silent, v.until = silent, time.Now().Add(doubtAfter); silent {
		v.until = time.Now().Add(silentFor)
	}
	close(v.ready)
	return silent
}

// ask gets inputs from one position of a group. The request leaves when the entry
// arrives, so the answer is usually sent the moment that it exists.
//
// The first to be asked is the writer's lead: the key's own group may be waiting
// for that one itself, and two hops on a hot chain are one too many.
func (e *engine) ask(g entry.Group, needs []schedule.Need) {
	request := &protocol.AwaitRequest{Position: needs[0].Position, State: true}
	e.awaitGroup(g, e.env.Network.Hosts(g), request, func(outcome *entry.Outcome) {
		if outcome != nil {
			e.change(func() { e.graph.Learn(outcome) })
		}
		for i, need := range needs {
			switch {
			case !e.lacking(need):
			case need.Group == g:
				go e.rescue(need)
			default:
				e.ask(need.Group, needs[i:i+1])
			}
		}
	})
}

// awaitGroup asks hosts for an outcome that group g computes. It calls then once:
// with nil if they do not have it, or as soon as the group proves silent.
func (e *engine) awaitGroup(g entry.Group, hosts []*network.Member, request *protocol.AwaitRequest, then func(*entry.Outcome)) {
	if e.rescuer.knownSilent(g) {
		then(nil)
		return
	}
	e.metrics.asked.Inc()
	var over atomic.Bool
	ctx, cancel := context.WithCancel(e.ctx)
	end := func(outcome *entry.Outcome) {
		if !over.Swap(true) {
			cancel()
			then(outcome)
		}
	}
	doubt := time.AfterFunc(doubtAfter, func() {
		for !e.silent(g) {
			select {
			case <-ctx.Done():
				return
			case <-time.After(doubtAfter):
			}
		}
		end(nil)
	})
	network.Go(ctx, hosts, protocol.Await, request, network.Patience, func(outcome *entry.Outcome, _ error) {
		doubt.Stop()
		end(outcome)
	})
}

func (e *engine) lacking(need schedule.Need) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.graph.Lacks(need)
}

// rescue does without a group: it asks the entry's other participants, and
// failing that runs the entry itself.
func (e *engine) rescue(need schedule.Need) {
	en := e.fetchEntry(need.Since, need.Position)
	if en == nil {
		return
	}
	others := slices.DeleteFunc(slices.Clone(en.Groups), func(g entry.Group) bool {
		return g == need.Group || g == e.env.Self.Group || e.rescuer.knownSilent(g)
	})
	if len(others) > 0 {
		ctx, cancel := context.WithTimeout(e.ctx, 2*doubtAfter)
		defer cancel()
		request := &protocol.AwaitRequest{Position: need.Position, State: true}
		if outcome, err := network.Ask(ctx, e.env.Network.Participants(others), protocol.Await, request, network.Patience); err == nil {
			e.change(func() { e.graph.Learn(outcome) })
		}
	}
	if e.lacking(need) {
		e.recompute(en)
	}
}

func (e *engine) recompute(en *entry.Entry) {
	msg := message(en)
	e.change(func() { e.graph.Recompute(en, msg) })
}

// fetchEntry returns the entry at p, or nil if the engine stops first. It takes
// those after since along, so that a chain does not cost a round trip for each link.
func (e *engine) fetchEntry(since, p entry.Position) *entry.Entry {
	r := &e.rescuer
	if since < p-1 { // one range at a time: the next is usually within it
		r.fetching.Lock()
		defer r.fetching.Unlock()
	}
	r.mu.Lock()
	en := r.entries[p]
	r.mu.Unlock()
	for en == nil && e.ctx.Err() == nil {
		request := &protocol.EntriesRequest{}
		for q := p; q > since && p-q < lookBack; q-- {
			request.Positions = append(request.Positions, q)
		}
		reply, err := network.Ask(e.ctx, e.env.Network.Relays(), protocol.Entries, request, 4*network.Patience)
		if err != nil || len(reply.Entries) == 0 {
			if since == p-1 && e.ctx.Err() == nil {
				e.env.Log.Warn("an input can be neither asked for nor recomputed", "position", p, "err", err)
				time.Sleep(maxWait)
			}
			since = p - 1 // relays may have kept only what is really needed
			continue
		}
		r.mu.Lock()
		if r.entries == nil {
			r.entries = map[entry.Position]*entry.Entry{}
		}
		for _, fetched := range reply.Entries {
			r.entries[fetched.Position] = fetched
		}
		en = r.entries[p]
		r.mu.Unlock()
	}
	return en
}
