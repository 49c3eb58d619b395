package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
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
	path := s.fs.PathJoin(s.dir, fmt.Sprintf("preload-%x", rand.Uint64()))
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.lastLevel)
	var weight uint64
	var key, value []byte
	for k, v := range values {
		weight += Weight(&k, &v)
		key, value = newestKey(key[:0], &k), (&version{0, v}).append(value[:0])
		if err = table.Set(key, value); err != nil {
			break
		}
	}
	if err := cmp.Or(err, table.Close()); err != nil {
		return err
	}
	if err := s.db.Ingest(ctx, []string{path}); err != nil {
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
