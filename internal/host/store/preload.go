package store

import (
	"context"
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/database"
)

// Preload adds one table of keys to a store that is at the genesis. They come in order, are not zero, and are new to the store.
// Calls may run side by side, but nothing else may use the store until it has been opened again.
//
// No genesis accounts for those keys, so it is only for measuring a large state: see lab/holders.
func (s *Store) Preload(ctx context.Context, values iter.Seq2[entry.Key, common.Hash]) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	if position, started := s.Position(); !started || position > 0 {
		return errors.New("store: keys can be preloaded only at the genesis")
	}
	table := &database.Tables{FS: s.fs, Dir: s.dir, Layout: func([]byte) (sstable.WriterOptions, []byte) { return s.lastLevel, nil }}
	var weight uint64
	var key, value []byte
	for k, v := range values {
		weight += Weight(&k, &v)
		key, value = newestKey(key[:0], &k), (&version{0, v}).append(value[:0])
		put(table, key, value)
	}
	if err := table.Ingest(ctx, s.db); err != nil {
		return err
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	h := *s.head.Load()
	h.tally.State += weight
	s.head.Store(&h)
	s.unsaved = true
	return nil
}
