package catalog_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/history/segment/segmenttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/objects"
)

// The side that a release has forked has the tenure and the times of the other.
var forkedSide, goneBackSide = segmenttest.Side{Name: 1}, segmenttest.Side{Name: 1, LateSeconds: 5}

func vouched(t *testing.T, store objects.Store, before uint64) *catalog.Catalog {
	c := catalog.New(store, &cluster.File{History: cluster.HistorySettings{VouchedBeforeBlock: before}})
	must(t, c.Refresh(t.Context(), true))
	return c
}

func putByHand(t *testing.T, c *catalog.Catalog, side segmenttest.Side, segments ...[2]uint64) {
	for _, blocks := range segments {
		ref, data := side.Segment(blocks[0], blocks[1])
		must(t, c.Put(t.Context(), ref, data))
	}
}

func TestBlocksBeforeAGapWithoutAnIndexAreErrorsUntilTheOperatorVouches(t *testing.T) {
	if clocktest.Run(t, TestBlocksBeforeAGapWithoutAnIndexAreErrorsUntilTheOperatorVouches) {
		return
	}
	store := holding{segments: [][2]uint64{{1, 11}}}.store(t, forkedSide)
	c := open(t, store)
	must(t, copyFrom(t, c, holding{segments: [][2]uint64{{30, 30}}}.of(t, segmenttest.Side{})))
	b, err := c.Block(t.Context(), 11)
	must(t, err)
	for before, isGiven := range map[uint64]bool{0: false, 29: false, 30: true} {
		view := vouched(t, store, before).Linked()
		_, err := view.Block(t.Context(), 11)
		if (err == nil) != isGiven || err != nil && !strings.Contains(err.Error(), "history.vouchedBeforeBlock to 30") {
			t.Errorf("with the word for the blocks before %d, block 11 gives %v", before, err)
		}
		if _, err := view.Locate(t.Context(), b.Ancestry.Hash(), 11); (err == nil) != isGiven {
			t.Errorf("with the word for the blocks before %d, its hash gives %v", before, err)
		}
		last, err := view.Block(t.Context(), 30)
		must(t, err)
		if number, err := view.Locate(t.Context(), last.Ancestry.Hash(), 30); number != 30 {
			t.Errorf("the block after the gap is found at %d: %v", number, err)
		}
	}
}

// Whatever is merged into a store by hand, each block that is given is of the last segment's side.
func TestNoBlockOfAnotherSideIsGivenAfterAMergeByHand(t *testing.T) {
	late := [][2]uint64{{41, 50}, {51, 60}}
	four := [][2]uint64{{1, 10}, {11, 20}, {21, 30}, {31, 40}}
	for name, c := range map[string]struct {
		own    holding
		merged [][2]uint64
		found  bool // without a read
	}{
		"segments that meet":               {holding{segments: late}, four, true},
		"segments that overlap":            {holding{segments: late}, [][2]uint64{{1, 20}, {21, 45}}, true},
		"a stretch in the middle":          {holding{segments: [][2]uint64{{1, 10}, {41, 50}}}, four[1:], true},
		"a segment that hides others":      {holding{segments: four}, [][2]uint64{{5, 45}}, true},
		"old segments under a whole index": {holding{four, late}, four[:3], false},
	} {
		for _, other := range []segmenttest.Side{{}, forkedSide, goneBackSide} {
			store := c.own.store(t, segmenttest.Side{})
			putByHand(t, open(t, store), other, c.merged...)
			all, isWhole := vouched(t, store, 100), other == segmenttest.Side{}
			if err := all.CheckSides(t.Context()); errors.Is(err, entry.ErrFork) != (c.found && !isWhole) {
				t.Errorf("%s of %+v: the check gives %v", name, other, err)
			}
			end, err := all.EndOf(t.Context(), all.End())
			must(t, err)
			for number := uint64(segmenttest.LastShared + 1); number <= all.End().LastBlock; number++ {
				b, err := all.Linked().Block(t.Context(), number)
				if err == nil && b.Hash>>32 != end.Hash>>32 || err != nil && isWhole && all.Has(number) {
					t.Errorf("%s of %+v: block %d is %+v: %v", name, other, number, b, err)
				}
			}
		}
	}
}

