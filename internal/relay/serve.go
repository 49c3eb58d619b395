package relay

import (
	"cmp"
	"context"
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/logstream"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/workers"
	"weft.dev/weft/internal/relay/logstore"
)

const (
	// lookupWait is how long a lookup waits for the log to be long enough.
	lookupWait = 500 * time.Millisecond
	maxSources = 512
)

func (r *Relay) serve() {
	s, old := r.env.Server, r.followOld
	protocol.Follow.HandleInline(s, func(ctx context.Context, request *protocol.FollowRequest, reply func(*protocol.FollowReply, error)) {
		r.recent.follow(&poll{FollowRequest: request, since: time.Now(), shown: peers.CallerProof(ctx), reply: reply, old: old})
	})
	protocol.Lateness.HandleInline(s, func(_ context.Context, _ *protocol.None, reply func(*protocol.LatenessReply, error)) {
		reply(&protocol.LatenessReply{Micros: r.lateness().Microseconds()}, nil)
	})
	protocol.Tail.Handle(s, r.batches)
	logstream.Serve(s, r.batches)
	protocol.Entries.Handle(s, r.entries)
	protocol.Settlements.Handle(s, r.settlements)
	protocol.Stretch.Handle(s, r.stretch)
	protocol.Find.Handle(s, r.find)
	protocol.Holds.Handle(s, r.holds)
	protocol.Block.Handle(s, r.block)
	protocol.CompareBatch.Handle(s, r.compareBatch)
	protocol.Locate.Handle(s, r.locate)
	protocol.Share.Handle(s, r.share)
	protocol.LastEntries.Handle(s, r.lastEntries)
	protocol.Sender.Handle(s, r.sender)
	protocol.Code.Handle(s, r.code())
	protocol.Restarts.Handle(s, func(context.Context, *protocol.None) (*protocol.RestartsReply, error) {
		return &protocol.RestartsReply{Restarts: r.recent.restarts()}, nil
	})
	protocol.Activity.Handle(s, r.activity)
	protocol.Contention.Handle(s, r.contention)
	r.env.OnHealth(func(health *protocol.HealthReply) {
		head := r.recent.end()
		health.Position, health.Block, health.Full = head.Position, head.Block, r.Full()
		health.UnsealedMs, health.OldestBlock = r.unsealedMs.Load(), r.oldest.Load()
	})
}

func (r *Relay) batches(ctx context.Context, request *protocol.TailRequest) (*protocol.TailReply, error) {
	ctx, cancel := context.WithTimeout(ctx, longPoll)
	defer cancel()
	_ = r.recent.reach(ctx, func(h *protocol.Head) bool { return h.Seq > request.After }, false) // no news is an answer too
	page, ok := r.recent.after(request.After)
	if !ok {
		return r.tailOld(ctx, request)
	}
	reply := &protocol.TailReply{Batches: make(entry.CompressedBatches, len(page)), End: r.recent.end().Seq}
	for i, b := range page {
		reply.Batches[i] = b.Compressed()
	}
	return reply, nil
}

func (r *Relay) entries(ctx context.Context, request *protocol.EntriesRequest) (*protocol.EntriesReply, error) {
	var last entry.Position
	for _, p := range request.Positions {
		last = max(last, p)
	}
	ctx, cancel := context.WithTimeout(ctx, lookupWait)
	defer cancel()
	if err := r.recent.reach(ctx, func(h *protocol.Head) bool { return h.Position >= last }, false); err != nil {
		return nil, err
	}
	// Many hosts may start to recompute at once. The log's followers come first.
	if err := r.lookups.Acquire(ctx, 1); err != nil {
		return nil, rpc.Errorf(rpc.NotReady, "the relay is busy")
	}
	defer r.lookups.Release(1)
	var spared entry.Position
	reply, size := &protocol.EntriesReply{}, 0
	_ = r.withArchive(func(a *logstore.Archive) error { // memory serves without one
		spared = a.Spared()
		reply.PrunedThrough, _ = a.Pruned()
		return nil
	})
	positions, listed := slices.Clone(request.Positions), map[entry.Position]bool{0: true}
	limit := min(cmp.Or(request.Limit, maxSources), maxSources)
	list := func(p entry.Position) {
		if !listed[p] && len(positions) < limit && size < limits.PageBytes && p > spared && r.recent.has(p) {
			positions, listed[p] = append(positions, p), true
		}
	}
	for i := 0; i < len(positions) && (i < len(request.Positions) || size < limits.PageBytes); i++ {
		e, note, err := r.entry(positions[i], spared)
		if err != nil {
			return nil, err
		}
		if size += e.Size(); size > limits.ListBytes {
			return nil, rpc.Errorf(rpc.Invalid, "%d entries are too many for one reply", len(request.Positions))
		}
		switch reply.Entries = append(reply.Entries, e); {
		case !request.Sources:
		case note != nil:
			reply.Settled = append(reply.Settled, *note)
		default:
			list(e.Previous)
			for k := range e.Claims {
				list(e.Claims[k].Writer)
			}
		}
	}
	return reply, nil
}

// entry returns the entry at a position, and its settlement if that is known.
func (r *Relay) entry(p, spared entry.Position) (e *entry.Entry, note *entry.Settlement, err error) {
	if found, packed := r.recent.lookUp(p); found.batch != nil && p > spared {
		e = new(entry.Entry)
		if err = found.unpackInto(e); err == nil && packed != nil {
			note = new(entry.Settlement)
			*note, err = packed.UnpackNote()
		}
		return e, note, err
	}
	e, err = read(r, func(v *logstore.View) (*entry.Entry, error) {
		e, err := v.Entry(p)
		if err == nil {
			note = v.SettlementAt(p)
		}
		return e, err
	})
	return e, note, err
}

