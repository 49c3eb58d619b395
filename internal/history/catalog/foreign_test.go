package catalog_test

import (
	"slices"
	"strings"
	"testing"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/lab/known"
)

// The store is labelled with ownLog, which a recovery made of oldLog. Another recovery made otherLog.
const oldLog, middleLog, ownLog, otherLog = 3, 4, 5, 7

// blocks returns segments of ten blocks each.
func blocks(log, first, last uint64) (refs []segment.Ref) {
	for ; first < last; first += 10 {
		refs = append(refs, segment.Ref{FirstBlock: first, LastBlock: first + 9, Log: log, ID: 1}) // a tie goes to the lower ID
		if log == otherLog {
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

// mergeInto fills a store, merges another's ends and segments into it, and checks what a running and a new catalog then have.
func mergeInto(t *testing.T, ends catalog.Ends, has []segment.Ref, mergedEnds catalog.Ends, merged, want []segment.Ref) {
	store := newStore(t)
	must(t, store.Put(t.Context(), "network/0000000000000005", strings.NewReader(""), 0))
	must(t, ends.AddTo(t.Context(), store))
	putEmpty(t, store, has...)
	running := open(t, store)
	putEmpty(t, store, merged...)
	must(t, mergedEnds.AddTo(t.Context(), store))
	must(t, running.Refresh(t.Context(), false))
	if got := running.Segments(0); !slices.Equal(got, has) && !slices.Equal(got, want) {
		t.Errorf("a running catalog has %v", got)
	}
	if got := open(t, store).Segments(0); !slices.Equal(got, want) {
		t.Errorf("a new catalog has %v", got)
	}
}

func TestALostLogDoesNotCountThoughTheStoreHasLostItsEnd(t *testing.T) {
	has := slices.Concat(blocks(oldLog, 1, 20), blocks(ownLog, 21, 40))
	mergeInto(t, nil, has, nil, blocks(oldLog, 21, 60), has)

	has = slices.Concat(blocks(oldLog, 1, 20), blocks(middleLog, 21, 40), blocks(ownLog, 41, 60))
	mergeInto(t, catalog.Ends{middleLog: 40}, has, nil, blocks(oldLog, 21, 80), has)
	mergeInto(t, catalog.Ends{oldLog: 20}, has, nil, blocks(middleLog, 41, 80), has)
	mergeInto(t, nil, has, nil, nil, has)
}

func TestAnotherRecoverysSegmentsDoNotCount(t *testing.T) {
	ends, has := catalog.Ends{oldLog: 20}, slices.Concat(blocks(oldLog, 1, 20), blocks(ownLog, 21, 40))
	mergeInto(t, ends, has, ends, blocks(otherLog, 21, 60), has)
	mergeInto(t, ends, has, catalog.Ends{oldLog: 30}, slices.Concat(blocks(oldLog, 21, 30), blocks(otherLog, 31, 60)), has)

	// It ended the old log earlier. Between the two ends there is a gap, until the wrong one is deleted.
	mergeInto(t, ends, has, nil, blocks(otherLog, 11, 60), has)
	mergeInto(t, ends, has, catalog.Ends{oldLog: 10}, blocks(otherLog, 11, 60), slices.Delete(slices.Clone(has), 1, 2))
}

func TestAnotherRecoverysSegmentsDoNotCountThoughItWasRecoveredInTurn(t *testing.T) {
	known.Bug(t, 209)
	ends, has := catalog.Ends{oldLog: 20}, slices.Concat(blocks(oldLog, 1, 20), blocks(ownLog, 21, 40))
	mergeInto(t, ends, has, catalog.Ends{oldLog: 20, otherLog: 60}, blocks(otherLog, 21, 60), has)
}
