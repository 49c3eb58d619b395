package sequencer

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/lab/known"
)

func TestOnlyTheOperatorBeginsOrCancelsAMove(t *testing.T) {
	if clocktest.Run(t, TestOnlyTheOperatorBeginsOrCancelsAMove) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 1, Groups: 2, Replicas: 1}, eager)
	g.submit(1)
	all := entry.Range{Last: common.MaxAddress}
	sequencer := g.Dial("sequencer-0").Leader().Peer
	for what, request := range map[string]*protocol.MoveRequest{
		"begin":               {Range: all, To: 1},
		"cancel":              {Range: all, Cancel: true},
		"cancel, with a page": {Range: all, Cancel: true, Page: new(protocol.MovePage)},
	} {
		if reply, err := protocol.Move.Call(t.Context(), sequencer, request); rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("%s: got %+v, %v", what, reply, err)
		}
	}
	if moves, err := g.operator.Moves(t.Context()); err != nil || len(moves) > 0 {
		t.Errorf("under way: %+v, %v", moves, err)
	}
	if _, err := protocol.Move.Call(t.Context(), sequencer, &protocol.MoveRequest{Range: all, To: 1, Page: new(protocol.MovePage)}); err != nil {
		t.Errorf("a sequencer's page: %v", err)
	}
	if reply, err := protocol.Move.Call(t.Context(), g.operator.Leader().Peer, &protocol.MoveRequest{Range: all, To: 1}); err != nil || reply.Refusal != "" {
		t.Errorf("the operator: got %+v, %v", reply, err)
	}
}

func TestASubmissionCarriesNoCommandOfTheOperator(t *testing.T) {
	if clocktest.Run(t, TestASubmissionCarriesNoCommandOfTheOperator) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 1, Lanes: 1, Groups: 2, Replicas: 1}, eager)
	g.submit(1)
	for _, caller := range []string{"gateway-0", "lane-0"} {
		for what, request := range map[string]*protocol.SubmitRequest{
			"a move": {Move: &protocol.MoveRequest{Range: entry.Range{Last: common.MaxAddress}, To: 1}},
			"a team": {Team: &protocol.TeamChange{Name: "thieves"}},
		} {
			if reply, err := protocol.Submit.Call(t.Context(), g.Dial(caller).Leader().Peer, request); rpc.CodeOf(err) != rpc.Denied {
				t.Errorf("%s, %s: got %+v, %v", caller, what, reply, err)
			}
		}
	}
	if moves, err := g.operator.Moves(t.Context()); err != nil || len(moves) > 0 {
		t.Errorf("under way: %+v, %v", moves, err)
	}
}

func TestASubmissionCarriesNoReportOrCursor(t *testing.T) {
	if clocktest.Run(t, TestASubmissionCarriesNoReportOrCursor) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 1, Lanes: 1, Groups: 1, Replicas: 1}, eager)
	g.submit(1)
	for what, request := range map[string]*protocol.SubmitRequest{
		"a report": {Refusals: &protocol.RefusalReport{Gateway: "gateway-0", Life: 1, Number: 1}},
		"credits":  {Credits: &protocol.CreditReport{Through: 1}},
		"a cursor": {Cursor: new(protocol.CursorChange)},
	} {
		if reply, err := protocol.Submit.Call(t.Context(), g.Dial("lane-0").Leader().Peer, request); rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("%s: got %+v, %v", what, reply, err)
		}
	}
}

func TestAGatewayCannotSendAsAnybody(t *testing.T) {
	known.Bug(t, 311).FailsWith("nobody has signed")
	if clocktest.Run(t, TestAGatewayCannotSendAsAnybody) {
		return
	}
	if g := newGroup(t, cluster.Shape{Sequencers: 1}, Run); g.try(patience) == nil {
		t.Error("the log has saved a transaction that nobody has signed")
	}
}
