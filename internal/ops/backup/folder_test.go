package backup

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/entry"
)

func TestSomeRecentSnapshotIsAlwaysWithinHistory(t *testing.T) {
	// A snapshot is taken at every position, and history trails by five.
	const trail = 5
	root := Folder{vfs.NewMem(), "/backup"}
	for position := uint64(1); position < 50; position++ {
		end := entry.Position(max(position, trail) - trail)
		if err := root.Numbered(GroupPrefix(0), position).Make(); err != nil {
			t.Fatal(err)
		}
		if err := root.removeNeedless(0, end, nil); err != nil {
			t.Fatal(err)
		}
		kept, _ := root.Numbers(GroupPrefix(0))
		oldest := slices.Min(kept)
		if len(kept) > 3 || kept[0] != position || end > 0 && entry.Position(oldest) > end || oldest+2*trail < position {
			t.Fatalf("with history at %d, it keeps %v", end, kept)
		}
	}
}
