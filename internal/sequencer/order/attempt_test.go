package order

import (
	"bytes"
	"runtime"
	"testing"
	"weak"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Each batch has a small attempt that is never settled, and a large one that the same record settles.
func TestAnAttemptThatStaysDoesNotKeepItsBatchAlive(t *testing.T) {
	const batchBytes, batches = 4 << 20, 30
	m := New(&cluster.File{Groups: 1})
	var record Record
	var sealed []weak.Pointer[byte]
	for i := range byte(batches) {
		small, large := entry.Attempt{Sender: common.Address{1, i}, Raw: []byte{i}}, entry.Attempt{Sender: common.Address{2, i}, Raw: make([]byte, batchBytes)}
		p := &protocol.Proposal{WallMs: 100 * int64(i), Requests: []*protocol.SubmitRequest{
			{Submissions: []protocol.Submission{{Attempt: large}}},
			{Settled: []entry.Settlement{{Position: m.head.Position + 1, Sender: large.Sender, Verdict: entry.Committed}}, Submissions: []protocol.Submission{{Attempt: small}}},
		}}
		must(t, record.Prepare(new(protocol.ProposalEncoder).Encode(p), m.View()))
		m.ApplyRecord(&record)
		sealed = append(sealed, weak.Make(&record.Batch().Bytes()[0]))
	}
	runtime.GC()
	alive := 0
	for _, batch := range sealed {
		if batch.Value() != nil {
			alive += batchBytes
		}
	}
	pending := m.ExportLedger(nil).Pending
	if alive > 2*unshareBytes || len(pending) != batches {
		t.Errorf("%d attempts keep %d bytes alive", len(pending), alive)
	}
	for _, a := range pending {
		if !bytes.Equal(a.Entry.Raw, a.Entry.Sender[1:2]) || a.Entry.Sender[0] != 1 {
			t.Errorf("the attempt at position %d has another's bytes", a.Entry.Position)
		}
	}
}
