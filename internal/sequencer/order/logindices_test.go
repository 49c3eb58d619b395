package order

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

func TestASnapshotWithinABlockKeepsItsIndicesAndItsAllowance(t *testing.T) {
	file, wallMs, senders := &cluster.File{Groups: 1}, int64(1_000_000), uint16(0)
	claiming := func(logs ...uint32) *protocol.Proposal {
		request := new(protocol.SubmitRequest)
		for _, n := range logs {
			senders++
			a := entry.Attempt{Sender: common.Address{byte(senders >> 8), byte(senders)}, LogClaim: n}
			request.Submissions = append(request.Submissions, protocol.Submission{Attempt: a, Speculative: true})
		}
		return &protocol.Proposal{WallMs: wallMs, Requests: []*protocol.SubmitRequest{request}}
	}
	m := New(file)
	for m.Snapshot() == nil {
		wallMs += 100
		m.Apply(claiming(5000))
	}
	restored, err := Restore(file, m.Snapshot()())
	if err != nil {
		t.Fatal(err)
	}
	_, replies := restored.Apply(claiming(5000, 3000))
	if got := replies[0].Admissions; got[0].Status != protocol.Inexact || got[1].Place.FirstLog != 5001 {
		t.Errorf("it answers %+v", got)
	}
}
