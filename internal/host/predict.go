package host

import (
	"context"
	"sync"

	"weft.dev/weft/internal/dryrun"
	"weft.dev/weft/internal/protocol"
)

// servePredictions makes dry runs for gateways. A host that is never asked pays nothing for that.
func (h *host) servePredictions(ctx context.Context) {
	local := func(ctx context.Context, request *protocol.WitnessRequest) (*protocol.WitnessReply, error) {
		if e := h.engine.Load(); e != nil {
			return e.witness(ctx, request)
		}
		return nil, h.notReady()
	}
	runner := sync.OnceValue(func() *dryrun.Runner {
		r := dryrun.AtHost(h.env.Network, h.env.Cluster.ChainID, h.env.Self.Group, local)
		go r.Track(ctx)
		return r
	})
	handle(h, protocol.Predict, func(e *engine, ctx context.Context, request *protocol.PredictRequest) (*protocol.PredictReply, error) {
		if !e.current() {
			return nil, e.notReady()
		}
		return runner().Answer(ctx, request)
	})
}
