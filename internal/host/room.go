package host

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

// keepReserve runs until the context ends, whether or not a store is open.
func (h *host) keepReserve(ctx context.Context) {
	h.env.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_host_lacks_room", Help: "1 while the host's disk is within its reserve."}, func() float64 {
		if h.reserve.LacksRoom() {
			return 1
		}
		return 0
	})
	h.reserve.Run(ctx, h.storeBytes, h.othersLackRoom)
}

func (h *host) storeBytes() uint64 {
	if r := h.replica.Load(); r != nil {
		return r.store.DiskBytes()
	}
	return 0
}

func (h *host) othersLackRoom(ctx context.Context) (lacks []bool) {
	for _, stock := range askAll(ctx, h.env.Network.Others(h.env.Network.Hosts(h.env.Self.Group)), func(ctx context.Context, m *peers.Member) (*protocol.StockReply, error) {
		return protocol.Stock.Call(ctx, m.Peer, &protocol.StockRequest{})
	}) {
		lacks = append(lacks, stock.LacksRoom)
	}
	return lacks
}
