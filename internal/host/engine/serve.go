package engine

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/workers"
)

// serve answers what only a running engine can.
func (h *Series) serve() {
	handle(h, protocol.Witness, (*Engine).witness)
	handle(h, protocol.Logs, (*Engine).logs)
	handle(h, protocol.Owners, (*Engine).owners)
	handle(h, protocol.Slots, (*Engine).slots)
	handle(h, protocol.Digest, (*Engine).digest)
	protocol.Tell.HandleInline(h.env.Server, func(ctx context.Context, request *protocol.TellRequest, reply func(*protocol.None, error)) {
		if e := h.Running(); e != nil {
			reply(new(protocol.None), e.hear(rpc.CallerName(ctx), request))
		} else {
			reply(nil, NotReady(h.env))
		}
	})
	// Inline, since a goroutine would queue behind the very runs that it is to tell of.
	protocol.Progress.HandleInline(h.env.Server, func(_ context.Context, _ *protocol.None, reply func(*protocol.ProgressReply, error)) {
		if e := h.Running(); e != nil {
			reply(e.progress(), nil)
		} else {
			reply(nil, NotReady(h.env))
		}
	})
	h.env.Server.SetReporter(func() detector.Report {
		if e := h.Running(); e != nil {
			return detector.Report{Position: entry.Position(e.executed.Load()), Waited: e.stalls.length()}
		}
		return detector.Report{}
	})
	protocol.Await.HandleInline(h.env.Server, func(_ context.Context, request *protocol.AwaitRequest, reply func(*entry.Outcome, error)) {
		if e := h.Running(); e != nil {
			e.await(request, reply)
		} else {
			reply(nil, NotReady(h.env))
		}
	})
}

func handle[Request, Reply any](h *Series, method *rpc.Method[Request, Reply], answer func(*Engine, context.Context, *Request) (*Reply, error)) {
	method.Handle(h.env.Server, func(ctx context.Context, request *Request) (*Reply, error) {
		e := h.Running()
		if e == nil {
			return nil, NotReady(h.env)
		}
		return answer(e, ctx, request)
	})
}

func (e *Engine) witness(ctx context.Context, request *protocol.WitnessRequest) (*protocol.WitnessReply, error) {
	if !e.IsCurrent() {
		return nil, NotReady(e.env)
	}
	e.follower.askedAt.Store(int64(time.Since(started)))
	var placed *placement.Map
	versions, urged := make([]schedule.Version, 0, len(request.Wants)), 0
	err := e.until(ctx, func() entry.Position {
		placed = e.env.Network.Placement()
		for _, want := range request.Wants[len(versions):] {
			if missing := e.arriving(placed, want.Key.Address, entry.Forever); missing != 0 {
				return missing
			}
			v, missing := e.graph.Answer(placed, want.Key, want.After, true)
			if missing != 0 {
				for ; missing <= e.graph.Watermark() && urged < len(request.Wants); urged++ {
					e.urgeWriter(request.Wants[urged].Key, request.Wants[urged].After)
				}
				return missing
			}
			versions = append(versions, v)
		}
		return 0
	})
	if err != nil {
		return nil, err
	}
	reply := &protocol.WitnessReply{Witnesses: make([]entry.Witness, len(versions)), Watermark: e.graph.Watermark()}
	e.unlockAfterUrging(urged)
	err = readEach(len(versions), func(i int) (err error) {
		reply.Witnesses[i].AsOf = versions[i].AsOf
		reply.Witnesses[i].Value, err = e.valueOf(placed, request.Wants[i].Key, versions[i])
		return err
	})
	if err != nil {
		return nil, err
	}
	return reply, nil
}

// Read answers protocol.Read.
func (e *Engine) Read(ctx context.Context, request *protocol.ReadRequest) (*protocol.ReadReply, error) {
	versions, urged := make([]schedule.Version, 0, len(request.Keys)), 0
	var placed *placement.Map
	err := e.until(ctx, func() entry.Position {
		if request.At > e.graph.Watermark() {
			return request.At
		}
		placed = e.env.Network.Placement()
		for _, k := range request.Keys[len(versions):] {
			if missing := e.arriving(placed, k.Address, request.At); missing != 0 {
				return missing
			}
			v, unfinished := e.graph.Answer(placed, k, request.At, false)
			if unfinished != 0 {
				for ; urged < len(request.Keys); urged++ {
					e.urgeWriter(request.Keys[urged], request.At)
				}
				return unfinished
			}
			versions = append(versions, v)
		}
		return 0
	})
	if err != nil {
		return nil, err
	}
	e.unlockAfterUrging(urged)
	reply := &protocol.ReadReply{Values: make([]common.Hash, len(versions))}
	for i, v := range versions {
		if reply.Values[i], err = e.valueOf(placed, request.Keys[i], v); err != nil {
			return nil, err
		}
	}
	return reply, nil
}

// urgeWriter urges the entry that a key's version waits for, if any. A request's
// keys may each have another, and one after another they would each take a round trip. The lock is held.
func (e *Engine) urgeWriter(k entry.Key, p entry.Position) {
	if p > e.graph.Watermark() {
		return
	}
	if _, unfinished := e.graph.At(k, p); unfinished != 0 {
		e.graph.Urge(e.graph.Task(unfinished))
	}
}

