package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"weft.dev/weft/internal/model/entry"
)

// ForgetOwners leaves a store as the first release would have: with state, and no record of any owner.
func ForgetOwners(s *Store) error {
	err := s.Sync()
	s.owners = newOwners()
	for _, space := range []byte{ownerSpace, usualSpace} {
		err = errors.Join(err, s.db.DeleteRange([]byte{space}, []byte{space + 1}, pebble.NoSync))
	}
	return err
}

// DropZero is the step of Prune for one key that was zero when an expired epoch ended.
func DropZero(s *Store, key entry.Key) error { return s.dropZero(newestKey(nil, &key)) }

// Spills counts those that have reached the database.
func Spills(s *Store) uint64 { return s.buffer.spillCount() }