// Readers would get errors for these blocks, so the node must tell its operator without waiting for a read.
func TestAnotherSideIsFoundAmongSegmentsThatAnIndexCovers(t *testing.T) {
	for _, merged := range [][][2]uint64{{{11, 15}, {16, 25}}, {{15, 24}, {25, 34}}, {{11, 30}}} {
		for side, want := range map[segmenttest.Side]error{{}: nil, forkedSide: entry.ErrFork} {
			store := holding{segments: [][2]uint64{{1, 10}, {11, 20}, {21, 30}, {31, 40}, {41, 50}}}.store(t, segmenttest.Side{})
			mergeAll(t, open(t, store))
			putByHand(t, open(t, store), side, merged...)
			if err := open(t, store).CheckSides(t.Context()); !errors.Is(err, want) {
				t.Errorf("with %v of %+v, the check gives %v", merged, side, err)
			}
		}
	}
}

func TestTheOperatorsWordJoinsNoSidesThatAreSeenToDiffer(t *testing.T) {
	early := [][2]uint64{{1, 5}, {6, 10}, {11, 15}, {16, 20}}
	for _, own := range []holding{{segments: early}, {dropped: early}} {
		for side, want := range map[segmenttest.Side]error{{}: nil, goneBackSide: entry.ErrFork} {
			c := vouched(t, own.store(t, segmenttest.Side{}), 401)
			putByHand(t, c, side, [2]uint64{401, 410})
			if err := c.CheckSides(t.Context()); !errors.Is(err, want) {
				t.Errorf("%v and then %+v gives %v", own, side, err)
			}
			if _, err := c.Linked().Block(t.Context(), 20); c.Has(20) && !errors.Is(err, want) {
				t.Errorf("before %+v, block 20 gives %v", side, err)
			}
		}
	}
}

func TestTwoSidesAreNeverMergedIntoOneIndex(t *testing.T) {
	c := holding{segments: [][2]uint64{{21, 30}, {31, 40}}}.of(t, segmenttest.Side{})
	putByHand(t, c, forkedSide, [2]uint64{1, 10}, [2]uint64{11, 20})
	if _, err := c.Merge(t.Context(), catalog.All); !errors.Is(err, entry.ErrFork) || c.Indexes() != 4 {
		t.Errorf("the merge gives %v, and leaves %d indexes", err, c.Indexes())
	}
}

// overwrite damages the first bytes of an object.
func overwrite(t *testing.T, store objects.Store, ref segment.Ref, bytes int64) {
	data, err := store.Read(t.Context(), ref.Name(), 0, int(ref.Bytes))
	must(t, err)
	must(t, store.Put(t.Context(), ref.Name(), strings.NewReader(strings.Repeat("x", int(bytes))+string(data[bytes:])), ref.Bytes))
}

func TestDamageCutsNoBlockOffWhileAFooterOrAnIndexLinksIt(t *testing.T) {
	segments := [][2]uint64{{1, 10}, {11, 20}, {21, 30}, {31, 40}, {41, 50}, {51, 60}, {61, 70}, {71, 80}, {81, 90}}
	for _, isMerged := range []bool{false, true} {
		for i := 1; i < len(segments); i++ {
			store := holding{segments: segments}.store(t, segmenttest.Side{})
			bad, bytes := open(t, store).Segments(0)[i], int64(8) // its page of blocks
			if isMerged && i < 8 {
				mergeAll(t, open(t, store))
				bytes = bad.Bytes
			}
			overwrite(t, store, bad, bytes)
			for number := uint64(5); number < 90; number += 10 {
				if _, err := open(t, store).Linked().Block(t.Context(), number); (err != nil) != (number/10 == uint64(i)) {
					t.Errorf("with %d bytes of %s damaged, block %d gives %v", bytes, bad.Name(), number, err)
				}
			}
		}
	}
}

