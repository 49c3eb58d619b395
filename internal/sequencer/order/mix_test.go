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

func proposeWith(m *Machine, rules compat.Version, seed entry.MixSeed, wallMs int64) (*entry.Batch, *protocol.SubmitReply) {
	batch, replies := m.Apply(&protocol.Proposal{Rules: rules, WallMs: wallMs, Seed: seed, Requests: []*protocol.SubmitRequest{{Gateway: "gateway-0"}}})
	return batch, replies[0]
}

func TestUnderRules2TheFirstSeedOutlivesLeadersAndSnapshots(t *testing.T) {
	checkSeeds(t, compat.Version2)
}

func TestEachBlockHasTheNewestSeed(t *testing.T) { checkSeeds(t, compat.Rules.Newest) }

// checkSeeds also makes sure that the seed stays out of the log.
func checkSeeds(t *testing.T, rules compat.Version) {
	m, want, restores := New(goldenCluster), entry.NewMixSeed(), 0
	for n, seed := int64(1), want; n <= 100; n, seed = n+1, entry.NewMixSeed() {
		batch, reply := proposeWith(m, rules, seed, 1.8e12+100*n)
		if rules > compat.Version2 {
			want = seed
		}
		if batch.Ancestry.Mix() != want.Mix(batch.Block) || reply.Seed != want {
			t.Fatalf("block %d is of another seed", batch.Block)
		}
		for _, public := range []msgp.Marshaler{batch, new(m.Head()), m.ExportLedger(nil)} {
			if data, _ := public.MarshalMsg(nil); bytes.Contains(data, want[:]) {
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
	for rules := compat.Version2; rules <= compat.Rules.Newest; rules++ {
		lost, seed := New(goldenCluster), entry.NewMixSeed()
		last, _ := proposeWith(lost, rules, entry.NewMixSeed(), 1.8e12)
		m, err := Resume(goldenCluster, &ledger.Ledger{Head: lost.Head()}, lost.ExportTeams()())
		if err != nil {
			t.Fatal(err)
		}
		if batch, _ := proposeWith(m, rules, seed, 1.8e12); batch.Ancestry.Mix() != seed.Mix(2) || batch.Ancestry.Header().ParentHash != last.Ancestry.Hash() {
			t.Errorf("the recovered log goes on with %+v", batch.Ancestry.Header())
		}
	}
}
