package catalog_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/rpc"
)

func openDropped(t *testing.T, store objects.Store, beforeBlock uint64) *catalog.Catalog {
	c := catalog.New(store, &cluster.File{History: cluster.HistorySettings{DroppedBeforeBlock: beforeBlock}})
	must(t, c.Refresh(t.Context(), true))
	return c
}

// dropped returns a store of 50 blocks in which the first 20 are left only in a merged index of the first 40.
func dropped(t *testing.T) (objects.Store, segment.Ref) {
	store := newStore(t)
	c := open(t, store)
	for first := uint64(1); first <= 50; first += 10 {
		small.seal(t, c, first, first+9)
	}
	mergeAll(t, c)
	for _, ref := range c.Segments(0)[:2] {
		must(t, store.Delete(t.Context(), ref.Name()))
	}
	return store, mergedIndexes(t, store)[0]
}

// expectLookups checks that a dropped transaction is an error, and whether an unknown one is known to be unknown.
func expectLookups(t *testing.T, when string, c *catalog.Catalog, certain bool) {
	t.Helper()
	if attempts, err := c.Attempts(t.Context(), hashAt(1), 50); err == nil {
		t.Errorf("%s, a dropped transaction has the attempts %v, and no error", when, attempts)
	}
	if _, err := c.Attempts(t.Context(), common.Hash{1}, 50); (err == nil) != certain {
		t.Errorf("%s, an unknown hash gives %v", when, err)
	}
}

func TestAGapIsAnErrorWhetherOrNotItIsDropped(t *testing.T) {
	store := newStore(t)
	before, after := small.seal(t, open(t, store), 1, 10), small.seal(t, open(t, store), 21, 30)
	for droppedBefore, intact := range map[uint64]segment.Ref{0: before, 15: before, 21: after, 100: after} {
		c := openDropped(t, store, droppedBefore)
		request := protocol.LogsRequest{First: 1, Last: after.Last, Filter: protocol.Filter{Addresses: []common.Address{contract(0)}}}
		_, logs := events(t.Context(), c, request)
		var share error
		for through := entry.Position(0); share == nil && through < after.Last; {
			_, through, share = c.Share(t.Context(), 0, through)
		}
		_, receipt := c.Attempts(t.Context(), hashAt(before.Last+1), 30)
		_, block := c.Locate(t.Context(), small.block(15).Ancestry.Hash(), 30)
		_, nonce := c.Sent(t.Context(), common.Address{1}, after.Last)
		for what, err := range map[string]error{"a nonce": nonce, "logs": logs, "a group's entries": share, "a receipt": receipt, "a block": block} {
			if rpc.CodeOf(err) != rpc.Pruned {
				t.Errorf("dropped before block %d: reading %s across the gap gives %v", droppedBefore, what, err)
			}
		}
		if c.Intact() != intact {
			t.Errorf("dropped before block %d: pruning may go up to block %d", droppedBefore, c.Intact().LastBlock)
		}
	}
}

func TestNothingIsPrunedOverADamagedSegment(t *testing.T) {
	store := newStore(t)
	c := open(t, store)
	good, bad := small.seal(t, c, 1, 10), small.seal(t, c, 11, 20)
	small.seal(t, c, 21, 30)
	flip(t, store, bad, 100)
	if must(t, c.Scrub(t.Context(), func() bool { return true })); c.Intact() != good {
		t.Errorf("pruning may go up to block %d", c.Intact().LastBlock)
	}
}

func TestANewStoreGetsTheIndexesOfDroppedBlocks(t *testing.T) {
	if clocktest.Run(t, TestANewStoreGetsTheIndexesOfDroppedBlocks) {
		return
	}
	source, index := dropped(t)
	c := openDropped(t, newStore(t), 21)
	flip(t, source, index, 100)
	if err := copyFrom(t, c, openDropped(t, source, 21)); !errors.Is(err, catalog.ErrSource) {
		t.Errorf("copying a damaged index gives %v", err)
	}
	expectLookups(t, "with only the segments", c, false)
	flip(t, source, index, 100)
	must(t, copyFrom(t, c, openDropped(t, source, 21)))
	expectLookups(t, "with the index", c, true)
}

func TestTheOnlyIndexOfDroppedBlocksIsKeptThoughDamaged(t *testing.T) {
	if clocktest.Run(t, TestTheOnlyIndexOfDroppedBlocksIsKeptThoughDamaged) {
		return
	}
	store, index := dropped(t)
	flip(t, store, index, 100)
	c := openDropped(t, store, 21)
	must(t, c.Scrub(t.Context(), func() bool { return true }))
	mergeAll(t, c)
	if kept := mergedIndexes(t, store); len(kept) != 1 || kept[0] != index || len(c.Damaged()) != 1 {
		t.Errorf("the store has the indexes %v, and the damage found is %v", kept, c.Damaged())
	}
	expectLookups(t, "with the damage", c, false)

	good, _ := dropped(t)
	must(t, copyFrom(t, c, openDropped(t, good, 21)))
	if mergeAll(t, c); len(mergedIndexes(t, store)) != 1 || c.Damaged() != nil {
		t.Errorf("after a copy the store has the indexes %v, and the damage %v", mergedIndexes(t, store), c.Damaged())
	}
	expectLookups(t, "with a good copy", c, true)
}

func TestAnIndexIsKeptIfWhatReplacesItIsDamaged(t *testing.T) {
	store, index := dropped(t)
	data, err := store.Read(t.Context(), index.Name(), 0, int(index.Bytes))
	must(t, err)
	heir := index
	heir.Level++ // searches prefer it
	must(t, store.Put(t.Context(), heir.Name(), bytes.NewReader(data), heir.Bytes))
	flip(t, store, heir, 100)

	c := openDropped(t, store, 21)
	if _, err := c.Merge(t.Context(), catalog.All); !errors.Is(err, segment.ErrDamaged) {
		t.Errorf("the first merge gives %v", err)
	}
	mergeAll(t, c)
	if kept := mergedIndexes(t, store); len(kept) != 1 || kept[0] != index {
		t.Errorf("the store has the indexes %v, want only %v", kept, index)
	}
	expectLookups(t, "in the end", c, true)
}
