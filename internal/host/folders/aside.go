package folders

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/entry"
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
	return s.Move(State, Aside)
}

// keepAside gives the Aside, if there is one, the first free number.
func (s *Set) keepAside() error {
	for n := 2; ; n++ {
		folder := fmt.Sprintf("%s-%d", Aside, n)
		if _, err := s.env.FS.Stat(s.Path(folder)); errors.Is(err, fs.ErrNotExist) {
			return s.Move(Aside, folder)
		} else if err != nil {
			return err
		}
	}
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
