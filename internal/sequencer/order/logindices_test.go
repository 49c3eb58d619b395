package order

import (
	"fmt"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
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

func TestAPayerThatFillsABlockWithLogsLeavesRoomForOthers(t *testing.T) {
	file, senders := &cluster.File{Groups: 1}, int64(0)
	m, wallMs := New(file), int64(1_000_000)
	fits := func(ip string, logs uint32) bool {
		senders++
		s := protocol.Submission{Attempt: entry.Attempt{Sender: common.BigToAddress(big.NewInt(senders)), LogClaim: logs}, Payer: protocol.Payer{IP: ip}}
		_, replies := m.Apply(&protocol.Proposal{Rules: compat.Version3, WallMs: wallMs, Requests: []*protocol.SubmitRequest{{Submissions: []protocol.Submission{s}}}})
		return replies[0].Admissions[0].Status != protocol.BlockFull
	}
	for m.Snapshot() == nil {
		if wallMs += 100; !fits("first", limits.TxGas/375) {
			t.Fatal("an empty block has no room for one transaction")
		}
	}
	m, err := Restore(file, m.Snapshot()())
	if err != nil {
		t.Fatal(err)
	}
	if fits("first", 10_000) || !fits("second", 10_000) {
		t.Fatal("the rest of the block is not kept for the second payer")
	}
	for i := 0; fits(fmt.Sprint(i), 100); i++ {
	}
	ordinary := 0
	for fits("first", limits.OrdinaryLogs) {
		ordinary++
	}
	if ordinary < 1000 || m.logs.taken > limits.BlockLogs || !fits("first", 0) {
		t.Errorf("%d ordinary attempts have fitted, and the block has %d logs", ordinary, m.logs.taken)
	}
}
