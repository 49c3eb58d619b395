package host

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/engine"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// serveState answers the questions about state that a host may take without an engine.
func (h *host) serveState() {
	handleOld(h, protocol.Read, (*engine.Engine).Read, (*replica).readStranded)
	handleOld(h, protocol.Reads, (*engine.Engine).Reads, (*replica).readsStranded)
	handleOld(h, protocol.Code, (*engine.Engine).Code, (*replica).storedCode)
	handleOld(h, protocol.Scan, (*engine.Engine).Scan, (*replica).scanOnTrial)
}

// handleOld is handle for a question that an archive host also answers while it is stranded. It may have the last copy of that state.
// A disputed host may answer it too, if the operator asks.
func handleOld[Request, Reply any](h *host, method *rpc.Method[Request, Reply],
	answer func(*engine.Engine, context.Context, *Request) (*Reply, error), stranded func(*replica, context.Context, *Request) (*Reply, error)) {
	method.Handle(h.env.Server, func(ctx context.Context, request *Request) (*Reply, error) {
		if e := h.engines.Running(); e != nil {
			return answer(e, ctx, request)
		}
		if r := h.replica.Load(); r.isOnTrial(ctx) || r != nil && h.env.Self.Archive && r.stranded.Load() && !r.disputed.Load() {
			return stranded(r, ctx, request)
		}
		return nil, h.notReady()
	})
}

// readStranded answers for the positions that the store holds, although the log no longer reaches back to it.
func (r *replica) readStranded(ctx context.Context, request *protocol.ReadRequest) (_ *protocol.ReadReply, err error) {
	if r.disputed.Load() {
		return nil, r.notReady()
	}
	if end := r.position(); request.At > end {
		if r.isLost(ctx, request.At) {
			return nil, rpc.Errorf(rpc.Pruned, "position %d has been pruned: the archive of %s ends at position %d", request.At, r.env.Self.Name, end)
		}
		return nil, r.notReady()
	}
	if err := r.env.Network.Cover(ctx, request.At); err != nil {
		return nil, err
	}
	placed, reply := r.env.Network.Placement(), &protocol.ReadReply{Values: make([]common.Hash, len(request.Keys))}
	for i, k := range request.Keys {
		if err := engine.CheckHosted(r.env.Self.Group, placed, k.Address, request.At); err != nil {
			return nil, err
		}
		if reply.Values[i], err = r.store.Get(k, request.At); err != nil {
			return nil, err
		}
	}
	return reply, nil
}

// readsStranded answers none, which has the gateway send each read alone. After a refusal it would only gather them again.
func (r *replica) readsStranded(_ context.Context, request *protocol.ReadsRequest) (*protocol.ReadsReply, error) {
	return &protocol.ReadsReply{Replies: make([]protocol.ReadReply, len(request.Reads))}, nil
}

// isLost reports whether a position beyond the store is of no use to wait for: neither history nor the log leads there, and no archive host that may have it is away.
func (r *replica) isLost(ctx context.Context, p entry.Position) bool {
	if !r.history.dropped.Load() || rpc.CodeOf(r.findLog(ctx, p, false)) != rpc.Pruned {
		return false
	}
	archives := slices.DeleteFunc(r.others(), func(m *peers.Member) bool { return !m.Archive })
	return len(health.AskAll(archives, protocol.Stock, &protocol.StockRequest{At: p})) == len(archives)
}

func (r *replica) storedCode(_ context.Context, request *protocol.CodeRequest) (*protocol.CodeReply, error) {
	code, err := r.store.Code(request.Hash)
	return &protocol.CodeReply{Code: code}, err
}
