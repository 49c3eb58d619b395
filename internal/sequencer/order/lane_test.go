package order

import (
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

// Each machine stands for a sequencer, and walks its maps in an order of its own.
func TestARequestWithoutANameHasNoSayInNamingTheLane(t *testing.T) {
	want := protocol.Lane{Node: "lane-1", Term: 2}
	for range 100 {
		m := New(&cluster.File{Groups: 1})
		m.Apply(&protocol.Proposal{Requests: []*protocol.SubmitRequest{{Gateway: "gateway-0"}}})
		_, replies := m.Apply(&protocol.Proposal{Requests: []*protocol.SubmitRequest{{LaneOnly: true}, {Gateway: want.Node, LaneOnly: true}}})
		if got := replies[0].Lane; got != want {
			t.Fatalf("the lane is %+v, want %+v", got, want)
		}
	}
}
