package host

import (
	"context"
	"slices"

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
	h.reserve.Run(ctx, h.storeBytes, h.lackRoom)
}

func (h *host) storeBytes() uint64 {
	if r := h.replica.Load(); r != nil {
		return r.store.DiskBytes()
	}
	return 0
}

// lackRoom is for a host that lacks room itself.
func (h *host) lackRoom(ctx context.Context) []bool {
	own := &protocol.StockReply{LacksRoom: true}
	if r := h.replica.Load(); r != nil && !h.isNew.Load() { // a part of the state counts as none
		own.Stored = r.position()
	}
	stocks := []*protocol.StockReply{own}
	for _, stock := range askAll(ctx, h.env.Network.Others(h.env.Network.Hosts(h.env.Self.Group)), func(ctx context.Context, m *peers.Member) (*protocol.StockReply, error) {
		return protocol.Stock.Call(ctx, m.Peer, &protocol.StockRequest{})
	}) {
		stocks = append(stocks, stock)
	}
	return votesOf(stocks)
}

// votesOf leaves out a new host that has yet to get the group's state. That its copy does not fit is no reason to stop the others.
func votesOf(stocks []*protocol.StockReply) (lacks []bool) {
	hasState := slices.ContainsFunc(stocks, func(s *protocol.StockReply) bool { return s.Stored > 0 })
	for _, stock := range stocks {
		if stock.Stored > 0 || !hasState {
			lacks = append(lacks, stock.LacksRoom)
		}
	}
	return lacks
}