// unlockAfterUrging takes how many writers a request has urged, since that may have uncovered work.
func (e *Engine) unlockAfterUrging(urged int) {
	if urged > 0 {
		e.unlockAndStart()
	} else {
		e.mu.Unlock()
	}
}

// arriving returns what must be stored before an address that has moved here is
// known as of p: what a move brings goes only to the store. The lock is held.
func (e *Engine) arriving(placed *placement.Map, address common.Address, p entry.Position) entry.Position {
	if !e.follower.placed {
		return e.graph.Watermark()
	}
	if len(placed.Placements()) == 0 {
		return 0
	}
	if g, since := placed.At(address, p); g == e.env.Self.Group && !e.graph.Passed(since) {
		return since
	}
	return 0
}

// valueOf answers only for a position at which the group hosted the key. So every witness is true, whoever was asked.
func (e *Engine) valueOf(placed *placement.Map, k entry.Key, v schedule.Version) (common.Hash, error) {
	if err := CheckHosted(e.env.Self.Group, placed, k.Address, v.AsOf); err != nil {
		return common.Hash{}, err
	}
	if v.Stored {
		return e.store.Get(k, v.AsOf)
	}
	return v.Value, nil
}

// await is on the way of every receipt and every input, so it takes no goroutine
// unless the outcome has to come from the disk or the log.
func (e *Engine) await(request *protocol.AwaitRequest, reply func(*entry.Outcome, error)) {
	e.called()
	for _, g := range request.Suspected {
		e.env.Network.Suspect(g)
	}
	p := request.Position
	tell := func(whole *entry.Outcome) {
		if whole == nil {
			reply(nil, e.lacks(p))
			return
		}
		answer := request.Part.Of(whole)
		answer.Answerer = entry.NodeIDOf(e.env.Self.Name)
		reply(answer, nil)
	}
	w := schedule.Watcher{Tell: tell}
	if request.Recompute {
		w.Refuse = func(err error) { reply(nil, err) }
	}

	e.mu.Lock()
	defer e.unlockAndStart()
	switch t := e.graph.Task(p); {
	case e.ctx.Err() != nil:
		tell(nil)
	case t != nil && t.Outcome != nil:
		tell(t.Outcome)
	case t != nil && (t.Depth == 0 || request.Recompute): // the disk knows sooner than a recomputation, which may fail
		e.watch(p, w)
		e.graph.Urge(t)
	case request.Recompute:
		e.watch(p, w)
		e.fetch(p)
	case p > e.graph.Watermark() && !e.IsCurrent():
		tell(nil)
	case p > e.graph.Watermark():
		e.watch(p, w)
		e.expect(p)
	default:
		go func() {
			ended := e.stalls.begin()
			result, err := e.store.Result(p)
			switch ended(); {
			case err != nil:
				reply(nil, err)
			case result == nil:
				reply(nil, rpc.Errorf(rpc.Invalid, "group %d has no entry at position %d", e.env.Self.Group, p))
			default:
				tell(result.Outcome)
			}
		}()
	}
}

// Code answers protocol.Code, from what the host has at hand.
func (e *Engine) Code(_ context.Context, request *protocol.CodeRequest) (*protocol.CodeReply, error) {
	if code, ok := e.code.Get(request.Hash); ok {
		return &protocol.CodeReply{Code: code}, nil
	}
	code, err := e.store.Code(request.Hash)
	return &protocol.CodeReply{Code: code}, err
}

// AwaitStored waits until the store has everything up to p.
func (e *Engine) AwaitStored(ctx context.Context, p entry.Position) error {
	err := e.until(ctx, func() entry.Position {
		if at, _ := e.store.Position(); at < p {
			return p
		}
		return 0
	})
	if err == nil {
		e.mu.Unlock()
	}
	return err
}

// Scan answers protocol.Scan.
func (e *Engine) Scan(ctx context.Context, request *protocol.ScanRequest) (*protocol.ScanReply, error) {
	if err := e.AwaitStored(ctx, request.At); err != nil {
		return nil, err
	}
	workers.Spare()
	defer workers.EndSpare()
	return e.store.Scan(request)
}

func (e *Engine) owners(ctx context.Context, request *protocol.ReadRequest) (*protocol.OwnersReply, error) {
	if err := e.AwaitStored(ctx, request.At); err != nil {
		return nil, err
	}
	owners, err := e.store.Owners(request.Keys)
	return &protocol.OwnersReply{Owners: owners}, err
}

func (e *Engine) digest(ctx context.Context, request *protocol.DigestRequest) (*protocol.DigestReply, error) {
	if err := e.AwaitStored(ctx, request.At); err != nil {
		return nil, err
	}
	digest, err := e.store.Digest(request.At)
	return &protocol.DigestReply{Digest: digest}, err
}

// NotReady is the answer of a host that can't give one.
func NotReady(env *node.Env) error {
	return rpc.Errorf(rpc.NotReady, "%s is not ready: %s", env.Self.Name, env.NotReady())
}

// CheckHosted fails with rpc.Moved unless a group hosts an address at a position.
func CheckHosted(own entry.Group, placed *placement.Map, address common.Address, at entry.Position) error {
	if g, _ := placed.At(address, at); g != own {
		return rpc.Errorf(rpc.Moved, "group %d hosts %s at position %d, not group %d", g, address, at, own)
	}
	return nil
}
