package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/model/protocol"
)

// importBatchBytes is enough for Pebble to flush each batch as it is.
const importBatchBytes = 8 << 20

// ErrNoPart means that the group's part of the import is missing or damaged.
var ErrNoPart = errors.New("the group's first state can't be read")

// Begin gives a store that has not started a group's share of the genesis. If the network has an import, that is read from the folder.
// The store starts only once it has every key. After a failure or a crash it has not, and Begin may be called again.
func (s *Store) Begin(ctx context.Context, file *cluster.File, g entry.Group, imported genesis.Folder) error {
	if name, isNeeded := genesis.PartOf(file, cluster.Node{Role: cluster.Host, Group: g}); isNeeded {
		part, err := imported.Open(ctx, name, 1<<20)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrNoPart, err)
		}
		defer part.Close()
		if err := s.load(ctx, part); err != nil {
			return err
		}
	}
	return s.Apply([]protocol.Result{{Outcome: file.GenesisOutcome(g)}}, 0)
}

// load writes a part's records, but no head. Pebble flushes in order, so a head on the disk vouches for them all.
// The keys get no records of owners: a contract without one belongs to entry.NoPayer.
func (s *Store) load(ctx context.Context, part *genesis.Part) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	s.writing.Lock()
	defer s.writing.Unlock()
	s.buffer.mu.Lock()
	defer s.buffer.mu.Unlock()
	h := *s.head.Load()
	if h.started {
		return errors.New("store: an import can't be loaded into a store that has started")
	}
	h.tally.State = 0

	batch := s.db.NewBatch()
	defer func() { batch.Close() }()
	var failure error
	set := func(key, value []byte) bool {
		if put(batch, key, value); batch.Len() >= importBatchBytes {
			failure = cmp.Or(batch.Commit(pebble.NoSync), batch.Close(), ctx.Err())
			batch = s.db.NewBatch()
		}
		return failure == nil
	}
	var key, value []byte
	unread := part.EachCode(func(hash common.Hash, code []byte) bool { return set(codeKey(hash), code) })
	if unread == nil && failure == nil {
		unread = part.EachValue(func(common.Address) bool { return true }, func(k entry.Key, v common.Hash) bool {
			h.tally.State += Weight(&k, &v)
			s.buffer.filter.add(hashOf(&k))
			key, value = newestKey(key[:0], &k), (&version{0, v}).append(value[:0])
			return set(key, value)
		})
	}
	if unread != nil {
		return fmt.Errorf("%w: %w", ErrNoPart, unread)
	}
	if err := cmp.Or(failure, batch.Commit(pebble.NoSync)); err != nil {
		return err
	}
	s.head.Store(&h)
	return nil
}
