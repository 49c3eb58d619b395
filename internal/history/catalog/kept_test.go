package catalog_test

import (
	"bytes"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/objects"
)

var single = log{perBlock: 1, contracts: 1, senders: 1}

// blockByBlock returns a store with eight merged segments of one block and one position each. edit changes each record, and returns the block's code.
func blockByBlock(t *testing.T, edit func(*segment.Record) [][]byte) objects.Store {
	store := newStore(t)
	c := open(t, store)
	for number := uint64(1); number <= 8; number++ {
		builder, r := segment.NewBuilder(), single.record(entry.Position(number))
		builder.Add(single.block(number), []*segment.Record{r}, edit(r))
		ref, data := builder.Finish()
		must(t, c.Put(t.Context(), ref, data))
	}
	mergeAll(t, c)
	return store
}

// without deletes the first segments of a store, and returns its catalog.
func without(t *testing.T, store objects.Store, count int) *catalog.Catalog {
	for _, ref := range open(t, store).Segments(0)[:count] {
		must(t, store.Delete(t.Context(), ref.Name()))
	}
	return open(t, store)
}

func TestAKeptTransactionIsFoundThoughItsVoidAttemptIsGone(t *testing.T) {
	code := []byte{1, 2, 3}
	c := without(t, blockByBlock(t, func(r *segment.Record) [][]byte {
		if r.Entry.Position <= 2 {
			r.Entry.Hash, r.Verdict = hashAt(3), entry.Void
		}
		return [][]byte{code}
	}), 1).Linked()
	if attempts, err := c.Attempts(t.Context(), hashAt(3), 8); err != nil || len(attempts) != 2 || attempts[1].Position != 3 {
		t.Errorf("the transaction has the attempts %v: %v", attempts, err)
	}
	if attempts, err := c.Attempts(t.Context(), hashAt(3), 2); err == nil {
		t.Errorf("though the one that is gone may have run, it has only the attempts %v", attempts)
	}
	if found, err := c.Code(t.Context(), crypto.Keccak256Hash(code)); !bytes.Equal(found, code) {
		t.Errorf("its code is %x: %v", found, err)
	}
}
