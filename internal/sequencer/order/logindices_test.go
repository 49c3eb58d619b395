package order

import (
	"fmt"
	"math/big"
	"slices"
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
		_, replies := m.Apply(&protocol.Proposal{Rules: compat.Rules.Newest, WallMs: wallMs, Requests: []*protocol.SubmitRequest{{Submissions: []protocol.Submission{s}}}})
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

func TestAPayerThatFillsABlockWithBytesLeavesRoomForOthers(t *testing.T) {
	for name, large := range map[string]entry.Attempt{
		"calldata": {Raw: make([]byte, limits.TxBytes)},
		"logs":     {LogClaim: entry.ClaimLogs([]entry.Log{{Data: make([]byte, limits.TxBytes)}})},
	} {
		file, senders := &cluster.File{Groups: 1}, int64(0)
		m, wallMs := New(file), int64(1_000_000)
		placed := func(ip string, a entry.Attempt, count int) (entries int) {
			var all []protocol.Submission
			for range count {
				senders++
				a.Sender = common.BigToAddress(big.NewInt(senders))
				all = append(all, protocol.Submission{Attempt: a, Payer: protocol.Payer{IP: ip}})
			}
			for some := range slices.Chunk(all, limits.SubmitBytes/(len(a.Raw)+256)) { // as many as one request may have
				batch, _ := m.Apply(&protocol.Proposal{Rules: compat.Rules.Newest, WallMs: wallMs, Requests: []*protocol.SubmitRequest{{Submissions: some}}})
				entries += len(batch.Entries)
			}
			return entries
		}
		for isFirst := true; isFirst || m.Snapshot() == nil; isFirst = false {
			wallMs += 1000
			if count := placed("first", large, 300); count < 100 || 2*count*limits.TxBytes > limits.BlockBytes {
				t.Fatalf("%s: a block took %d", name, count)
			}
			if name == "calldata" { // a snapshot of all those bytes would be slow
				break
			}
		}
		if encode := m.Snapshot(); encode != nil {
			m, _ = Restore(file, encode())
		}
		if placed("first", large, 1) != 0 || placed("second", large, 1) != 1 || placed("first", entry.Attempt{LogClaim: 5}, 1000) != 1000 {
			t.Errorf("%s: the block is not shared", name)
		}
	}
}
