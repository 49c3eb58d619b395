package derive

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/version1"
	"weft.dev/weft/internal/sequencer/table"
)

// The stored network has a snapshot. This log is one that the release left in its first 20 s.
func TestTheLiveMachineTakesOverFromRecordsOfVersion1(t *testing.T) {
	const wallMs = 1_800_000_000_000
	sender := common.Address{1}
	attempt := func(nonce uint64) version1.Submission {
		return version1.Submission{Attempt: version1.Attempt{Hash: common.Hash{byte(nonce)}, Sender: sender, Nonce: nonce}}
	}
	var records [][]byte
	for _, request := range []*version1.SubmitRequest{
		{Submissions: []version1.Submission{attempt(7)}},
		{Settled: []version1.Settlement{{Position: 1, Sender: sender, Nonce: 7, Verdict: version1.Committed}}, Submissions: []version1.Submission{attempt(8)}},
	} {
		record, _ := (&version1.Proposal{Rules: 1, WallMs: wallMs, Requests: []*version1.SubmitRequest{request}}).MarshalMsg(nil)
		records = append(records, record)
	}
	next := protocol.Submission{Attempt: entry.Attempt{Hash: common.Hash{9}, Sender: sender, Nonce: 9}}
	record := new(protocol.ProposalEncoder).Encode(&protocol.Proposal{Rules: compat.Written, WallMs: wallMs, Requests: []*protocol.SubmitRequest{{Submissions: []protocol.Submission{next}}}})
	records = append(records, record)

	// A read converts the frozen machine's state, which must make no difference to what follows.
	var hashes []uint64
	for _, reads := range []bool{false, true} {
		nonces, err := table.Open(vfs.NewMem(), "/table")
		if err != nil {
			t.Fatal(err)
		}
		defer nonces.Close()
		d := &Deriver{file: &cluster.File{Groups: 1, Genesis: map[common.Address]cluster.Account{sender: {Nonce: 7}}}, table: nonces}
		if _, err := d.Load(nil); err != nil {
			t.Fatal(err)
		}
		var batches []*entry.Batch
		for i, record := range records {
			batch, err := d.BatchOf(record)
			if err != nil || len(batch.Entries) != 1 {
				t.Fatalf("record %d gave %+v: %v", i, batch, err)
			}
			batches = append(batches, batch)
			if reads {
				if got := d.Live().Nonces(&protocol.NoncesRequest{Senders: []common.Address{sender}}).Nonces[0].Next; got != uint64(8+i) {
					t.Errorf("after record %d the next nonce is %d", i, got)
				}
			}
		}
		last, first := batches[1], batches[2]
		if last.Rules != compat.Version1 || first.Rules != compat.Written || first.Parent != last.Hash || d.Head().RulesFrom != 3 {
			t.Errorf("%+v does not switch from %+v", first, last)
		}
		if first.Block != last.Block+1 {
			t.Error("the switch did not begin a block, so one block has two versions")
		}
		if first.Entries[0].Previous != 2 {
			t.Error("the new attempt is not chained to the unsettled attempt of version 1")
		}
		if _, err := d.BatchOf(records[0]); err == nil {
			t.Error("a record of version 1 was applied after the switch")
		}
		hashes = append(hashes, first.Hash)
	}
	if hashes[0] != hashes[1] {
		t.Error("a read has changed a batch")
	}
}
