package order

import (
	"bytes"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
)

func proposeWith(m *Machine, seed entry.MixSeed, wallMs int64) (*entry.Batch, *protocol.SubmitReply) {
	batch, replies := m.Apply(&protocol.Proposal{Rules: compat.Rules.Newest, WallMs: wallMs, Seed: seed, Requests: []*protocol.SubmitRequest{{Gateway: "gateway-0"}}})
	return batch, replies[0]
}

func TestTheFirstSeedOutlivesLeadersAndSnapshotsAndStaysOutOfTheLog(t *testing.T) {
	m, first, restores := New(goldenCluster), entry.NewMixSeed(), 0
	for n, seed := int64(1), first; n <= 100; n, seed = n+1, entry.NewMixSeed() {
		batch, reply := proposeWith(m, seed, 1.8e12+100*n)
		if batch.Ancestry.Mix() != first.Mix(batch.Block) || reply.Seed != first {
			t.Fatalf("block %d is not of the first seed", batch.Block)
		}
		for _, public := range []msgp.Marshaler{batch, new(m.Head()), m.ExportLedger(nil)} {
			if data, _ := public.MarshalMsg(nil); bytes.Contains(data, first[:]) {
				t.Fatalf("a %T has the seed", public)
			}
		}
		if encode := m.Snapshot(); encode != nil {
			var err error
			if m, err = Restore(goldenCluster, encode()); err != nil {
				t.Fatal(err)
			}
			restores++
		}
	}
	if restores == 0 {
		t.Error("there was no snapshot")
	}
}

func TestARecoveredLogHasANewSeed(t *testing.T) {
	lost, seed := New(goldenCluster), entry.NewMixSeed()
	last, _ := proposeWith(lost, entry.NewMixSeed(), 1.8e12)
	m, err := Resume(goldenCluster, &ledger.Ledger{Head: lost.Head()}, lost.ExportTeams()())
	if err != nil {
		t.Fatal(err)
	}
	if batch, _ := proposeWith(m, seed, 1.8e12); batch.Ancestry.Mix() != seed.Mix(2) || batch.Ancestry.Header().ParentHash != last.Ancestry.Hash() {
		t.Errorf("the recovered log goes on with %+v", batch.Ancestry.Header())
	}
}