// The sides of a release's fork have the same tenures. Here they meet under a segment of which nothing can be read.
func TestBlocksThatDamageHasCutOffNeedTheRunningLogOrTheOperatorsWord(t *testing.T) {
	for _, later := range [][][2]uint64{{{21, 30}, {31, 40}}, {{21, 30}}} {
		store := holding{segments: later}.store(t, segmenttest.Side{})
		putByHand(t, open(t, store), forkedSide, [2]uint64{1, 10}, [2]uint64{11, 20})
		bad := open(t, store).Before(31)
		overwrite(t, store, bad, bad.Bytes)
		c := open(t, store)
		for _, goesOn := range []bool{false, true} {
			_, _ = c.Block(t.Context(), 25) // which finds the damage
			c.Anchor(t.Context(), func(end *segment.Block) bool { return goesOn && end.Seq == segmenttest.Side{}.Blocks(20, 20)[0].Seq })
			if _, err := c.Linked().Block(t.Context(), 15); (err == nil) != goesOn || err != nil && !strings.Contains(err.Error(), "vouchedBeforeBlock to 31") {
				t.Errorf("if the log goes on from block 20 (%v), block 15 gives %v", goesOn, err)
			}
		}
		_, err := vouched(t, store, 31).Linked().Block(t.Context(), 15)
		must(t, err)
	}
}

func TestIndexesOfDroppedBlocksAreLinkedByHashes(t *testing.T) {
	early, late := [][2]uint64{{1, 5}, {6, 10}, {11, 15}, {16, 20}}, [][2]uint64{{21, 25}, {26, 30}, {31, 35}, {36, 40}}
	for side, want := range map[segmenttest.Side]error{{}: nil, forkedSide: entry.ErrFork} {
		store, other := holding{late, [][2]uint64{{41, 50}}}.store(t, segmenttest.Side{}), holding{dropped: early}.store(t, side)
		indexes, err := other.List(t.Context(), segment.Indexes, "")
		must(t, err)
		data, err := other.Read(t.Context(), indexes[0].Name, 0, int(indexes[0].Bytes))
		must(t, err)
		must(t, store.Put(t.Context(), indexes[0].Name, strings.NewReader(string(data)), indexes[0].Bytes))
		if _, err := open(t, store).Linked().Locate(t.Context(), common.Hash{1}, 50); !errors.Is(err, want) {
			t.Errorf("with an early index of %+v, an unknown hash gives %v", side, err)
		}
	}
}

// An index of the first release lacks the hash of the batch before its first block. Its tenures still show a log that has gone back.
func TestAnIndexWithoutItsParentsHashIsLinkedByTenures(t *testing.T) {
	for side, want := range map[segmenttest.Side]error{{}: nil, goneBackSide: entry.ErrFork} {
		store := newStore(t)
		c := open(t, store)
		for first := uint64(21); first < 41; first += 5 {
			builder := segment.NewBuilder()
			for _, b := range (segmenttest.Side{}).Blocks(first, first+4) {
				if b.Number == 21 {
					b.Parent = 0
				}
				builder.Add(&b, nil, nil)
			}
			ref, data := builder.Finish()
			must(t, c.Put(t.Context(), ref, data))
		}
		mergeAll(t, c)
		for _, ref := range c.Segments(0) {
			must(t, store.Delete(t.Context(), ref.Name()))
		}
		putByHand(t, c, segmenttest.Side{}, [2]uint64{41, 50})
		putByHand(t, c, side, [2]uint64{1, 20})
		if _, err := open(t, store).Linked().Block(t.Context(), 15); !errors.Is(err, want) {
			t.Errorf("block 15 of %+v gives %v", side, err)
		}
	}
}
