package folders

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/naming"
)

// startMark names an empty file in an archive's store. It tells where its past began, even if the store no longer opens.
const startMark = "OLDEST-%d"

// NoteStart takes where the past begins in the store in use.
func (s *Set) NoteStart(oldest entry.Position) {
	if !s.env.Self.Archive || oldest == 0 {
		return
	}
	mark, err := s.env.FS.Create(s.env.FS.PathJoin(s.Path(State), fmt.Sprintf(startMark, oldest)), vfs.WriteCategoryUnspecified)
	if err == nil {
		_ = mark.Close() // without the mark, the store only counts as having more
	}
}

// NotedStart returns a position before which the closed store had no past.
func (s *Set) NotedStart() entry.Position {
	names, _ := s.env.FS.List(s.Path(State)) // it may then have had all
	var marks []entry.Position
	for _, name := range names {
		var oldest entry.Position
		if naming.Scan(name, startMark, &oldest) {
			marks = append(marks, oldest)
		}
	}
	if len(marks) == 0 {
		return 0
	}
	return slices.Min(marks)
}
