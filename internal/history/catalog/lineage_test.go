package catalog_test

import (
	"slices"
	"strings"
	"testing"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/platform/objects"
)

// Recoveries made ownLog of oldLog, by way of middleLog or not. Other recoveries made otherLog, and lastLog of that.
const oldLog, middleLog, ownLog, otherLog, lastLog = 3, 4, 5, 7, 9

// blocks returns segments of ten blocks each.
func blocks(log, first, last uint64) (refs []segment.Ref) {
	for ; first < last; first += 10 {
		refs = append(refs, segment.Ref{FirstBlock: first, LastBlock: first + 9, Log: log, ID: 1}) // a tie goes to the lower ID
		if log >= otherLog {
			refs[len(refs)-1].ID = 0
		}
	}
	return refs
}

func putEmpty(t *testing.T, store objects.Store, refs ...segment.Ref) {
	for _, ref := range refs {
		must(t, store.Put(t.Context(), ref.Name(), strings.NewReader(""), 0))
	}
}

func TestObjectsBeyondTheEndOfTheirLogDoNotCount(t *testing.T) {
	store := newStore(t)
	putEmpty(t, store,
		segment.Ref{FirstBlock: 1, LastBlock: 10, Log: oldLog},
		segment.Ref{FirstBlock: 11, LastBlock: 30, Log: oldLog},
		segment.Ref{FirstBlock: 1, LastBlock: 30, Log: oldLog, Level: 1},
		segment.Ref{FirstBlock: 1, LastBlock: 20, Log: otherLog, Level: 1},
		segment.Ref{FirstBlock: 11, LastBlock: 20, Log: ownLog})
	c := open(t, catalog.Lineage{Log: ownLog, Past: catalog.Ends{oldLog: 10}}.In(store))
	if end := c.End(); end.LastBlock != 20 || end.Log != ownLog || c.Indexes() != 2 {
		t.Errorf("history ends with %s, and a search reads %d indexes", end.Name(), c.Indexes())
	}
}

func TestSegmentsThatAreMergedInCountOnlyIfTheyAreOfTheLogsPast(t *testing.T) {
	once, twice := catalog.Ends{oldLog: 20}, catalog.Ends{oldLog: 20, middleLog: 40}
	two := slices.Concat(blocks(oldLog, 1, 20), blocks(ownLog, 21, 40))
	three := slices.Concat(blocks(oldLog, 1, 20), blocks(middleLog, 21, 40), blocks(ownLog, 41, 60))
	for name, test := range map[string]struct {
		past              catalog.Ends
		has, merged, want []segment.Ref
	}{
		"the lost log":                    {once, two, blocks(oldLog, 21, 60), two},
		"the first of two lost logs":      {twice, three, blocks(oldLog, 21, 80), three},
		"the second of two lost logs":     {twice, three, blocks(middleLog, 41, 80), three},
		"another recovery":                {once, two, blocks(otherLog, 21, 60), two},
		"one that ended the log later":    {twice, three, slices.Concat(blocks(oldLog, 21, 30), blocks(otherLog, 31, 60)), three},
		"one that ended the log earlier":  {once, two, blocks(otherLog, 11, 60), two},
		"one that was recovered in turn":  {once, two, slices.Concat(blocks(otherLog, 21, 60), blocks(lastLog, 61, 80)), two},
		"before the log has sealed any":   {once, two[:2], blocks(otherLog, 21, 60), two[:2]},
		"in the place of dropped blocks":  {twice, three[4:], slices.Concat(blocks(otherLog, 11, 20), blocks(oldLog, 21, 40)), three[4:]},
		"the log's own past, among those": {twice, three[4:], slices.Concat(blocks(oldLog, 1, 80), blocks(middleLog, 21, 80)), three},
	} {
		t.Run(name, func(t *testing.T) {
			store := catalog.Lineage{Log: ownLog, Past: test.past}.In(newStore(t))
			putEmpty(t, store, test.has...)
			running := open(t, store)
			putEmpty(t, store, test.merged...)
			must(t, running.Refresh(t.Context(), false))
			if got := running.Segments(0); !slices.Equal(got, test.has) {
				t.Errorf("a running catalog has %v", got)
			}
			if got := open(t, store).Segments(0); !slices.Equal(got, test.want) {
				t.Errorf("a new catalog has %v", got)
			}
		})
	}
}

// If the store is full, the guide lets an operator delete the segments up to the last index of the running log. A lost log's may end later.
func TestOnlyTheRunningLogsIndexesSayWhatMayBeDropped(t *testing.T) {
	own := segment.Ref{FirstBlock: 21, LastBlock: 60, Log: ownLog, Level: 1}
	lost := segment.Ref{FirstBlock: 1, LastBlock: 70, Log: oldLog, Level: 2}
	for index, want := range map[segment.Ref][]catalog.Gap{own: nil, lost: {{First: 61, Last: 70}}} {
		store := catalog.Lineage{Log: ownLog, Past: catalog.Ends{oldLog: 20}}.In(newStore(t))
		putEmpty(t, store, own, lost, segment.Ref{FirstBlock: 1, LastBlock: 20, Log: oldLog, Level: 1})
		putEmpty(t, store, blocks(ownLog, index.LastBlock+1, 80)...)
		if got := open(t, store).Unindexed(); !slices.Equal(got, want) {
			t.Errorf("with the segments up to the end of %s dropped, no index has the blocks %v", index.Name(), got)
		}
	}
}

// The operator has gone by a lost log's index, which ends later than the running log's last.
func TestWhatIsGivenUpGetsAnIndexWhateverALostLogHasLeft(t *testing.T) {
	store := catalog.Lineage{}.In(newStore(t))
	putEmpty(t, store, segment.Ref{FirstBlock: 1, LastBlock: 60, Log: oldLog, Level: 2})
	c := openDropped(t, store, 61)
	for first := uint64(1); first <= 70; first += 10 {
		small.seal(t, c, first, first+9)
	}
	if !c.DroppedUnmerged() {
		t.Error("before any merge, the segments may be deleted")
	}
	if mergeAll(t, c); c.DroppedUnmerged() {
		t.Error("after all merges, the segments may not be deleted")
	}
	for _, ref := range c.Segments(0)[:6] {
		must(t, store.Delete(t.Context(), ref.Name()))
	}
	if gaps := open(t, store).Unindexed(); gaps != nil {
		t.Errorf("no index has the blocks %v", gaps)
	}
}
