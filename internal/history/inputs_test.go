package history

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// withAWrongInput returns a log in which node 1 has passed on a wrong balance from block 2, and node 2 has used it in block 3. Both receipts are right.
func (b *bench) withAWrongInput() []*entry.Batch {
	entries, first := b.calls(2)
	entries[1].Block = 3
	second, err := NewRunner(cluster.DevChainID, b.library).Run(b.Context(), &entry.Work{Entry: entries[1], Inputs: make([]common.Hash, len(entries[1].Claims))})
	if err != nil {
		b.Fatal(err)
	}
	entries[1].Claims[3].Writer = 1
	settled := []entry.Settlement{first.Settlement(common.Address{}, 0), second.Settlement(common.Address{}, 0)}
	settled[0].Source, settled[1].Source, settled[1].Inputs = 1, 2, entries[1].PackInputs([]common.Hash{3: {31: 9}})
	log := logOf(entries, settled, 4, 9)
	log[1].Entries, log[1].Last, log[2].Entries = entries[:1], 1, entries[1:]
	return log
}

func TestNoWriterSealsAnInputThatWasNeverWritten(t *testing.T) {
	b := newBench(t, 0)
	log := b.withAWrongInput()
	for range 2 { // the second finds the input's writer sealed
		after := b.catalog.End().LastBlock
		w := b.newWriter(after)
		go func() { _ = w.store(t.Context()) }() // it ends with the test
		var a assembler
		for _, batch := range log[after:] {
			a.add(batch)
		}
		var err error
		for next := a.next(); next != nil && err == nil; next = a.next() {
			err = w.add(t.Context(), next, 0)
		}
		if err = errors.Join(err, w.sealAll(t.Context())); b.catalog.End().LastBlock != 2 || !strings.Contains(fmt.Sprint(err), "an input of position 2") {
			t.Fatalf("from block %d on, a writer seals up to block %d, with %v", after+1, b.catalog.End().LastBlock, err)
		}
	}
}

func TestASalvageReplacesAWrongInputOnlyIfItKnowsACulprit(t *testing.T) {
	for faulty := range entry.NodeID(3) {
		b := newBench(t, 0)
		log := b.withAWrongInput()
		s := &Salvage{Cluster: b.env.Cluster, Catalog: b.catalog}
		s.Next = func(after protocol.Head) ([]*entry.Batch, bool, error) { return log[after.Seq:], true, nil }
		s.IsFaulty = func(_ *entry.Entry, s *entry.Settlement) bool { return s.Source == faulty }
		err := s.Seal(t.Context(), 1)
		if faulty == 0 {
			if !errors.Is(err, ErrNoCulprit) {
				t.Errorf("without a culprit it ends with %v", err)
			}
		} else if r, unread := b.record(2); errors.Join(err, unread) != nil || r.Work().Inputs[3] != (common.Hash{}) {
			t.Errorf("if node %d is faulty, the entry is sealed as %+v, with %v", faulty, r, errors.Join(err, unread))
		}
	}
}

func TestASalvageNamesTheFirstRecordWithoutASettlement(t *testing.T) {
	b := newBench(t, 0)
	entries, first := b.calls(3)
	log := logOf(entries, []entry.Settlement{first.Settlement(common.Address{}, 0)}, 3, 9)
	s := &Salvage{Cluster: b.env.Cluster, Catalog: b.catalog}
	s.Next = func(after protocol.Head) ([]*entry.Batch, bool, error) { return log[after.Seq:], true, nil }
	if err := s.Seal(t.Context(), 1); err != nil || s.FirstUnchecked != 2 {
		t.Errorf("it names position %d, with %v", s.FirstUnchecked, err)
	}
}
