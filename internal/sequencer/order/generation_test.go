package order

import (
	"bytes"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A snapshot is encoded once the relay has saved its batches, which may be many generations later.
func TestASnapshotOutlastsItsGeneration(t *testing.T) {
	m := New(&cluster.File{Groups: 1})
	var encode func() []byte
	var want []byte
	for i := range byte(50) {
		claim := entry.Claim{Key: entry.Key{Slot: common.Hash{i}}, Write: true, Witness: entry.Witness{AsOf: m.head.Position}}
		request := &protocol.SubmitRequest{
			Settled:     []entry.Settlement{{Position: m.head.Position, Sender: common.Address{i - 1}, Verdict: entry.Committed + entry.Verdict(i%3)}},
			Submissions: []protocol.Submission{{Attempt: entry.Attempt{Sender: common.Address{i}, Claims: entry.Claims{claim}}}},
		}
		m.Apply(&protocol.Proposal{WallMs: maxStepMs * int64(i), Requests: []*protocol.SubmitRequest{request}})
		if want == nil {
			if encode = m.Snapshot(); encode != nil {
				want = encode()
			}
		}
	}
	if !bytes.Equal(encode(), want) {
		t.Error("later records have changed the snapshot")
	}
}
