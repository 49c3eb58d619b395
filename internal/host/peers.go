package host

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/snapshot"
)

const surveyTimeout = 500 * time.Millisecond

// servePeers answers what needs only the store. A host that is catching up does
// too, so that replicas which restart together reach the furthest of them.
func (h *host) servePeers() {
	protocol.Stock.Handle(h.env.Server, h.stock)
	protocol.Scrub.Handle(h.env.Server, h.prove)
	protocol.Outcomes.Handle(h.env.Server, h.outcomes)
}

func (h *host) stock(_ context.Context, request *protocol.StockRequest) (_ *protocol.StockReply, err error) {
	r := h.replica.Load()
	if r == nil {
		return nil, h.notReady()
	}
	reply := &protocol.StockReply{
		Oldest: r.store.Oldest(), Stored: r.position(), Results: r.store.Count(),
		DiskBytes: r.store.DiskBytes(), Disputed: r.disputed.Load(), Stranded: r.stranded.Load(), Damaged: r.scrubber.Damage() != nil,
		Lags: r.lags.Load(), LacksRoom: h.reserve.LacksRoom() && !h.isNew.Load(),
	}
	reply.At = min(max(request.At, reply.Oldest), reply.Stored)
	reply.Unchecked, reply.Abstains = !r.store.IsChecked(), r.store.Abstains(reply.At)
	reply.Tally, err = r.store.Tally(reply.At)
	return reply, err
}

func (h *host) outcomes(ctx context.Context, request *protocol.OutcomesRequest) (*protocol.OutcomesReply, error) {
	r, e := h.replica.Load(), h.engines.Running()
	switch {
	case r.isOnTrial(ctx):
	case r == nil || r.disputed.Load() || request.Last != 0 && e == nil:
		return nil, h.notReady()
	case request.Last != 0:
		if err := e.AwaitStored(ctx, request.Last); err != nil {
			return nil, err
		}
	}
	end := r.position()
	reply := &protocol.OutcomesReply{Through: request.After, Stored: end, Reached: r.store.Reached()}
	var err error
	switch last := min(end, cmp.Or(request.Last, end)); {
	case last <= request.After:
	case request.Packed:
		reply.Packed, reply.Through, err = r.store.Packed(request.After, last, packedPageBytes)
	default:
		reply.Results, reply.Through, err = r.store.Results(request.After, last, limits.PageBytes)
	}
	reply.Unchecked = !r.store.IsChecked()
	if request.Last == 0 && len(reply.Results)+len(reply.Packed) > 0 && reply.Through < end {
		r.lent.Store(true)
	}
	return reply, err
}

// isOnTrial reports whether the replica is disputed, and the caller is the operator, who must read its store to judge it.
func (r *replica) isOnTrial(ctx context.Context) bool {
	return r != nil && r.disputed.Load() && rpc.CallerRole(ctx) == cluster.Operator
}

func (r *replica) scanOnTrial(ctx context.Context, request *protocol.ScanRequest) (*protocol.ScanReply, error) {
	if !r.isOnTrial(ctx) {
		return nil, r.notReady()
	}
	return r.store.Scan(request)
}

func (r *replica) isWorthCopying() bool {
	return r != nil && !r.disputed.Load() && r.scrubber.Damage() == nil
}

// freeze is an upload.Freeze.
func (h *host) freeze(dir string) (isStillSound func() bool, _ error) {
	r := h.replica.Load()
	if !r.isWorthCopying() {
		return nil, h.notReady()
	}
	return func() bool { return r.isWorthCopying() && r.store.Err() == nil }, r.store.Checkpoint(dir)
}

// checkpoint makes a snapshot. A host that lacks room may never end a sync, so it gives what is durable, and its results or the log have the rest.
func (h *host) checkpoint(dir string) error {
	r := h.replica.Load()
	if !r.isWorthCopying() {
		return h.notReady()
	}
	checkpoint := r.store.Checkpoint
	if h.reserve.LacksRoom() {
		defer h.reserve.MakeRoom()()
		checkpoint = r.store.CheckpointDurable
	}
	if err := checkpoint(dir); err != nil {
		return err
	}
	if err := snapshot.MarkOrigin(h.env.FS, dir, r.origin); err != nil {
		return err
	}
	return h.env.MarkCopy(StateFolder, dir)
}

// A peer is another replica of the group, as it has just described itself.
type peer struct {
	*peers.Member
	*protocol.StockReply
	differs bool // from this one, at At
}

func (p peer) usable() bool { return !p.Disputed && !p.differs }

func (r *replica) others() []*peers.Member {
	peers := r.env.Network.Others(r.env.Network.Hosts(r.env.Self.Group))
	slices.Reverse(peers) // those that stand by have more to spare
	return peers
}

// survey returns the peers that answer soon, in random order, so that a bad one is not tried first for ever.
func (r *replica) survey(ctx context.Context, at entry.Position) (replicas []peer) {
	for m, stock := range askAll(ctx, r.others(), func(ctx context.Context, m *peers.Member) (*protocol.StockReply, error) {
		return protocol.Stock.Call(ctx, m.Peer, &protocol.StockRequest{At: at})
	}) {
		own, err := r.store.Tally(stock.At)
		replicas = append(replicas, peer{m, stock, err == nil && own != stock.Tally})
	}
	rand.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	return replicas
}

// askAll returns the answers of those members that give one soon.
func askAll[Reply any](ctx context.Context, members []*peers.Member, ask func(context.Context, *peers.Member) (Reply, error)) map[*peers.Member]Reply {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	replies := map[*peers.Member]Reply{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, m := range members {
		calls.Go(func() {
			if reply, err := ask(ctx, m); err == nil {
				mu.Lock()
				defer mu.Unlock()
				replies[m] = reply
			}
		})
	}
	calls.Wait()
	return replies
}
