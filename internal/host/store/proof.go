package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
	"weft.dev/weft/internal/platform/database"
)

// Reach notes a batch of the log that covers the results to come. It is saved together with
// them, and so also travels with a copy: the state can always show which log it stems from.
// Sync saves it even if no result has come, since a recovery can link an idle group's store only to the batches that are left.
func (s *Store) Reach(p protocol.Proof) {
	for old := s.reached.Load(); p.Seq > 0 && (p.Log != old.Log || p.Seq > old.Seq) && !s.reached.CompareAndSwap(old, &p); {
		old = s.reached.Load()
	}
}

// Reached returns the newest proof that was given to Reach.
func (s *Store) Reached() protocol.Proof { return *s.reached.Load() }

// ReplaceProof is Reach for results that come from elsewhere than the earlier ones did. A further proof might not cover them.
func (s *Store) ReplaceProof(p protocol.Proof) { s.reached.Store(&p) }

// An Origin is what a store shows of the log that it stems from.
type Origin struct {
	Reached  protocol.Proof
	Position entry.Position
	Oldest   entry.Position
	// The last result is at LastResult, in LastBlock. All are zero if that is the genesis.
	LastResult    entry.Position
	LastBlock     uint64
	LastBlockHash common.Hash
	Checks        Checks
}

// OriginOf reads that of a closed store, without changing it.
func OriginOf(fs vfs.FS, dir string) (Origin, error) {
	db, err := database.OpenToRead(fs, dir)
	if err != nil {
		return Origin{}, err
	}
	s, h := readerOf(db), new(head)
	err = s.loadHead(h)
	return s.originAt(h), errors.Join(err, db.Close())
}

func (s *Store) originAt(h *head) Origin {
	return Origin{s.Reached(), h.position, h.oldest, h.lastResult, h.lastBlock, h.lastBlockHash, s.Checks()}
}

func encodeProof(p protocol.Proof) []byte {
	b, _ := p.MarshalMsg(stored.Begin(nil)) // numbers always encode
	return b
}

func (s *Store) decodeProof(b []byte) error {
	err := stored.Proof(b, &s.savedProof)
	s.reached.Store(new(s.savedProof))
	return err
}
