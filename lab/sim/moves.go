package sim

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/order"
)

// hasMoves picks a quarter of each scenario's seeds.
func hasMoves(seed uint64) bool { return seed/8%4 == 3 }

// planMoves has an operator move contracts about, often the same ones, and sometimes think better of it.
func (w *world) planMoves() {
	if !w.moves {
		return
	}
	c := &w.clients
	busiest, sender := c.mix.knots[0], pick(w, theCast().senders[:regulars])
	ranges := []entry.Range{
		{First: busiest, Last: busiest}, {First: busiest, Last: c.mix.knot()},
		{First: sender, Last: sender}, {First: common.Address{byte(w.rand.IntN(256))}, Last: common.MaxAddress},
	}
	for range 2 + w.rand.IntN(10) {
		w.planMove(pick(w, ranges), 300*ms, 3000*ms)
	}
	// These are as a split's. They come early, since the log refuses them once another move has pinned their addresses.
	for range 1 + w.rand.IntN(3) {
		r := pick(w, ranges)
		r.Share = entry.ShareOf(r.First, w.file.Groups)
		w.planMove(r, 100*ms, 1000*ms)
	}
}

func (w *world) planMove(r entry.Range, earliest, latest time.Duration) {
	c, request := &w.clients, protocol.MoveRequest{Range: r, To: entry.Group(w.rand.IntN(len(w.groups)))}
	c.at(w.between(earliest, latest), func() {
		c.requestMove(request)
		if request.Cancel = w.chance(0.25); request.Cancel {
			c.sleep(w.between(0, 200*ms))
			if c.requestMove(request) {
				w.mark("move is cancelled", request.Range)
			}
		}
	})
}

func (n *node) requestMove(request protocol.MoveRequest) (taken bool) {
	reply, _ := askLeader(n, func(s *sequencer, reply func(*protocol.SubmitReply, status)) {
		s.submit(&protocol.SubmitRequest{Move: &request}, reply)
	})
	return reply.Move.Refusal == ""
}

// driveMoves runs on every gateway at once, so that movers meet.
func (g *gateway) driveMoves() {
	for ; ; g.sleep(4 * pollEvery) {
		moves := readLeader(g.node, func(m *order.Machine) []protocol.MoveState { return m.Moves(new(protocol.MovesRequest)).Moves })
		for _, move := range moves {
			head := readLeader(g.node, (*order.Machine).Head)
			if page, ok := askWhileBusy(g.node, g.w.groups[move.Groups[move.Scanned]], func(h *host) (*protocol.MovePage, status) { return h.page(move, head) }); ok {
				g.requestMove(protocol.MoveRequest{Range: move.Range, To: move.To, Page: page})
			}
		}
	}
}

// page returns a few keys from the move's cursor on, so that a move takes many steps.
func (h *host) page(move protocol.MoveState, head protocol.Head) (*protocol.MovePage, status) {
	if !h.current() {
		return nil, silent
	}
	if h.called(); h.stored() < head.Position {
		h.graph.UrgeThrough(head.Position)
		h.work()
		return nil, busy
	}
	found, err := h.store.Scan(&protocol.ScanRequest{At: head.Position, Start: move.Next})
	must(err)
	page := &protocol.MovePage{After: move.Last, Scanned: move.Scanned, Start: move.Next, Next: found.Next}
	size, copying := 2+h.w.rand.IntN(20), move.Phase == protocol.Copying
	for i, k := range found.Keys {
		if move.Range.EndsBefore(k.Address) {
			page.Next = nil
			break
		}
		if len(page.Claims) == size {
			page.Next = &k
			break
		}
		if !move.Range.Contains(k.Address) || !copying && h.w.log.placements[head.Placements].GroupOf(k.Address) == h.group {
			continue
		}
		page.Claims = append(page.Claims, entry.Claim{Key: k, Witness: entry.Witness{Value: found.Values[i], AsOf: head.Position}})
		if copying && k.Kind == entry.Code && entry.IsCodeHash(found.Values[i]) {
			code, err := h.store.Code(found.Values[i])
			must(err)
			page.Code = append(page.Code, code)
		}
	}
	return page, answered
}
