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
