package order_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/order"
)

func TestACancelledMoveHoldsUpOnlyMovesToItsGroup(t *testing.T) {
	const lost, other = entry.Group(3), entry.Group(4)
	m := order.New(&cluster.File{Groups: 2})
	ask := func(taken bool, request protocol.MoveRequest) {
		t.Helper()
		_, replies := m.Apply(&protocol.Proposal{WallMs: 1.7e12, Requests: []*protocol.SubmitRequest{{Move: &request}}})
		if refusal := replies[0].Move.Refusal; taken != (refusal == "") {
			t.Fatalf("%+v: the refusal is %q", request, refusal)
		}
	}
	// finishPhase tells the sequencer that the group in turn has no more keys of the range.
	finishPhase := func(r entry.Range, to entry.Group) {
		t.Helper()
		for _, s := range m.Moves(new(protocol.MovesRequest)).Moves {
			if s.Range == r && s.To == to {
				ask(true, protocol.MoveRequest{Range: r, To: to, Page: &protocol.MovePage{After: s.Last, Scanned: s.Scanned, Start: s.Next}})
				return
			}
		}
		t.Fatalf("%v is not being moved to group %d", r, to)
	}
	var r entry.Range
	for n := range byte(20) { // more than may be under way
		r = entry.Range{First: common.Address{n}, Last: common.Address{n}}
		ask(true, protocol.MoveRequest{Range: r, To: lost})
		ask(true, protocol.MoveRequest{Range: r, Cancel: true})
	}
	ask(true, protocol.MoveRequest{Range: r, To: other})
	finishPhase(r, other)
	finishPhase(r, other)
	if g := placement.New(2).With(m.Moves(new(protocol.MovesRequest)).Placements...).GroupOf(r.First); g != other {
		t.Fatalf("the range is in group %d", g)
	}

	// The lost group may have copies that are out of date, so nothing of the range goes there until it has dropped them.
	ask(false, protocol.MoveRequest{Range: r, To: lost})
	ask(false, protocol.MoveRequest{Range: entry.Range{First: r.First, Last: common.MaxAddress}, To: lost})
	ask(true, protocol.MoveRequest{Range: r, Cancel: true})
	finishPhase(r, lost)
	ask(true, protocol.MoveRequest{Range: r, To: lost})
}

func TestCancelledMovesToALostGroupStopNoOthers(t *testing.T) {
	m := order.New(&cluster.File{Groups: 2})
	for lost := range entry.Group(10) {
		for n := range 300 {
			address := common.Address{byte(n), byte(n >> 8)}
			r := entry.Range{First: address, Last: address}
			begin := &protocol.MoveRequest{Range: r, To: 3 + lost}
			if err := m.CheckRoom(begin); err != nil && n == 0 {
				t.Fatalf("with %d groups lost, a move to another is refused: %v", lost, err)
			} else if err != nil {
				continue
			}
			requests := []*protocol.SubmitRequest{{Move: begin}, {Move: &protocol.MoveRequest{Range: r, Cancel: true}}}
			if _, replies := m.Apply(&protocol.Proposal{WallMs: 1.7e12, Requests: requests}); replies[0].Move.Refusal != "" {
				t.Fatal(replies[0].Move.Refusal)
			}
		}
	}
}
