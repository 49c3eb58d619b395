package folders

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/aside"
)

// replacedMark is an empty file in the Aside, which says that the host has seen another store take its place.
const replacedMark = "REPLACED"

// MoveAside moves the closed store to the Aside.
func (s *Set) MoveAside() error {
	disk := s.env.FS
	if err := disk.RemoveAll(disk.PathJoin(s.Path(State), replacedMark)); err != nil { // an operator may have put this store back
		return err
	}
	if _, err := disk.Stat(disk.PathJoin(s.Path(Aside), replacedMark)); err != nil {
		if err := s.keepAside(); err != nil {
			return err
		}
	}
	s.replacing = true
	return aside.Folder(disk, s.Path(State), s.Path(Aside))
}

// keepAside gives the Aside, if there is one, the first free number.
func (s *Set) keepAside() error {
	free, err := aside.FreeName(s.env.FS, s.Path(Aside))
	if err != nil {
		return err
	}
	return aside.Folder(s.env.FS, s.Path(Aside), free)
}

// NoteReplaced takes where the past begins in a store that keeps up with the log. An archive must also have all of the past.
func (s *Set) NoteReplaced(oldest entry.Position) {
	if !s.replacing || s.env.Self.Archive && oldest > 0 {
		return
	}
	mark, err := s.env.FS.Create(s.env.FS.PathJoin(s.Path(Aside), replacedMark), vfs.WriteCategoryUnspecified)
	if err == nil {
		_ = mark.Close() // without the mark, the folder is only kept for longer
	}
	s.replacing = false
}
