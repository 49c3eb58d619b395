package store

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/database"
)

// Inspect returns compat.ErrUnknown if a closed store is of an older version, and this binary can't decode its head, proof or last result. It changes nothing.
func Inspect(fs vfs.FS, dir string) error {
	return database.Inspect(fs, dir, compat.Store, func(db *pebble.DB) error {
		s, h := readerOf(db), new(head)
		if err := s.loadHead(h); err != nil {
			return err
		}
		return s.packs(h, h.lastResult, func(pack []byte) (bool, error) {
			return false, unpack(pack, h.lastResult, entry.Forever, func(protocol.Result, int) error { return nil })
		})
	})
}

// readerOf returns a store that is good only for looking up records.
func readerOf(db *pebble.DB) *Store {
	s := &Store{db: db}
	s.broken, s.fail = context.WithCancelCause(context.Background())
	return s
}

// loadHead reads the head, unless the store is new, the proof and the checks. They are written together, and are
// too small for a blob file, so a table's checksum covers them.
func (s *Store) loadHead(h *head) error {
	s.reached.Store(new(protocol.Proof))
	s.checks.Store(new(Checks))
	if _, err := s.lookup(checksKey, s.decodeChecks); err != nil {
		return err
	}
	hasProof, err := s.lookup(proofKey, s.decodeProof)
	if err != nil {
		return err
	}
	_, err = s.lookup(headKey, func(b []byte) error {
		if !hasProof {
			return compat.UnknownShape(errors.New("the store's head has no proof"))
		}
		return compat.UnknownShape(h.decode(b))
	})
	return err
}
