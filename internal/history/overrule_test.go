package history

import (
	"errors"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// The first entry is settled wrongly. The second, of a sound node, has a balance that the first is said to have left.
func TestASalvageOverrulesAFaultyNodeAndWhatWasBuiltOnIt(t *testing.T) {
	const faulty, sound = 1, 2
	for _, source := range []entry.NodeID{faulty, sound} {
		b := newBench(t, 0)
		entries, right := b.calls(2)
		second, err := NewRunner(cluster.DevChainID, b.library).Run(t.Context(), &entry.Work{Entry: entries[1], Inputs: make([]common.Hash, len(entries[1].Claims))})
		if err != nil {
			t.Fatal(err)
		}
		entries[1].Claims[3].Writer = 1
		settled := []entry.Settlement{right.Settlement(common.Address{}, 0), second.Settlement(common.Address{}, 0)}
		settled[0].GasUsed, settled[0].Source = right.GasUsed+1, source
		settled[1].Inputs, settled[1].Source = entries[1].PackInputs([]common.Hash{3: {31: 9}}), sound
		log := logOf(entries, settled, 3, 9)
		s := &Salvage{Cluster: b.env.Cluster, Catalog: b.catalog}
		s.Next = func(after protocol.Head) ([]*entry.Batch, bool, error) { return log[after.Seq:], true, nil }
		s.IsFaulty = func(_ *entry.Entry, s *entry.Settlement) bool { return s.Source == faulty }
		err = s.Seal(t.Context(), 1)
		if source == sound {
			if !errors.Is(err, ErrNoCulprit) || b.catalog.Has(2) {
				t.Errorf("a sound node is overruled, with %v", err)
			}
			continue
		}
		if err != nil || !b.catalog.Has(9) || !slices.Equal(s.Overruled, []entry.Position{1}) {
			t.Fatalf("it overrules %v, and ends with %v", s.Overruled, err)
		}
		if r, err := b.record(1); err != nil || r.GasUsed != right.GasUsed {
			t.Errorf("the first is sealed as %+v, %v", r, err)
		}
		if r, err := b.record(2); err != nil || r.Work().Inputs[3] != (common.Hash{}) {
			t.Errorf("the second is sealed with the wrong input: %+v, %v", r, err)
		}
	}
}