// lookUp answers from an archive that is long enough, and has all that was in memory when the request came.
func lookUp[Reply any](ctx context.Context, r *Relay, enough func(*protocol.Head) bool, answer func(*logstore.View) (*Reply, error)) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupWait)
	defer cancel()
	if err := r.recent.reach(ctx, enough, true); err != nil {
		return nil, err
	}
	return read(r, func(v *logstore.View) (*Reply, error) {
		if !enough(&v.Head) {
			return nil, rpc.Errorf(rpc.NotReady, "the relay has just replaced its archive")
		}
		return answer(v)
	})
}

func (r *Relay) find(ctx context.Context, request *protocol.FindRequest) (*protocol.EntriesReply, error) {
	enough := func(h *protocol.Head) bool { return h.Seq >= request.Seq }
	return lookUp(ctx, r, enough, func(v *logstore.View) (*protocol.EntriesReply, error) {
		pruned, _ := v.Pruned()
		return &protocol.EntriesReply{Entries: v.Find(request.Hash), PrunedThrough: pruned}, nil
	})
}

func (r *Relay) holds(ctx context.Context, request *protocol.HoldsRequest) (*protocol.HoldsReply, error) {
	enough := func(h *protocol.Head) bool { return h.Seq >= request.Seq }
	return lookUp(ctx, r, enough, func(v *logstore.View) (*protocol.HoldsReply, error) {
		reply := &protocol.HoldsReply{Held: make([]bool, len(request.Hashes))}
		for i, hash := range request.Hashes {
			reply.Held[i] = len(v.Find(hash)) > 0
		}
		return reply, nil
	})
}

func (r *Relay) block(ctx context.Context, request *protocol.BlockRequest) (*protocol.BlockReply, error) {
	enough := func(h *protocol.Head) bool {
		begun, sealed := h.Block >= request.Number, h.Block > request.Number || request.Number == 0
		if request.At != 0 {
			begun, sealed = h.Position >= request.At, h.Sealed >= request.At
		}
		return h.Seq >= request.Seq && (sealed || begun && request.Open)
	}
	return lookUp(ctx, r, enough, func(v *logstore.View) (*protocol.BlockReply, error) {
		number := request.Number
		if request.At != 0 {
			var err error
			if number, err = v.BlockOf(request.At); err != nil {
				return nil, err
			}
		}
		block, err := v.Block(number, request.List, request.Raw)
		if err == nil && request.Through != 0 {
			block = block.Extend(request.Through, func(n uint64) (*protocol.BlockReply, error) { return v.Block(n, false, false) })
		}
		return block, err
	})
}

func (r *Relay) locate(ctx context.Context, request *protocol.FindRequest) (*protocol.LocateReply, error) {
	enough := func(h *protocol.Head) bool { return h.Seq >= request.Seq }
	return lookUp(ctx, r, enough, func(v *logstore.View) (*protocol.LocateReply, error) {
		block, found := v.Locate(request.Hash)
		pruned, _ := v.Pruned()
		return &protocol.LocateReply{Found: found, Block: block, PrunedThrough: pruned}, nil
	})
}

func (r *Relay) share(ctx context.Context, request *protocol.ShareRequest) (*protocol.ShareReply, error) {
	enough := func(h *protocol.Head) bool { return h.Position >= request.Last }
	return lookUp(ctx, r, enough, func(v *logstore.View) (*protocol.ShareReply, error) { return v.Share(request) })
}

func (r *Relay) lastEntries(ctx context.Context, request *protocol.LastEntriesRequest) (*protocol.LastEntriesReply, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupWait)
	defer cancel()
	if err := r.recent.reach(ctx, func(h *protocol.Head) bool { return h.Position >= request.Last }, false); err != nil {
		return nil, err
	}
	return r.recent.lastEntries(request.After, request.Last), nil
}

func countsAtOnce() int64 { return int64(max(2, workers.Cores()/2)) }

func (r *Relay) sender(ctx context.Context, request *protocol.SenderRequest) (*protocol.SenderReply, error) {
	enough := func(h *protocol.Head) bool {
		return h.Seq >= request.Seq && (h.Position >= request.At || request.At == entry.Forever)
	}
	return lookUp(ctx, r, enough, func(v *logstore.View) (*protocol.SenderReply, error) {
		// Clients can ask this of a sequencer's own process, so it must not take every core.
		ctx, cancel := context.WithTimeout(ctx, lookupWait)
		defer cancel()
		if err := r.counts.Acquire(ctx, 1); err != nil {
			return nil, rpc.Errorf(rpc.NotReady, "the relay is busy")
		}
		defer r.counts.Release(1)
		began := time.Now()
		reply, err := v.Sender(request.Address, request.At)
		if err == nil {
			reply.WorkMicros = time.Since(began).Microseconds()
		}
		return reply, err
	})
}

// code returns the handler of Code, which also knows the genesis.
func (r *Relay) code() func(context.Context, *protocol.CodeRequest) (*protocol.CodeReply, error) {
	genesis := r.env.Genesis()
	return func(ctx context.Context, request *protocol.CodeRequest) (*protocol.CodeReply, error) {
		if code, err := genesis.Code(request.Hash); code != nil || err != nil {
			return &protocol.CodeReply{Code: code}, err
		}
		find := func(v *logstore.View) (*protocol.CodeReply, error) {
			if code, ok := v.Code(request.Hash); ok {
				return &protocol.CodeReply{Code: code}, nil
			}
			return nil, rpc.Errorf(rpc.NotReady, "the relay's log has no code with hash %s", request.Hash)
		}
		if reply, err := read(r, find); err == nil { // only new code has to wait for a write
			return reply, nil
		}
		return lookUp(ctx, r, func(*protocol.Head) bool { return true }, find)
	}
}
