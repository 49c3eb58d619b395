package catalog_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
)

func TestObjectsBeyondTheEndOfTheirLogDoNotCount(t *testing.T) {
	const old, recovered = 3, 5
	store := objects.Folder(vfs.NewMem(), "/store")
	if err := store.Create(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, ref := range []segment.Ref{
		{FirstBlock: 1, LastBlock: 10, Log: old},
		{FirstBlock: 11, LastBlock: 30, Log: old},
		{FirstBlock: 1, LastBlock: 30, Log: old, Level: 1},
		{FirstBlock: 11, LastBlock: 20, Log: recovered},
	} {
		if err := store.Put(t.Context(), ref.Name(), strings.NewReader(""), 0); err != nil {
			t.Fatal(err)
		}
	}
	c := catalog.New(store, &cluster.File{})
	for _, ends := range []catalog.Ends{{old: 10, recovered: 0}, {old: 10}} {
		if err := ends.Replace(t.Context(), store); err != nil {
			t.Fatal(err)
		}
	}
	if err := c.Refresh(t.Context(), true); err != nil {
		t.Fatal(err)
	}
	if end := c.End(); end.LastBlock != 20 || end.Log != recovered || c.Indexes() != 2 {
		t.Errorf("history ends with %s, and a search reads %d indexes", end.Name(), c.Indexes())
	}
}

// An old log's segment may turn up in any store later, as when an operator merges an old store into it.
func TestACopyKnowsWhereEarlierLogsHaveEnded(t *testing.T) {
	const old = 3
	store, copied := newStore(t), newStore(t)
	must(t, catalog.Ends{old: 10}.AddTo(t.Context(), store))
	kept := small.seal(t, open(t, store), 1, 20)
	c := open(t, copied)
	must(t, copyFrom(t, c, open(t, store)))
	lost := segment.Ref{FirstBlock: 11, LastBlock: 30, Log: old}
	must(t, copied.Put(t.Context(), lost.Name(), strings.NewReader(""), 0))
	if end := open(t, copied).End(); end != kept {
		t.Errorf("the copy ends with %s", end.Name())
	}

	// It tells the next, without having listed its store since.
	third := newStore(t)
	must(t, copyFrom(t, open(t, third), c))
	if ends, err := catalog.ReadEnds(t.Context(), third); err != nil || ends[old] != 10 {
		t.Errorf("a copy of the copy has the ends %v, %v", ends, err)
	}
}

func TestAStoreThatIsLostUnderItsCatalogGetsTheEndsAgain(t *testing.T) {
	const old = 3
	store, copied := newStore(t), newStore(t)
	must(t, catalog.Ends{old: 10}.AddTo(t.Context(), store))
	kept := small.seal(t, open(t, store), 1, 20)
	c := open(t, copied)
	must(t, copyFrom(t, c, open(t, store)))

	must(t, catalog.Ends{}.Replace(t.Context(), copied))
	must(t, copied.Delete(t.Context(), kept.Name()))
	must(t, c.Refresh(t.Context(), true))
	must(t, copyFrom(t, c, open(t, store)))
	if ends, err := catalog.ReadEnds(t.Context(), copied); err != nil || ends[old] != 10 {
		t.Errorf("the refilled store has the ends %v, %v", ends, err)
	}
}
