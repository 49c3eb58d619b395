package store

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/database"
)

// Reach notes a batch of the log that covers the results to come. It is saved together with
// them, and so also travels with a copy: the state can always show which log it stems from.
func (s *Store) Reach(p protocol.Proof) {
	for old := s.reached.Load(); p.Seq > 0 && (p.Log != old.Log || p.Seq > old.Seq) && !s.reached.CompareAndSwap(old, &p); {
		old = s.reached.Load()
	}
}

// Reached returns the newest proof that was given to Reach.
func (s *Store) Reached() protocol.Proof { return *s.reached.Load() }

// ReachedBy returns what Reached would for a closed store, without changing that.
func ReachedBy(fs vfs.FS, dir string) (protocol.Proof, error) {
	db, err := database.OpenToRead(fs, dir)
	if err != nil {
		return protocol.Proof{}, err
	}
	s := &Store{db: db}
	s.broken, s.fail = context.WithCancelCause(context.Background())
	s.reached.Store(new(protocol.Proof))
	_, err = s.lookup(proofKey, s.decodeProof)
	return s.Reached(), errors.Join(err, db.Close())
}

func (s *Store) encodeProof() []byte {
	b, _ := s.reached.Load().MarshalMsg(nil) // numbers always encode
	return b
}

func (s *Store) decodeProof(b []byte) error {
	if _, err := s.reached.Load().UnmarshalMsg(b); err != nil {
		return errMalformed
	}
	return nil
}
