package host

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/entry"
)

// startMark names an empty file in an archive's store. It tells where its past began, even if the store no longer opens.
const startMark = "OLDEST-%d"

func (h *host) noteStart(oldest entry.Position) {
	if !h.env.Self.Archive || oldest == 0 {
		return
	}
	mark, err := h.env.FS.Create(h.env.FS.PathJoin(h.path(StateFolder), fmt.Sprintf(startMark, oldest)), vfs.WriteCategoryUnspecified)
	if err == nil {
		_ = mark.Close() // without the mark, the store only counts as having more
	}
}

// notedStart returns a position before which the closed store had no past.
func (h *host) notedStart() entry.Position {
	names, _ := h.env.FS.List(h.path(StateFolder)) // it may then have had all
	var marks []entry.Position
	for _, name := range names {
		var oldest entry.Position
		if _, err := fmt.Sscanf(name, startMark, &oldest); err == nil {
			marks = append(marks, oldest)
		}
	}
	if len(marks) == 0 {
		return 0
	}
	return slices.Min(marks)
}
